package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.plan.Extent;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.record.BlindExpiry;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.storage.ExpiredSearch;
import org.nearwatch.storage.Pins;
import org.nearwatch.storage.Stored;

/**
 * The live posts and subscribes of one shard, and those that were lately removed. Confined to the
 * loop. A method that reads may throw, and has then changed nothing.
 */
public final class Contents {
  /** Hears of each subscription that comes, changes or goes. */
  public interface SubscribeWatcher {
    /** The record is a subscribe or a revision. */
    default void added(long position, byte[] record) {}

    default void removed(long position) {}

    /** Its version has become a former one, just before it is changed or removed. */
    default void retired(long position, long until) {}
  }

  private static final int LIVE_FOR_A_REMOVED = 32;

  /** Twice what a group remembers, since they are of all groups. They take about a megabyte. */
  private static final int MOST_EXPIRED = 32_768;

  private final int shard;

  /** Oldest first: segments, then tails that are being written, and last the tail that grows. */
  private final List<Run> runs = new ArrayList<>();

  private final Renewals renewals = new Renewals(runs);
  private final FirstSearches firstSearches = new FirstSearches(runs);
  private final LongSortedSet superseded;
  private final FormerSearches formerSearches;
  private final RecentRemoves removes = new RecentRemoves();
  private final ArrayDeque<ExpiredSearch> expired;
  private Tail.Buffers spare = new Tail.Buffers();
  private Tail tail = newTail();
  private long posts;
  private long subscribes;
  private long digest;
  private Blanks blanks;
  private Losses losses = Losses.NONE;
  private Consumer<IOException> onDamage = _ -> {};
  private LongPredicate isScarred = _ -> false;
  private IntSupplier formatLevel = FormatLevel.ofThisRelease()::newest;
  private SubscribeWatcher watcher = new SubscribeWatcher() {};

  private Contents(int shard, Image image) {
    this.shard = shard;
    posts = image.posts();
    subscribes = image.subscribes();
    digest = image.digest();
    blanks = image.blanks();
    expired = new ArrayDeque<>(image.expired());
    superseded = new LongAVLTreeSet(image.superseded());
    formerSearches = new FormerSearches(runs, image.formerSearches());
    runs.add(tail);
  }

  private Tail newTail() {
    Tail.Buffers empty = spare;
    spare = new Tail.Buffers();
    return new Tail(empty, emptied -> spare = emptied);
  }

  public static Contents empty(int shard) {
    return new Contents(shard, Image.EMPTY);
  }

  /** It blocks, but reads little of each segment. */
  public static Contents open(int shard, Image image, Disk disk) throws IOException {
    Contents contents = new Contents(shard, image);
    try {
      for (Image.Part part : image.parts()) {
        contents.runs.add(contents.runs.size() - 1, IndexSegment.open(disk, part));
      }
      if (image.digest() == 0) {
        contents.recount();
      }
      contents.formerSearches.holdAll();
      contents.firstSearches.beginPass();
    } catch (IOException e) {
      contents.close();
      throw e;
    }
    return contents;
  }

  private void recount() throws IOException {
    posts = 0;
    subscribes = 0;
    LongSortedSet absent = new LongAVLTreeSet(superseded);
    for (IndexSegment run : segments(runs)) {
      for (int doc = 0; doc < run.size(); doc++) {
        if (run.states.isLive(doc)) {
          long position = run.position(doc);
          count(run.kind(doc), position, 1);
          absent.remove(position);
        }
      }
    }
    superseded.removeAll(absent);
  }

  public void close() {
    segments(runs).forEach(IndexSegment::close);
  }

  /** A subscribe that the feed has lost is given to nobody. */
  public void hideLostSubscribes(Losses latest) {
    losses = latest;
  }

  /** Removes the subscribes in a gap. If it throws, it may have removed some. */
  public void removeSubscribesIn(Losses.Gap gap) throws IOException {
    LongList lost = new LongArrayList();
    for (Run run : runs) {
      run.visit(
          Key.SUBSCRIBE, gap.after() + 1, 0, gap.before() - 1, (position, _) -> lost.add(position));
    }
    for (long position : lost) {
      dropSubscribe(position, renewals.of(position));
    }
  }

  /** The format level that a release must know to read them. */
  public int level() {
    if (formerSearches.areKept()) {
      return FormerSearches.LEVEL;
    }
    return IndexSegment.level(
        runs.stream().anyMatch(run -> run.hasRenewals),
        segments(runs).stream().anyMatch(IndexSegment::hasDigests));
  }

