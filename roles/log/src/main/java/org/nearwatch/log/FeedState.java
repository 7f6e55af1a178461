package org.nearwatch.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.plan.Admission;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.BlindExpiry;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ClusterKey;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Fingerprint;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Runs;
import org.nearwatch.feed.SourceClaim;
import org.nearwatch.feed.SourceId;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteFence;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.feed.WriteProtocol.Verdict;

/**
 * The replicated state machine: it turns entries into ticks. It gives out positions, drops retries,
 * admits subscriptions, and takes a plan record only if it extends the plan. The same entries give
 * the same bytes on every node: it reads no clock and no setting, only the {@link Rules} that the
 * entries name.
 */
final class FeedState {
  private static final Entry.Item[] ITEMS = Entry.Item.values();

  /** An edit's row has room for these. Beyond them, its answer names the leap for the old post. */
  private static final int LEAP_BITS = 8;

  private static final int LOST_BITS = 38;

  /** Hears what an entry gives. */
  interface Effects {
    /** Where to write the verdicts of the entry's next request, if anyone here waits for them. */
    @Nullable WireWriter verdicts(long entryId, int request);

    /** A tick with records, their rows of retry keys, and the plan as of the tick. */
    void tick(Tick tick, WireWriter keyRows, Plan plan);
  }

  /** The position after {@code from} is the one after {@code to}. */
  private record Leap(long from, long to) {}

  private final RetryKeys keys;
  private final RecentWrites recent;
  private final KeylessEdits keyless;
  private final WireWriter keyRows = new WireWriter();
  private final List<Leap> leaps = new ArrayList<>();

  /**
   * Those that follow the present write's post: its own if it came expired, and then those of older
   * posts with its id. No other write may come between, since an event can have that write's
   * position.
   */
  private final List<byte[]> trailingRemoves = new ArrayList<>();

  private LogPoint applied = LogPoint.NONE;
  private long position;
  private long ordinal;
  private long tickNumber;
  private long wallMillis;
  private byte[] sealKey = new byte[0];
  private Plan plan = Plan.EMPTY;
  private Runs runs = Runs.NONE;
  private Admission admission = new Admission();
  private Epochs epochs = new Epochs();

  /** Those of the entry's next writes; null unless an item has named them. */
  private @Nullable List<WriteFence.Span> fences;

  /** The format level that those were prepared for; negative unless an item has named it. */
  private int preparedFor = -1;

  private WireWriter records = new WireWriter(0);
  private int tickFrom;
  private int tickCount;
  private boolean hasDigests;
  private long duplicates;
  private Rules rules;
  private int checksum;
  private int planChecksum;

  /** A hash of what the ticks do not show: which entries came, and which writes were not stored. */
  private long trail;

  /** The salt changes no answer. */
  FeedState(Rules rules, long salt) {
    this.rules = rules;
    keys = new RetryKeys(rules.retryWindow(), salt);
    recent = new RecentWrites(keys);
    keyless = new KeylessEdits(keys);
  }

  Rules rules() {
    return rules;
  }

  RetryKeys keys() {
    return keys;
  }

  /** The running checksum of the ticks. */
  int checksum() {
    return checksum;
  }

  /** What the checksum was after the last plan record. */
  int planChecksum() {
    return planChecksum;
  }

  /** Equal on two nodes after the same entry, unless they have made different things of the log. */
  long digest() {
    return rules.haveChecksum() ? trail + checksum : position;
  }

  LogPoint applied() {
    return applied;
  }

  long position() {
    return position;
  }

  /** How many records there have ever been. */
  long ordinal() {
    return ordinal;
  }

  /** The last position whose retry key is no longer remembered, or 0. */
  long forgottenPosition() {
    return positionOf(keys.oldest() - 1);
  }

  Plan plan() {
    return plan;
  }

  History history() {
    return new History(runs, plan.losses().gaps(), position);
  }