  /**
   * Sets the format level of the segments that are begun from now on. At first it is the newest.
   */
  public void writeAt(IntSupplier level) {
    formatLevel = level;
  }

  /** Adds a post or a subscribe, which is later than all so far. A reworded post ends no other. */
  public void add(long position, byte[] record) throws IOException {
    byte[] id =
        RecordKind.POST.isAt(record, 0) && PostFacts.reworded(record) == null
            ? Records.id(record, 0, record.length)
            : new byte[0];
    for (Doc older : id.length == 0 ? List.<Doc>of() : postsWithHashOf(id)) {
      if (supersedes(id, older)) {
        superseded.add(older.position());
      }
    }
    addBeside(position, record);
  }

  /**
   * The feed must go on even if nothing tells whose a damaged post is. After the first level, the
   * feed itself removes the older post with an id that its sender chose.
   */
  private boolean supersedes(byte[] id, Doc older) {
    try {
      return older.run.hasId(older.number, id, onDamage);
    } catch (IOException e) {
      onDamage.accept(e);
      return formatLevel.getAsInt() == FormatLevel.FIRST;
    }
  }

  private record Doc(Run run, int number) {
    long position() throws IOException {
      return run.position(number);
    }
  }

  /** Those that are live. */
  private List<Doc> postsWithHashOf(byte[] id) throws IOException {
    long hash = Key.hash(id);
    List<Doc> found = new ArrayList<>();
    for (Run run : runs) {
      if (run instanceof IndexSegment segment && segment.lacksOfId(hash) != 0) {
        continue;
      }
      run.visit(
          Key.ID,
          hash,
          0,
          hash,
          (_, doc) -> {
            if (run.states.isLive(doc) && run.kind(doc) == RecordKind.POST) {
              found.add(new Doc(run, doc));
            }
            return true;
          });
      for (int doc : run.unfiled(RecordKind.POST, Key.ID, hash, hash)) {
        found.add(new Doc(run, doc));
      }
    }
    return found;
  }

  /** The live posts that have an id, oldest first. It throws unless it is sure of each. */
  private List<Doc> postsWith(byte[] id) throws IOException {
    List<Doc> found = new ArrayList<>();
    for (Doc post : postsWithHashOf(id)) {
      if (post.run.hasId(post.number, id, onDamage)) {
        found.add(post);
      }
    }
    return found;
  }

  private byte @Nullable [] recordIfSound(Run run, int doc) {
    try {
      return run.record(doc);
    } catch (IOException e) {
      onDamage.accept(e);
      return null;
    }
  }

  /** Sets who hears of a damaged record that a method has done without. */
  public void reportDamageTo(Consumer<IOException> listener) {
    onDamage = listener;
  }

  /** Sets which posts no node can read. Whoever would remove one is given a {@link StandIn}. */
  public void standInFor(LongPredicate positions) {
    isScarred = positions;
  }

  public void tellOfSubscribes(SubscribeWatcher listener) {
    watcher = listener;
  }

  /** Like {@link #add}, but older posts with its id stay live. */
  public void addBeside(long position, byte[] record) {
    tail.add(position, record);
    count(Run.kindOf(record, 0), position, 1);
    if (Revision.hasSearch(record)) {
      watcher.added(position, record);
    }
  }

  /** The same for a record that has been removed already. */
  void addRemoved(long position, byte[] record) {
    tail.add(position, record);
    tail.states.remove(tail.size() - 1);
  }

  /** Adds a {@link Renewal} in the place of any that its post has, if that is live. */
  public void renew(long position, byte[] renewal) throws IOException {
    long post = Renewal.post(renewal, 0);
    Renewals.Found older = renewals.of(post);
    Doc live = liveAt(post);
    if (live != null && live.run.kind(live.number) == RecordKind.POST) {
      live.run.states.renewed.set(live.number);
      addBeside(position, renewal);
    } else if (blanks.meet(post, post)) {
      addBeside(position, renewal);
    }
    end(older);
  }

  private @Nullable Doc liveAt(long position) throws IOException {
    for (Run run : runs) {
      int doc = run.find(position);
      if (doc >= 0 && run.states.isLive(doc)) {
        return new Doc(run, doc);
      }
    }
    return null;
  }