  /** The bytes of the {@link ClusterKey}; empty until the first entry. */
  byte[] sealKey() {
    if (rules.leapByClock() || new ClusterKey(sealKey).restoredAt() > 0) {
      return sealKey;
    }
    // Older rules left no mark of a restore but its leap.
    return leaps.reversed().stream()
        .filter(leap -> Leaps.isOldRestored(leap.to()))
        .findFirst()
        .map(leap -> new ClusterKey(sealKey).restoredAt(leap.to() + 1).bytes())
        .orElse(sealKey);
  }

  /** How many retries were dropped since this object was made. */
  long duplicates() {
    return duplicates;
  }

  Tick heartbeat() {
    return Tick.heartbeat(tickNumber, position, wallMillis).chainedTo(checksum);
  }

  FeedSpan span() {
    var gaps = leaps.stream().map(leap -> new Losses.Gap(leap.from(), leap.to() + 1));
    return new FeedSpan(applied, runs, gaps.toList(), position);
  }

  /** Whether a leap passed over this position, so that whoever stands there saw what is lost. */
  boolean wasLeaptOver(long at) {
    return leaps.stream().anyMatch(leap -> at > leap.from() && at < leap.to());
  }

  /** How far a feed that had come to this position is the same as this one. */
  long lastSharedWith(long at) {
    return leaps.stream()
        .filter(leap -> at <= leap.to())
        .mapToLong(Leap::from)
        .reduce(at, Math::min);
  }

  /** Makes this the state of a backup, which leaps at whichever entry comes next. */
  void detach() {
    applied = Restoration.POINT;
  }

  /** Gives a backup's state another plan. Nodes that were given different ones do not agree. */
  void replacePlan(Plan other) {
    plan = other;
    WireWriter out = new WireWriter();
    plan.write(out);
    trail = Terms.mix(trail ^ Bytes.checksum(out.array(), 0, out.size()));
  }

  /** Has a backup's state remember no more than so many retry keys. */
  void narrowRetryWindow(int window) {
    rules = new Rules(rules.version(), Math.min(window, rules.retryWindow()));
    keys.resize(rules.retryWindow());
  }

  /** Applies the next entry, and returns its id. */
  long apply(LogPoint point, byte[] entry, Effects effects) {
    WireReader in = new WireReader(entry);
    hasDigests = Entry.FORMAT.expectSince(1, in) > 2;
    long id = in.i64();
    long lastWallMillis = wallMillis;
    wallMillis = in.varlong();
    boolean restored = applied.equals(Restoration.POINT);
    applied = point;
    admission.beginTick(wallMillis);
    records = new WireWriter(in.remaining());
    tickFrom = 0;
    if (restored && Entry.leapsByClock(in)) {
      leap(Leaps.target(position, wallMillis), Restoration.steps(plan), effects);
      sealKey = new ClusterKey(sealKey).restoredAt(position).bytes();
    } else if (restored) {
      long target = Leaps.oldRestoredTarget(position, lastWallMillis, wallMillis);
      leap(target, Restoration.steps(plan), effects);
    }
    int request = 0;
    while (in.hasMore()) {
      switch (in.oneOf(ITEMS)) {
        case WRITES -> applyWrites(in, true, Set.of(), effects.verdicts(id, request++), effects);
        case WRITES_BUT_SUBSCRIBES ->
            applyWrites(in, false, Set.of(), effects.verdicts(id, request++), effects);
        case WRITES_OUTSIDE -> {
          Set<Integer> closed = Set.copyOf(in.list(WireReader::varint));
          applyWrites(in, true, closed, effects.verdicts(id, request++), effects);
        }
        case SEAL_KEY -> {
          byte[] offered = in.bytes();
          sealKey = sealKey.length == 0 ? offered : sealKey;
        }
        case LEAP -> {
          if (!rules.leapByClock()) {
            leap(Leaps.oldForcedTarget(position), List.of(), effects);
          } else if (!restored) {
            leap(Leaps.target(position, wallMillis), List.of(), effects);
          }
        }
        case LEAP_PAST -> {
          long seen = in.varlong();
          if (!restored) {
            leap(Leaps.targetPast(seen, position, wallMillis), List.of(), effects);
          }
        }
        case FENCES -> fences = in.list(WriteFence.Span::read);
        case LEVEL -> preparedFor = in.varint();
        case PASSED -> {
          long millis = in.varlong();
          epochs.pass(rules.keepEpochs() ? millis : 0);
        }
        case RUN -> runs = runs.with(in.i64(), position);
        case RULES -> adopt(Rules.read(in).at(plan.level()), effects);
      }
    }
    endTick(effects);
    trail = Terms.mix(trail ^ id);
    return id;
  }

  private void adopt(Rules next, Effects effects) {
    boolean entersOldLeaps = next.leapByClock() && !rules.leapByClock();
    if (next.version() != rules.version()) {
      // Nodes may have come to differ before there was a checksum to show it.
      WireWriter state = new WireWriter();
      writeFeed(state);
      trail = Bytes.checksum(state.array(), 0, state.size());
      if (next.renewAllowances()) {
        admission.renewAllowances();
      }
      if (next.liftAllowance()) {
        admission.liftAllowance();
      }
    }
    sealKey = next.nameOldRestores() ? sealKey() : sealKey;
    keys.resize(next.retryWindow());
    rules = next;
    if (entersOldLeaps) {
      enterOldLeaps(effects);
    }
  }

  /** Gives the plan the gaps of the leaps that were made before it had any. */
  private void enterOldLeaps(Effects effects) {
    List<Step> steps =
        leaps.stream()
            .filter(leap -> !plan.losses().isLost(leap.to()))
            .<Step>map(leap -> new Step.LeaptEarlier(leap.from(), leap.to() + 1))
            .toList();
    if (!steps.isEmpty()) {
      storeOwnPlan(steps, effects);
    }
  }

  private void applyWrites(
      WireReader in,
      boolean admits,
      Set<Integer> closed,
      @Nullable WireWriter verdicts,
      Effects effects) {
    byte[] data = in.array();
    boolean fresh = !mayKnowAny(new WireReader(data, in.offset(), in.remaining()));
    @Nullable Edit[] edits = readEdits(new WireReader(data, in.offset(), in.remaining()));
    boolean spent =
        !fresh
            && rules.applyRequestsOnce()
            && wasApplied(new WireReader(data, in.offset(), in.remaining()));
    // Nearly every request is fresh. Its writes can then only repeat each other.
    long searchedAfter = fresh ? ordinal : RetryKeys.ABSENT;
    // A leader that has yet to apply a finalize drops the fences or the level of a request.
    boolean checksLevel = plan.level() >= WriteProtocol.NAMING_LEVEL;
    boolean mayLackHead =
        (rules.keepEpochs() && fences == null) || (checksLevel && preparedFor < 0);
    boolean outdated = checksLevel && preparedFor != Write.ANY_LEVEL && preparedFor != plan.level();
    preparedFor = -1;
    BitSet fenced = takeFences();
    boolean heldUp = false;
    for (int index = 0, count = in.varint(); index < count; index++) {
      long key = in.i64();
      long check = in.i64();
      long digest = readDigest(in);
      int length = in.varint();
      int at = in.skip(length);
      long found = keys.find(key, check, searchedAfter);
      Verdict verdict;
      if (found == RetryKeys.ABSENT && !admits && RecordKind.SUBSCRIBE.isAt(data, at)) {
        verdict = Verdict.REFUSED;
      } else if (found == RetryKeys.ABSENT && (spent || mayLackHead)) {
        verdict = Verdict.PASSED_OVER;
      } else if (found == RetryKeys.ABSENT && outdated) {
        verdict = Verdict.OUTDATED;
      } else if (found == RetryKeys.ABSENT && fenced.get(index)) {
        verdict = Verdict.FENCED;
      } else if (found == RetryKeys.ABSENT) {
        verdict =
            heldUp
                ? Verdict.STALE
                : store(key, check, digest, data, at, length, edits[index], closed, effects);
        heldUp |= verdict == Verdict.STALE && Edit.leads(data, at);
        found = verdict == Verdict.STORED ? ordinal : RetryKeys.ABSENT;
      } else if (keys.isRepeatedBy(found, check, digest)) {
        verdict =
            Fingerprint.sameAttempt(keys.check(found), check)
                ? Verdict.SAME_ATTEMPT
                : Verdict.DUPLICATE;
        duplicates++;
      } else {
        verdict = Verdict.CONFLICT;
      }
      if (verdict != Verdict.STORED) {
        trail = Terms.mix(trail ^ found) + verdict.ordinal();
      }
      if (verdicts != null && verdict == Verdict.FENCED) {
        verdicts.u8(verdict.ordinal());
        if (RecordKind.CLAIM.isAt(data, at)) {
          SourceId source = SourceClaim.read(data, at, length).source();
          verdicts.varint(epochOf(source)).varint(epochs.ageOf(source));
          // A leap may have lost the claim of a later job.
          verdicts.varint(epochOf(source) == epochs.of(source) ? epochs.beganBy(source) : 0);
        } else {
          verdicts.varint(position);
        }
      } else if (verdicts != null) {
        verdicts.u8(verdict.ordinal()).varint(positionOf(found));
        if (RecordKind.SUBSCRIBE.isAt(data, at) && verdict.isInFeed()) {
          verdicts.i32(keys.anchor(found)).u16(keys.lane(found));
        } else if (RecordKind.EDIT.isAt(data, at) && verdict.isInFeed()) {
          verdicts.bool(recent.changed(found)).varint(positionOfPost(recent.old(found)));
        }
      }
      storeTrailingRemoves();
    }
  }