  public Blanks blanks() {
    return blanks;
  }

  /**
   * Ends a renewal or a revision that has come back from a blank, if it was replaced meanwhile, or
   * what it was for has left.
   */
  public void settle(byte[] note) throws IOException {
    long subject =
        RecordKind.REVISE.isAt(note, 0) ? Records.target(note, 0) : Renewal.post(note, 0);
    List<Renewals.Found> all = renewals.allOf(subject);
    boolean stands = liveAt(subject) != null || blanks.meet(subject, subject);
    all.stream().limit(Math.max(0, all.size() - (stands ? 1 : 0))).forEach(this::end);
  }

  private void end(Renewals.@Nullable Found renewal) {
    if (renewal != null) {
      renewal.run().states.remove(renewal.doc());
      count(RecordKind.NOTE, renewal.position(), -1);
    }
  }

  /** They stand at a position, and are to keep their past from there, in so much heap. */
  public void keepPastFrom(long position, long mostBytes) {
    removes.beginAt(position, mostBytes);
  }

  /** Removes a post, if it is live, by the remove at a position. */
  public void removePost(long post, long at) throws IOException {
    Renewals.Found renewal = renewals.of(post);
    // A search that sees the post removed must find its remove.
    if (!remove(RecordKind.POST, post, () -> removes.add(post, at))) {
      // It may have been live until now in a blank, or in what a mend left out.
      removes.forgetThrough(at);
    }
    end(renewal);
  }

  /** Says whether it has that doc, live or not. */
  private boolean remove(RecordKind kind, long position, Runnable first) throws IOException {
    boolean isKnown = false;
    for (Run run : runs) {
      int doc = run.find(position);
      isKnown |= doc >= 0;
      if (doc >= 0 && run.states.isLive(doc) && run.kind(doc) == kind) {
        first.run();
        run.states.remove(doc);
        superseded.remove(position);
        count(kind, position, -1);
        if (kind == RecordKind.SUBSCRIBE) {
          watcher.removed(position);
        }
      }
    }
    blanks = blanks.without(position);
    return isKnown;
  }

  /** Applies the unsubscribe at a position, which may be an expiry. */
  public void unsubscribe(byte[] record, long at) throws IOException {
    long subscription = Records.target(record, 0);
    long before = subscribes;
    boolean isBlind = BlindExpiry.is(record, 0, record.length);
    if (isBlind) {
      removeSubscribe(subscription, at);
    } else {
      unsubscribe(Records.key(record, 0, at), at);
    }
    if (subscribes < before && Records.isExpiry(record, 0, record.length)) {
      expired.add(new ExpiredSearch(subscription, at, isBlind ? 0 : Records.group(record, 0)));
      if (expired.size() > MOST_EXPIRED) {
        expired.removeFirst();
      }
    }
  }

  /** The last subscriptions that expired, oldest first, for the streams of a rebuilt group. */
  public List<ExpiredSearch> expired() {
    return List.copyOf(expired);
  }

  /** Removes the subscribe that the unsubscribe at a position names. */
  public void unsubscribe(SubscriptionKey key, long at) throws IOException {
    if (subscribeOf(key) != null || blanks.meet(key.position(), key.position())) {
      removeSubscribe(key.position(), at);
    }
  }

  /** The same by its position alone. */
  public void removeSubscribe(long position, long at) throws IOException {
    Renewals.Found revision = renewals.of(position);
    Doc subscribe = liveAt(position);
    if (subscribe != null && subscribe.run.kind(subscribe.number) == RecordKind.SUBSCRIBE) {
      retire(position, subscribe, revision, at);
    }
    dropSubscribe(position, revision);
  }

  private void dropSubscribe(long position, Renewals.@Nullable Found revision) throws IOException {
    remove(RecordKind.SUBSCRIBE, position, () -> {});
    end(revision);
  }

  /** Keeps a subscription's latest version if it alerts, or may and some node can tell. */
  private void retire(long position, Doc subscribe, Renewals.@Nullable Found revision, long until) {
    if (!formerSearches.keepsFrom(until, formatLevel.getAsInt())) {
      return;
    }
    Doc latest = revision == null ? subscribe : new Doc(revision.run(), revision.doc());
    long version = revision == null ? position : revision.position();
    byte[] record = recordIfSound(latest.run, latest.number);
    if (record == null ? !isScarred.test(version) : Revision.alerts(record)) {
      formerSearches.add(latest.run, latest.number, version, until);
      watcher.retired(position, until);
    }
  }