  /** Which of the next writes have a fence that does not hold. */
  private BitSet takeFences() {
    BitSet fenced = new BitSet();
    for (WriteFence.Span span : fences == null ? List.<WriteFence.Span>of() : fences) {
      if (!holds(span.fence().source(), span.fence().position())) {
        fenced.set(span.from(), span.to());
      }
    }
    fences = null;
    return fenced;
  }

  /** A position past the feed's end would pass the next claim too. */
  private boolean holds(SourceId source, long since) {
    return since >= epochOf(source) && since <= position;
  }

  /** A leap may have lost claims, so it counts as one of every source. */
  private long epochOf(SourceId source) {
    return Math.max(epochs.of(source), leaps.isEmpty() ? 0 : leaps.getLast().to() + 1);
  }

  /**
   * Whether an earlier sending of this request stored any write that is still remembered. Its other
   * writes were then turned away or have been forgotten, and to store them now would put them after
   * those that they precede.
   */
  private boolean wasApplied(WireReader writes) {
    boolean any = false;
    for (int left = writes.varint(); left > 0; left--) {
      long key = writes.i64();
      long check = writes.i64();
      long digest = readDigest(writes);
      writes.skip(writes.varint());
      long found = keys.find(key, check);
      any |=
          found != RetryKeys.ABSENT
              && keys.isRepeatedBy(found, check, digest)
              && Fingerprint.sameAttempt(keys.check(found), check);
    }
    return any;
  }

  private long readDigest(WireReader in) {
    return hasDigests ? in.i64() : 0;
  }

  /** Whether any key of this request may be remembered. It also brings them into the cache. */
  private boolean mayKnowAny(WireReader writes) {
    boolean any = false;
    for (int left = writes.varint(); left > 0; left -= RetryKeys.BATCH) {
      int count = Math.min(left, RetryKeys.BATCH);
      for (int i = 0; i < count; i++) {
        keys.expect(i, Bytes.getLong(writes.array(), writes.skip(fingerprintBytes())));
        writes.skip(writes.varint());
      }
      any |= keys.fetch(count);
    }
    return any;
  }