  public FormerSearches formerSearches() {
    return formerSearches;
  }

  public FirstSearches firstSearches() {
    return firstSearches;
  }

  /** Adds a {@link Revision} in the place of any that its subscribe has, if that is live. */
  public void revise(long position, byte[] revision) throws IOException {
    SubscriptionKey key = Records.key(revision, 0, position);
    Renewals.Found older = renewals.of(key.position());
    Doc subscribe = subscribeOf(key);
    if (subscribe != null) {
      retire(key.position(), subscribe, older, position);
      if (older == null) {
        subscribe.run.states.outdate(subscribe.number);
      }
    }
    if (subscribe != null || blanks.meet(key.position(), key.position())) {
      addBeside(position, revision);
      end(older);
    }
  }

  /**
   * The live subscribe that has a key. Like the matchers, it goes by the whole key, unless the
   * record is damaged. A key is sealed, so its position suffices.
   */
  private @Nullable Doc subscribeOf(SubscriptionKey key) throws IOException {
    for (Run run : runs) {
      int doc = run.find(key.position());
      if (doc >= 0 && run.states.isLive(doc) && run.kind(doc) == RecordKind.SUBSCRIBE) {
        byte[] record = recordIfSound(run, doc);
        return record == null || Records.key(record, 0, key.position()).equals(key)
            ? new Doc(run, doc)
            : null;
      }
    }
    return null;
  }

  private void count(RecordKind kind, long position, int change) {
    digest += change * Terms.mix(position);
    posts += kind == RecordKind.POST ? change : 0;
    subscribes += kind == RecordKind.SUBSCRIBE ? change : 0;
  }

  /** A removed record is kept until the second call after its removal, and then until a rewrite. */
  public void age() {
    removes.age();
    firstSearches.retry();
    runs.forEach(run -> run.states.age());
  }

  /**
   * Whether to put off an {@link #age} would cost little disk and searching. Those from before the
   * last one may be twice as many, or it would forget at once what had just made it due.
   */
  public boolean keepsFewRemoved() {
    long newer = runs.stream().mapToLong(run -> run.states.count(States.REMOVED)).sum();
    long older = runs.stream().mapToLong(run -> run.states.count(States.AGED)).sum();
    return LIVE_FOR_A_REMOVED * Math.max(newer, older / 2) < posts + subscribes;
  }

  /** The record at a position, live or not, or null if it is not kept. */
  public byte @Nullable [] body(long position) throws IOException {
    for (Run run : runs) {
      int doc = run.find(position);
      if (doc >= 0 && !run.states.isGone(doc)) {
        byte[] record = run.record(doc);
        return FirstSearches.isStub(record) ? null : record;
      }
    }
    return null;
  }

  /** When the post at a position expires, if it is kept. */
  public long expiryOf(long position) throws IOException {
    byte[] post = body(position);
    return post == null
        ? PostFacts.NEVER
        : PostFacts.expiresAtMillis(renewals.applyTo(new Stored(position, post)).record(), 0);
  }

  /** The same for one whose record's expiry is known. It is not read unless it was renewed. */
  public long expiryOf(long position, long firstMillis) throws IOException {
    return renewals.of(position) == null ? firstMillis : expiryOf(position);
  }

  /** The live posts that have an id, oldest first, with their expiries as renewed. */
  public List<Stored> lookUp(byte[] id) throws IOException {
    List<Stored> found = new ArrayList<>();
    for (Doc post : postsWith(id)) {
      found.add(renewals.applyTo(new Stored(post.position(), post.run.record(post.number))));
    }
    return found;
  }

  /**
   * The same, with a {@link StandIn} for one that no node can read. For a subscription's {@link
   * SubscriptionKey#asId key} it gives the latest version, if that is live.
   */
  public List<Stored> lookUpToEdit(byte[] id) throws IOException {
    SubscriptionKey key = SubscriptionKey.ofId(id);
    if (key != null) {
      Doc subscribe = losses.isLost(key.position()) ? null : subscribeOf(key);
      return subscribe == null
          ? List.of()
          : List.of(renewals.versionOf(subscribe.run, subscribe.number));
    }
    List<Stored> found = new ArrayList<>();
    for (Doc post : postsWith(id)) {
      long position = post.position();
      byte[] record;
      try {
        record = post.run.record(post.number);
      } catch (IOException e) {
        if (!isScarred.test(position)) {
          throw e;
        }
        byte[] digests = Objects.requireNonNull(post.run.digests(post.number));
        found.add(new Stored(position, StandIn.of(id, PostDigests.likeness(digests))));
        continue;
      }
      found.add(renewals.applyUnlessScarred(new Stored(position, record), isScarred));
    }
    return found;
  }