  /** A request's edits by index. It also brings the keys that they will need into the cache. */
  private @Nullable Edit[] readEdits(WireReader writes) {
    @Nullable Edit[] edits = new Edit[writes.varint()];
    for (int i = 0; i < edits.length; i++) {
      writes.skip(fingerprintBytes());
      int length = writes.varint();
      int at = writes.skip(length);
      if (Edit.is(writes.array(), at)) {
        Edit edit = Edit.readSound(writes.array(), at, length);
        recent.foresee(edit);
        if (RecordKind.EDIT.isAt(writes.array(), at)) {
          keyless.foresee(edit);
        }
        edits[i] = edit;
      }
    }
    keys.fetchForeseen();
    return edits;
  }

  private int fingerprintBytes() {
    return Fingerprint.BYTES - (hasDigests ? 0 : Long.BYTES);
  }

  private Verdict store(
      long key,
      long check,
      long digest,
      byte[] data,
      int at,
      int length,
      @Nullable Edit edit,
      Set<Integer> closed,
      Effects effects) {
    return switch (RecordKind.of(data, at)) {
      case POST -> storedIf(storePost(key, check, digest, data, at, length));
      case PLAN -> storedIf(storePlan(key, check, data, at, length, effects));
      case EDIT -> storeEdit(key, check, digest, Objects.requireNonNull(edit));
      case REPOST -> storeRepost(key, check, digest, Objects.requireNonNull(edit));
      case CLAIM -> storeClaim(key, check, digest, SourceClaim.read(data, at, length));
      case WIDEN, FILL, SLEEP, KEEP -> storeRefill(key, check, data, at, length);
      case RESPELL ->
          storedIf(!plan.hasStore() && storeStamped(key, check, digest, data, at, length, closed));
      case SUBSCRIBE ->
          SubscribeFacts.expiresAtMillis(data, at) == SubscribeFacts.PASSED
              ? Verdict.EXPIRED
              : storedIf(storeStamped(key, check, digest, data, at, length, closed));
      case REMOVE, NOTE, REVISE -> throw RecordKind.of(data, at).outOfPlace();
      case UNSUBSCRIBE ->
          storedIf(
              !BlindExpiry.is(data, at, length)
                  && storeStamped(key, check, digest, data, at, length, closed));
    };
  }

  /** They are in one tick, so no split or merge comes between them. The last has the key. */
  private void storeForEveryGroup(long key, long check, byte[] expiry) {
    int number = 0;
    for (int group : plan.groups().keySet()) {
      boolean isLast = number == plan.groups().size() - 1;
      append(isLast ? key : position, isLast ? check : 0, 0, 0, 0, expiry, 0, expiry.length);
      Records.stamp(records.array(), records.size() - expiry.length, number++, 0, group);
    }
  }

  private static Verdict storedIf(boolean stored) {
    return stored ? Verdict.STORED : Verdict.REJECTED;
  }

  private Verdict storeClaim(long key, long check, long digest, SourceClaim claim) {
    if (!rules.keepEpochs()) {
      return Verdict.REJECTED;
    } else if (!holds(claim.source(), claim.since().orElse(position))) {
      return Verdict.FENCED;
    }
    append(key, check, digest, 0, 0, Records.note(), 0, 1);
    epochs.claim(claim, position);
    return Verdict.STORED;
  }

  /** The note comes last, and its row has the edit's retry key and answer. */
  private Verdict storeEdit(long key, long check, long digest, Edit edit) {
    if (!plan.hasStore() || (edit.isOfSearch() && groupOfSearch(edit) == null)) {
      return Verdict.REJECTED;
    }
    long read = ordinalOfRead(edit.readAt());
    if (recent.isStale(edit, read) || lacksOldAttributes(edit)) {
      return Verdict.STALE;
    }
    boolean withheld = keyless.mayUndo(edit, plan.level());
    // Before new rows can push a remove out of the window. Only a sweep can have lost any.
    List<byte[]> removes =
        edit.id() == null ? recent.stillDue(edit.removes(), read) : edit.removes();
    for (KeylessEdits.Trace trace : keyless.tracesOf(edit, withheld)) {
      append(trace.key(), trace.check(), 0, 0, trace.lane(), Records.note(), 0, 1);
    }
    boolean changed = !withheld && carryOut(edit, removes);
    long old = changed && edit.followsLapsed() ? 0 : edit.old();
    long answer = RecentWrites.answer(ordinal + 1, changed, numberOfPost(old));
    append(key, check, digest, (int) (answer >>> Short.SIZE), (char) answer, Records.note(), 0, 1);
    return Verdict.STORED;
  }

  /** Says whether it stored a post or a remove. */
  private boolean carryOut(Edit edit, List<byte[]> removes) {
    byte[] renewal = edit.renewal();
    if (renewal != null) {
      append(RecentWrites.keyOfRenewal(edit.kept()), 0, 0, 0, 0, renewal, 0, renewal.length);
    }
    long before = ordinal;
    removes.forEach(this::storeRemove);
    Edit.Name id = edit.id();
    byte[] post = edit.post();
    if (id != null && post != null && BlindExpiry.is(post, 0, post.length)) {
      storeForEveryGroup(RecentWrites.keyOfPut(id), id.check(), post);
    } else if (id != null && post != null && edit.isOfSearch()) {
      append(RecentWrites.keyOfPut(id), id.check(), 0, 0, 0, post, 0, post.length);
      stampLast(post.length, Records.key(post, 0, 0), Objects.requireNonNull(groupOfSearch(edit)));
    } else if (id != null && post != null) {
      storePost(RecentWrites.keyOfPut(id), id.check(), 0, post, 0, post.length);
    }
    return ordinal > before;
  }

  private @Nullable Group groupOfSearch(Edit edit) {
    return revisesSearches()
        ? plan.answerer(Records.key(Objects.requireNonNull(edit.post()), 0, 0))
        : null;
  }

  private boolean revisesSearches() {
    return plan.hasStore() && plan.level() >= Records.SEARCH_LEVEL && !plan.lanes().isEmpty();
  }

  private Verdict storeRepost(long key, long check, long digest, Edit edit) {
    if (!plan.hasStore()) {
      return Verdict.REJECTED;
    } else if (recent.isStale(edit, ordinalOfRead(edit.readAt())) || lacksOldAttributes(edit)) {
      return Verdict.STALE;
    }
    byte[] post = Objects.requireNonNull(edit.post());
    storePost(key, check, digest, post, 0, post.length);
    trailingRemoves.addAll(edit.removes());
    return Verdict.STORED;
  }

  /** Its gateway had yet to hear of the level, and no alert could be judged from it. */
  private boolean lacksOldAttributes(Edit edit) {
    boolean any = false;
    for (byte[] remove : edit.removes()) {
      any |= Removal.hasOnlyCodes(remove, 0);
    }
    return any && edit.post() != null && plan.level() >= Records.SEARCH_LEVEL;
  }

  private Verdict storeRefill(long key, long check, byte[] data, int at, int length) {
    if (!plan.hasStore() || !plan.groups().containsKey(Records.group(data, at))) {
      return Verdict.REJECTED;
    }
    if (!RecordKind.FILL.isAt(data, at)) {
      append(key, check, 0, 0, 0, data, at, length);
      return Verdict.STORED;
    }
    long read = ordinalOfRead(Fill.readAt(data, at));
    if (!recent.reachBackTo(read)) {
      return Verdict.STALE;
    }
    // Before the fill's own row can push a remove out of the window.
    byte[] fill = Arrays.copyOfRange(data, at, at + length);
    Fill.strike(fill, 0, length, this::foreseeRemove);
    keys.fetchForeseen();
    Fill.strike(fill, 0, length, post -> recent.removed(post, read));
    append(key, check, 0, 0, 0, fill, 0, length);
    return Verdict.STORED;
  }

  /** It strikes nothing. */
  private boolean foreseeRemove(long post) {
    keys.foresee(RecentWrites.keyOfRemove(post));
    return false;
  }

  /**
   * The ordinal of a position at which the store was read, or -1 if it is not here yet or is from
   * before the last leap, when the store may have seen writes that are lost.
   */
  private long ordinalOfRead(long readAt) {
    boolean known = readAt <= position && (leaps.isEmpty() || readAt > leaps.getLast().to());
    return known ? ordinalOf(readAt) : -1;
  }