  /**
   * Gives the live posts and searches whose expiry is no later than a time of day, in their order,
   * for as long as the visitor says true. A damaged one holds up no others. For one that no node
   * can read it gives a {@link StandIn}, or the {@link BlindExpiry} itself.
   *
   * @param after null to begin with the first
   */
  public void visitExpired(@Nullable Due after, long wallMillis, Predicate<Due> visitor)
      throws IOException {
    List<Sorted> each = new ArrayList<>(runs.size());
    for (Run run : runs) {
      each.add(
          after == null
              ? run.expiries(Long.MIN_VALUE, 0, wallMillis)
              : run.expiries(after.expiryMillis(), after.writtenAt(), wallMillis));
    }
    for (var all = new Sorted.Merged(each); all.next(); ) {
      Run run = runs.get(all.run);
      Stored due = expiringWith(run, all.doc);
      if (due != null && !visitor.test(new Due(all.key, run.position(all.doc), due))) {
        return;
      }
    }
  }

  public void visitExpired(long wallMillis, Predicate<Stored> visitor) throws IOException {
    visitExpired(null, wallMillis, due -> visitor.test(due.stored()));
  }

  /** The first that {@link #visitExpired} gives. */
  public @Nullable Due firstExpired(long wallMillis) throws IOException {
    List<Due> first = new ArrayList<>(1);
    visitExpired(null, wallMillis, due -> !first.add(due));
    return first.isEmpty() ? null : first.getFirst();
  }

  public boolean isLive(long position) throws IOException {
    for (Run run : runs) {
      int doc = run.find(position);
      if (doc >= 0) {
        return run.states.isLive(doc);
      }
    }
    return false;
  }

  /** The latest time of day, up to a given one, for which {@link #visitExpired} gives nothing. */
  public long sweptThrough(long wallMillis) throws IOException {
    long[] through = {wallMillis};
    for (Run run : runs) {
      through[0] = Math.min(through[0], Math.max(1, run.earliestDoubtedExpiry()) - 1);
      run.visit(
          Key.EXPIRY,
          Long.MIN_VALUE,
          0,
          through[0],
          (expiry, doc) -> {
            boolean isDue = run.states.isLive(doc) && expiringWith(run, doc) != null;
            through[0] = isDue ? expiry - 1 : through[0];
            return !isDue;
          });
    }
    return through[0];
  }

  /** What leaves when a doc expires, unless it was renewed since or cannot be read. */
  private @Nullable Stored expiringWith(Run run, int doc) throws IOException {
    if (!renewals.expiryHolds(run, doc)) {
      return null;
    }
    byte[] record = recordIfSound(run, doc);
    if (run.kind(doc) == RecordKind.NOTE
        && (record == null || !RecordKind.REVISE.isAt(record, 0))) {
      return soundOrStandIn(
          record == null ? renewals.subjectByKey(run, doc) : Renewal.post(record, 0));
    }
    if (record != null) {
      return new Stored(run.position(doc), record);
    }
    return standInFor(run, doc);
  }

  private @Nullable Stored standInFor(Run run, int doc) throws IOException {
    long position = run.position(doc);
    if (run.kind(doc) == RecordKind.SUBSCRIBE) {
      return isScarred.test(position) ? new Stored(position, BlindExpiry.of(position)) : null;
    }
    return standInAt(position);
  }

  /** The record at a position as {@link #visitExpired} would give it, if it can be had. */
  public @Nullable Stored soundOrStandIn(long position) throws IOException {
    for (Run run : runs) {
      int doc = run.find(position);
      if (doc >= 0) {
        byte[] record = recordIfSound(run, doc);
        return record == null ? standInFor(run, doc) : new Stored(position, record);
      }
    }
    return standInAt(position);
  }

  private @Nullable Stored standInAt(long position) {
    return isScarred.test(position) ? new Stored(position, StandIn.of(new byte[0])) : null;
  }

  /** The position of the first post that {@link #visitSuperseded} gives, or 0. */
  public long firstSuperseded() throws IOException {
    long[] first = {0};
    var _ = visitSuperseded(post -> (first[0] = post.position()) == 0);
    return first[0];
  }

  /**
   * Gives the live posts whose id a later post has taken, even one that has since left, for as long
   * as the visitor says true, and says whether it always did.
   */
  public boolean visitSuperseded(Predicate<Stored> visitor) throws IOException {
    for (long position : superseded) {
      Stored post = soundOrStandIn(position);
      if (post != null && !visitor.test(post)) {
        return false;
      }
    }
    return true;
  }

  /**
   * The same for the live posts between two positions that no later one has superseded, oldest
   * first, as {@link #lookUp} gives them.
   *
   * @param unreadable is given the positions of the damaged ones
   */
  public boolean visitPosts(
      long after, long through, Predicate<Stored> visitor, LongConsumer unreadable)
      throws IOException {
    boolean[] goesOn = {true};
    for (int i = 0; i < runs.size() && goesOn[0]; i++) {
      Run run = runs.get(i);
      run.visit(
          Key.POSITION,
          after + 1,
          0,
          through,
          (position, doc) -> {
            if (run.states.isLive(doc)
                && run.kind(doc) == RecordKind.POST
                && !superseded.contains(position)) {
              try {
                goesOn[0] = visitor.test(renewals.applyTo(new Stored(position, run.record(doc))));
              } catch (IOException e) {
                onDamage.accept(e);
                unreadable.accept(position);
              }
            }
            return goesOn[0];
          });
    }
    return goesOn[0];
  }

  /**
   * The same for the live subscriptions between two positions, oldest first, of one owner or of
   * any. Each has its own position, and the record of its latest version.
   */
  public boolean visitSubscribes(
      byte @Nullable [] owner, long after, long through, Predicate<Stored> visitor)
      throws IOException {
    Reader latest =
        (run, doc) -> new Stored(run.position(doc), renewals.versionOf(run, doc).record());
    Predicate<Stored> isLost = each -> losses.isLost(each.position());
    if (owner == null) {
      return visit(Key.SUBSCRIBE, after, after, through, latest, isLost.or(visitor));
    }
    Predicate<Stored> isOther =
        each ->
            each.position() > through
                || !Arrays.equals(
                    SubscribeFacts.of(each.record(), Revision.searchAt(each.record(), 0)).owner(),
                    owner);
    return visit(
        Key.OWNER, Key.hash(owner), after, Key.hash(owner), latest, isLost.or(isOther).or(visitor));
  }

  /** The same for the subscribes after a position that alert, and have not been revised. */
  public boolean visitAlerting(long after, Predicate<Stored> visitor) throws IOException {
    Reader unrevised =
        (run, doc) -> renewals.of(run.position(doc)) == null ? unlessLost(run, doc) : null;
    return visit(Key.ID, Key.ALERTING, after, Key.ALERTING, unrevised, visitor);
  }

  /** The same for the latest revisions. */
  public boolean visitAlertingRevisions(long after, Predicate<Stored> visitor) throws IOException {
    return visit(Key.OWNER, Key.ALERTING, after, Key.ALERTING, this::unlessLost, visitor);
  }

  private @Nullable Stored unlessLost(Run run, int doc) throws IOException {
    var version = new Stored(run.position(doc), run.record(doc));
    return losses.isLost(Records.key(version.record(), 0, version.position()).position())
        ? null
        : version;
  }

  /** Gives what a live doc stands for, or null if it is to be passed over. */
  private interface Reader {
    @Nullable Stored read(Run run, int doc) throws IOException;
  }

  private boolean visit(
      Key key, long least, long after, long most, Reader reader, Predicate<Stored> visitor)
      throws IOException {
    boolean[] goesOn = {true};
    for (int i = 0; i < runs.size() && goesOn[0]; i++) {
      Run run = runs.get(i);
      run.visit(
          key,
          least,
          after,
          most,
          (_, doc) -> {
            if (run.states.isLive(doc)) {
              Stored next = reader.read(run, doc);
              goesOn[0] = next == null || visitor.test(next);
            }
            return goesOn[0];
          });
    }
    return goesOn[0];
  }

  /** The next live subscribes in an extent. A page ends once it has so many bytes. */
  public Pins pins(Extent extent, Pins.Cursor after, int pageBytes) throws IOException {
    return PinScan.page(runs, extent, after, pageBytes);
  }