  /**
   * The ordinal of a live post. One that a leap has lost and the store has kept has none, and gets
   * a negative number: which leap, and how far into its gap.
   */
  private long numberOfPost(long at) {
    for (int i = 0; i < leaps.size(); i++) {
      long into = at - leaps.get(i).from();
      if (into > 0 && at <= leaps.get(i).to()) {
        boolean fits = i < 1 << LEAP_BITS && into < 1L << LOST_BITS;
        return fits ? -(into << LEAP_BITS | i) : ordinalOf(leaps.get(i).to() + 1);
      }
    }
    return ordinalOf(at);
  }

  private long positionOfPost(long number) {
    return number >= 0
        ? positionOf(number)
        : leaps.get((int) (-number % (1 << LEAP_BITS))).from() + (-number >> LEAP_BITS);
  }

  private long ordinalOf(long at) {
    long found = at;
    for (Leap leap : leaps.reversed()) {
      found -= found > leap.to() ? leap.to() - leap.from() : 0;
    }
    return found;
  }

  private boolean storePost(long key, long check, long digest, byte[] data, int at, int length) {
    admission.observePost(position + 1, data, at);
    append(key, check, digest, 0, 0, data, at, length);
    if (PostFacts.isOverdue(data, at)) {
      byte[] post = Arrays.copyOfRange(data, at, at + length);
      trailingRemoves.add(Removal.of(position, post, Removal.Reason.EXPIRED));
    }
    return true;
  }

  /** A post that stands right behind the remove of a replaced one must be its replacement. */
  private void storeTrailingRemoves() {
    trailingRemoves.forEach(this::storeRemove);
    if (!trailingRemoves.isEmpty()
        && Removal.reason(trailingRemoves.getLast(), 0) == Removal.Reason.REPLACED) {
      append(position, 0, 0, 0, 0, Records.note(), 0, 1);
    }
    trailingRemoves.clear();
  }

  private void storeRemove(byte[] remove) {
    append(RecentWrites.keyOfRemove(Removal.post(remove, 0)), 0, 0, 0, 0, remove, 0, remove.length);
  }

  private boolean storePlan(
      long key, long check, byte[] data, int at, int length, Effects effects) {
    Plan next;
    try {
      next = plan.apply(PlanChange.fromRecord(data, at, length), position + 1);
    } catch (Plan.RejectedException e) {
      return false;
    }
    endTick(effects);
    plan = next;
    append(key, check, 0, 0, 0, data, at, length);
    endTick(effects);
    planChecksum = checksum;
    return true;
  }

  private boolean storeStamped(
      long key, long check, long digest, byte[] data, int at, int length, Set<Integer> closed) {
    if (plan.lanes().isEmpty()) {
      return false;
    }
    boolean subscribes = RecordKind.SUBSCRIBE.isAt(data, at);
    if (subscribes && SubscribeFacts.needsStore(data, at) != plan.hasStore()) {
      return false;
    }
    SubscriptionKey subscription =
        subscribes
            ? admission.admit(plan, position + 1, data, at)
            : Records.key(data, at, position + 1);
    Group group =
        rules.unsubscribeLostIds() ? plan.answerer(subscription) : plan.locate(subscription);
    if (group == null || (subscribes && closed.contains(group.id()))) {
      return false;
    }
    if (!subscribes && revisesSearches()) {
      // By this row an edit is known to have come too late.
      Edit.Name name = Edit.nameOfSearch(subscription.position());
      append(RecentWrites.keyOfPut(name), name.check(), 0, 0, 0, Records.note(), 0, 1);
    }
    append(key, check, digest, subscription.anchor(), subscription.lane(), data, at, length);
    stampLast(length, subscription, group);
    return true;
  }

  private void stampLast(int length, SubscriptionKey key, Group group) {
    Records.stamp(records.array(), records.size() - length, key.anchor(), key.lane(), group.id());
  }

  private void append(
      long key, long check, long digest, int anchor, int lane, byte[] data, int at, int length) {
    position++;
    tickCount++;
    keys.add(++ordinal, key, Fingerprint.kept(check, digest), anchor, lane, (int) digest);
    keys.writeNewest(keyRows, hasDigests);
    records.bytes(data, at, length);
  }

  /** A plan record marks the far side, so that readers get there at once and know what is lost. */
  private void leap(long to, List<Step> more, Effects effects) {
    endTick(effects);
    List<Step> steps = new ArrayList<>(more);
    if (rules.version() >= 3) {
      steps.addFirst(new Step.Leapt(position));
    }
    steps.addAll(Leaps.rebuilds(plan));
    leaps.add(new Leap(position, to));
    if (rules.keepEpochs()) {
      epochs.leap();
    }
    position = to;
    storeOwnPlan(steps, effects);
  }

  private void storeOwnPlan(List<Step> steps, Effects effects) {
    byte[] mark = new PlanChange(plan.version(), steps).toRecord();
    storePlan(position, 0, mark, 0, mark.length, effects);
  }

  private void endTick(Effects effects) {
    if (tickCount == 0) {
      return;
    }
    int length = records.size() - tickFrom;
    Tick tick =
        new Tick(++tickNumber, position, wallMillis, tickCount, records.array(), tickFrom, length);
    if (rules.haveChecksum()) {
      tick = tick.chainedTo(checksum);
      checksum = tick.checksumAfter();
    }
    effects.tick(tick.ofRun(runs.at(position)), keyRows, plan);
    keyRows.clear();
    tickFrom = records.size();
    tickCount = 0;
  }

  long positionOf(long wanted) {
    long found = wanted;
    for (int i = 0; i < leaps.size() && found > leaps.get(i).from(); i++) {
      found += leaps.get(i).to() - leaps.get(i).from();
    }
    return found;
  }

  /** Writes all but the retry keys, which have files of their own. */
  void write(WireWriter out) {
    writeSmallParts(out);
    if (rules.keepEpochs()) {
      epochs.write(out);
    }
  }

  /** Equal on two nodes whose whole states are. The large parts keep their own digests. */
  long digestOfAll(WireWriter scratch) {
    writeSmallParts(scratch.clear());
    long claims = rules.keepEpochs() ? epochs.digest() : 0;
    return keys.digest() + claims + Bytes.checksum(scratch.array(), 0, scratch.size());
  }

  private void writeSmallParts(WireWriter out) {
    rules.write(out);
    writeFeed(out.varint(keys.oldest()).i32(checksum).i32(planChecksum).i64(trail));
    if (rules.keepRuns()) {
      runs.write(out);
    }
  }

  private void writeFeed(WireWriter out) {
    applied.write(out);
    out.varint(position).varint(ordinal).varint(tickNumber).varint(wallMillis).bytes(sealKey);
    out.list(leaps, (leap, _) -> out.varint(leap.from()).varint(leap.to()));
    plan.write(out);
    admission.write(out);
  }

  /** {@code unnamed} is given for a state of the first version, which has no rules of its own. */
  static FeedState read(WireReader in, @Nullable Rules unnamed, long salt) {
    FeedState state = new FeedState(unnamed == null ? Rules.read(in) : unnamed, salt);
    if (unnamed == null) {
      state.keys.forgetBefore(in.varlong());
      state.checksum = in.i32();
      state.planChecksum = in.i32();
      state.trail = in.i64();
    }
    state.applied = LogPoint.read(in);
    state.position = in.varlong();
    state.ordinal = in.varlong();
    state.tickNumber = in.varlong();
    state.wallMillis = in.varlong();
    state.sealKey = in.bytes();
    state.leaps.addAll(in.list(_ -> new Leap(in.varlong(), in.varlong())));
    state.plan = Plan.read(in);
    state.admission = Admission.read(in);
    state.runs = state.rules.keepRuns() ? Runs.read(in) : Runs.NONE;
    state.epochs = state.rules.keepEpochs() ? Epochs.read(in) : new Epochs();
    return state;
  }
}