  /** For the changes of one tick, or the lookups of one ask. */
  public Foresight foresight() {
    return new Foresight(segments(runs), tail);
  }

  /** For the steps of an {@link Inquiry}. */
  public View view() {
    return new View(shard, runs, removes);
  }

  /** The contents at one moment, on their way to the disk. Only one may be open. */
  public final class Snapshot {
    private final long postsThen = posts;
    private final long subscribesThen = subscribes;
    private final long digestThen = digest;
    private final Blanks blanksThen = blanks;
    private final FormerSearches.Saved formerThen = formerSearches.save();
    private final List<ExpiredSearch> expiredThen = expired();
    private final long[] supersededThen = superseded.toLongArray();
    private final Rewrite segments = rewriteOf(List.copyOf(segments(runs)));
    private final Rewrite tails;

    private Snapshot() {
      tails = rewriteOf(runs.subList(segments.runs.size(), runs.size() - 1));
    }

    /** What makes a segment of the tails. */
    public Rewrite rewrite() {
      return tails;
    }

    /** For any thread, once the rewrite is written. */
    public Image image() {
      List<Image.Part> parts = new ArrayList<>();
      for (IndexSegment segment : segments(segments.runs)) {
        parts.add(new Image.Part(segment, segments.states.get(parts.size())));
      }
      if (tails.segment != null) {
        parts.add(new Image.Part(tails.segment, tails.carried));
      }
      return new Image(
          postsThen,
          subscribesThen,
          supersededThen,
          List.copyOf(parts),
          digestThen,
          blanksThen,
          formerThen,
          expiredThen);
    }
  }

  private Rewrite rewriteOf(List<Run> sound) {
    return new Rewrite(sound, formatLevel.getAsInt(), null);
  }

  /** Ends the tail, and begins another. If the snapshot fails, the next one has that tail too. */
  public Snapshot snapshot() {
    if (tail.size() > 0) {
      tail = newTail();
      runs.add(tail);
    }
    return new Snapshot();
  }

  /**
   * The merge that is most due, if any is. Only one may be open.
   *
   * @param isOld whether a segment that bears this time of day may keep no doc that is gone
   */
  public @Nullable Rewrite dueMerge(long largestBytes, LongPredicate isOld) {
    return dueMerge(largestBytes, isOld, List.of());
  }

  /** The same where some segments have scars. Those are only ever rewritten alone. */
  public @Nullable Rewrite dueMerge(long largestBytes, LongPredicate isOld, List<Scar> scars) {
    return new MergePolicy(segments(runs), formatLevel.getAsInt(), scars).due(largestBytes, isOld);
  }

  /**
   * Puts a written segment in the place of its runs, with the removals that have come meanwhile.
   */
  public void replace(Rewrite rewrite) {
    if (rewrite.runs.isEmpty()) {
      return;
    }
    int at = runs.indexOf(rewrite.runs.getFirst());
    runs.removeAll(rewrite.runs);
    rewrite.runs.forEach(Run::close);
    if (rewrite.segment != null) {
      rewrite.catchUp();
      runs.add(at, rewrite.segment);
    }
  }

  public List<SegmentFile> files() {
    return files(runs);
  }

  /**
   * Whether a segment that bears such a time of day keeps a doc which is gone, or a first search.
   */
  public boolean keepsGoneDocs(LongPredicate isOld) {
    return segments(runs).stream()
        .anyMatch(
            each ->
                isOld.test(each.writtenAtMillis)
                    && each.states.keepsErasable(formatLevel.getAsInt()));
  }

  static List<SegmentFile> files(List<Run> runs) {
    return segments(runs).stream().map(segment -> segment.file).toList();
  }

  static List<IndexSegment> segments(List<Run> runs) {
    List<IndexSegment> segments = new ArrayList<>(runs.size());
    for (Run run : runs) {
      if (run instanceof IndexSegment segment) {
        segments.add(segment);
      }
    }
    return segments;
  }

  /** The heap taken by the records that no segment has yet. */
  public long unwrittenBytes() {
    long bytes = 0;
    for (Run run : runs) {
      bytes += run instanceof Tail each ? each.bytes() : 0;
    }
    return bytes;
  }

  /** A hash of which positions are live, whatever the segments. */
  public long digest() {
    return digest;
  }

  public long posts() {
    return posts;
  }

  public long subscribes() {
    return subscribes;
  }
}
