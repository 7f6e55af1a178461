package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.ReadAhead;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.TermPostings.Postings;

/**
 * One search of some segments, nearest box first across all of them. So it reads few records beyond
 * those that it finds.
 */
final class Walk implements Run.Probe {
  /*
   * It goes down the TermTree of each of its rarest terms. With no words, or in an old segment, it
   * takes the tree of all docs instead. It then goes down without a look at the postings, to a box
   * that would have two of them if they were spread evenly, and jumps to those. Where that guess
   * has failed a few times, it counts the postings of each box.
   */

  private static final int EXPECTED_POSTINGS = 2;
  private static final int GUESSES = 8;

  /** So few postings are looked at one by one, and more once the search has proved long. */
  private static final int POSTINGS_A_SCAN = 16;

  private static final int LONGEST_SCAN = 128;

  /** Past so many leads, docs are judged at once, since a crowd of posts may share one place. */
  private static final int MOST_LEADS = 1024;

  /** The kinds of lead: a doc by its own rank, a doc by its leaf's, a box, a fan and a ring. */
  private static final int PLACED = 0;

  private static final int POSTED = 1;
  private static final int BOX = 2;
  private static final int FAN = 3;
  private static final int RING = 4;

  /** A ring is named by its term, and then by so many bits. */
  private static final int RING_BITS = 8;

  /** Once so many docs have been taken in turn, most will be ruled out, and a leaf goes at once. */
  private static final int DOCS_IN_TURN = 256;

  /** A doc with several terms comes once for each, and those come close together. */
  private static final int MOST_SEEN = 4096;

  /** A fan with a box round the pin. Most that are opened are such, and they need no order. */
  private record Descent(Ground ground, Fan fan) {}

  private final NearestSearch search;
  private final List<Ground> grounds = new ArrayList<>();
  private final Leads leads = new Leads();
  private final ArrayDeque<Descent> descents = new ArrayDeque<>();

  /** So many of the first have been fetched. */
  private int warmDescents;

  private ReadAhead ahead = ReadAhead.NONE;

  Walk(NearestSearch search) {
    this.search = search;
  }

  /** Takes in a segment, before it begins. */
  void add(IndexSegment segment, View.Slice slice) {
    if (search.wants(search.leastRank(segment.boxes, 1))) {
      grounds.add(new Ground(grounds.size(), segment, slice));
    }
  }

  /** Each stage is taken in all segments, and asks for what the next will read. */
  void begin() throws IOException {
    List<Ground> inFile = new ArrayList<>();
    for (Ground ground : grounds) {
      if (ground.begin()) {
        inFile.add(ground);
      }
    }
    ahead = grounds.isEmpty() ? ahead : grounds.getFirst().in.readAhead();
    inFile.forEach(Ground::warmTerms);
    ahead.fetch();
    for (Ground ground : inFile) {
      ground.findTracks();
    }
    ahead.fetch();
    for (Ground ground : inFile) {
      ground.beginTracks();
    }
  }

  @Override
  public boolean advance() throws IOException {
    while (!descents.isEmpty() || search.wants(leads.leastRank())) {
      if (!search.mayLookAtAnother()) {
        return false;
      } else if (descents.isEmpty()) {
        followLead();
      } else {
        descend();
      }
    }
    return true;
  }

  private void descend() throws IOException {
    if (warmDescents == 0) {
      for (var all = descents.iterator(); all.hasNext() && warmDescents < Leads.WAVE; ) {
        all.next().fan().warmBox(ahead);
        warmDescents++;
      }
      ahead.fetch();
    }
    warmDescents--;
    Descent next = descents.removeFirst();
    next.ground().add(next.fan().takeBox(search.viewpoint, next.ground().leastAge));
    next.ground().add(next.fan());
  }

  private void followLead() throws IOException {
    if (leads.isNextCold()) {
      leads.warm(search.mostRank(), lead -> grounds.get(Leads.ground(lead)).warm(lead));
      ahead.fetch();
    }
    long lead = leads.take();
    Ground ground = grounds.get(Leads.ground(lead));
    int item = Leads.item(lead);
    switch (Leads.kind(lead)) {
      case BOX -> ground.open(item);
      case FAN -> ground.follow(item);
      case RING -> ground.openRing(item);
      case POSTED -> ground.place(item);
      default -> ground.read(item, /* mayWait= */ false);
    }
  }

  /** One segment's part in the search. */
  private final class Ground {
    private final int number;
    private final IndexSegment segment;
    private final View.Slice slice;
    private final BlockInput in;
    private final Int2ObjectOpenHashMap<Postings> known = new Int2ObjectOpenHashMap<>(4);

    /** Every match is in one of these. */
    private final List<Postings> tracks = new ArrayList<>(4);

    private CodeColumns.@Nullable Sieve sieve;
    private boolean isInFile;

    /** Null if any one of the tracks is all that a match needs, or it is not yet in the file. */
    private @Nullable WordSieve words;

    /** A box with room for more docs is taken to have too many postings for a scan. */
    private long guessedSpan;

    private int guesses;

    /** With null for those that are done with. */
    private final List<@Nullable Fan> fans = new ArrayList<>();

    private @Nullable IntSet seen;
    private boolean mayRepeat;
    private int taken;
    private Neighbourhood[] neighbourhoods = {};

    /** An older posting is from before the question's position, or -1 if none is. */
    private int leastAge = -1;

    Ground(int number, IndexSegment segment, View.Slice slice) {
      this.slice = slice;
      this.number = Objects.checkIndex(number, Leads.MOST_GROUNDS);
      Objects.checkIndex(segment.size(), Leads.MOST_ITEMS);
      this.segment = segment;
      in = segment.cursor();
    }

    /** Says whether it is to go on in the file. */
    boolean begin() throws IOException {
      sieve = segment.columns.sieve(search.conditions(), in);
      noteDoubted();
      if (sieve == null) {
        return false;
      }
      if (search.after() >= segment.firstPosition) {
        leastAge = TermTree.age(search.after(), segment.firstPosition, segment.lastPosition());
      }
      Neighbourhood[] near =
          segment.words.bounds() == null ? null : search.neighbourhoods(segment.neighbourhoods);
      if (near == null) {
        return true;
      }
      neighbourhoods = near;
      mayRepeat = near.length > 1;
      for (int term = 0; term < near.length; term++) {
        noteRing(term, 0);
      }
      return false;
    }

    private void noteRing(int term, int ring) {
      double rank = neighbourhoods[term].leastRank(ring, search.viewpoint.pin);
      note(rank, RING, term << RING_BITS | ring);
    }

    /** Beyond the last ring, the search begins again in the file. */
    void openRing(int item) throws IOException {
      int term = item >> RING_BITS;
      int ring = item & ((1 << RING_BITS) - 1);
      if (isInFile) {
        return;
      } else if (ring == neighbourhoods[term].rings()) {
        mayRepeat = true;
        findTracks();
        ahead.fetch();
        beginTracks();
      } else {
        add(new Fan(neighbourhoods[term], ring, search.viewpoint, leastAge));
        noteRing(term, ring + 1);
      }
    }

    void warmTerms() {
      for (int term : search.words().firstTerms) {
        segment.words.terms().warm(in, term, ahead);
      }
    }

    private boolean followsTrees() {
      return segment.words.bounds() != null && !search.words().demands.isEmpty();
    }

    void findTracks() throws IOException {
      isInFile = true;
      int[] anyOneOf = followsTrees() ? search.words().anyOneOf : null;
      words = anyOneOf == null ? search.sieve(each -> postings(each).size()) : null;
      for (int term : anyOneOf == null ? Objects.requireNonNull(words).rarestTerms() : anyOneOf) {
        Postings postings = anyOneOf == null ? postings(term) : segment.words.of(term, in);
        if (postings.size() > 0) {
          tracks.add(postings);
          if (followsTrees()) {
            postings.warm(TermTree.top(postings.size()), 0, ahead);
          }
        }
      }
    }

    void beginTracks() throws IOException {
      if (followsTrees()) {
        mayRepeat |= tracks.size() > 1;
        int[] bounds = Objects.requireNonNull(segment.words.bounds());
        for (Postings track : tracks) {
          var _ = search.mayLookAtAnother();
          add(Fan.of(track, bounds, search.viewpoint, leastAge));
        }
        return;
      }
      long count = search.words().demands.isEmpty() ? segment.size() : 0;
      count += tracks.stream().mapToLong(Postings::size).sum();
      if (count > 0) {
        guessedSpan =
            Math.max(BoxTree.LEAF_DOCS, (long) EXPECTED_POSTINGS * segment.size() / count);
        note(0, BOX, 1);
      }
    }

    /** Asks for what following a lead will read first. */
    void warm(long lead) {
      Fan fan = Leads.kind(lead) == FAN ? fans.get(Leads.item(lead)) : null;
      if (fan == null) {
        segment.warmRow(in, Leads.item(lead), ahead);
      } else if (!fan.isLeaf()) {
        fan.warmBox(ahead);
      } else {
        int doc = fan.nearestPosting() & TermTree.DOC_MASK;
        if (search.wants(segment.states, doc)) {
          segment.columns.warm(search.conditions(), doc, in, ahead);
          segment.warmRow(in, doc, ahead);
        }
      }
    }

    /** The postings and the columns may not lead to a hole that matches. */
    private void noteDoubted() throws IOException {
      Doubt ofTerms = segment.doubts.ofTerms();
      IntSet uncoded = segment.doubts.ofCodes().docs();
      if (ofTerms.docs().isEmpty() && uncoded.isEmpty()) {
        return;
      }
      for (int doc : IntStream.concat(ofTerms.docs().intStream(), uncoded.intStream()).toArray()) {
        double rank = leafRank(doc);
        if (search.wants(rank)
            && search.wants(segment.states, doc)
            && (uncoded.contains(doc) || (sieve != null && sieve.mayPass(doc)))) {
          boolean isDoubted = ofTerms.docs().contains(doc);
          WordSieve own =
              search.sieve(
                  term ->
                      (isDoubted && ofTerms.meets(term, term)) || postings(term).has(doc) ? 1 : 0);
          if (own.takesAnyDoc() || own.rarestTerms().length > 0) {
            note(rank, PLACED, doc);
          }
        }
      }
    }

    private Postings postings(int term) throws IOException {
      Postings postings = known.get(term);
      if (postings == null) {
        // With a cursor of its own, it mostly finds the next doc in the block that it has.
        postings = segment.words.of(term, segment.cursor());
        known.put(term, postings);
      }
      return postings;
    }

    private void note(double rank, int kind, int item) {
      if (search.wants(rank)) {
        leads.add(
            rank, number, kind, item, /* isWarm= */ !isInFile || (kind != FAN && kind != POSTED));
      }
    }

    private void add(Fan fan) throws IOException {
      if (fan.surroundsPin()) {
        descents.add(new Descent(this, fan));
      } else if (fan.isLeaf() && (taken > DOCS_IN_TURN || leads.size() >= MOST_LEADS)) {
        fan.takeAll((rank, posting) -> take(rank, posting, /* isNearest= */ false));
      } else if (search.wants(fan.leastRank())) {
        note(fan.leastRank(), FAN, fans.size());
        fans.add(fan);
      }
    }

    /** Takes the nearest box or posting of a fan. */
    void follow(int number) throws IOException {
      Fan fan = Objects.requireNonNull(fans.get(number));
      double rank = fan.leastRank();
      if (!search.wants(rank)) {
        return;
      } else if (fan.isLeaf()) {
        taken++;
        take(rank, fan.takePosting(), /* isNearest= */ true);
      } else {
        add(fan.takeBox(search.viewpoint, leastAge));
      }
      if (search.wants(fan.leastRank())) {
        note(fan.leastRank(), FAN, number);
      } else {
        fans.set(number, null);
      }
    }

    private void take(double rank, int posting, boolean isNearest) throws IOException {
      int doc = posting & TermTree.DOC_MASK;
      var _ = search.mayLookAtAnother();
      // A posting may not tell where its post is, whether that is in an area, or how old it is.
      boolean isInDoubt =
          rank == 0 || search.viewpoint.extent != null || posting >>> TermTree.DOC_BITS == leastAge;
      double least = isInDoubt ? Math.max(rank, leafRank(doc)) : rank;
      if (!search.wants(least)
          || !search.wants(segment.states, doc)
          || !Objects.requireNonNull(sieve).mayPass(doc)
          || isRepeat(doc)) {
        return;
      }
      if ((isNearest && least == rank) || leads.size() >= MOST_LEADS) {
        place(doc);
      } else {
        note(least, POSTED, doc);
      }
    }

    private double leafRank(int doc) {
      return search.leastRank(segment.boxes, segment.boxes.leafOf(doc));
    }

    private boolean isRepeat(int doc) {
      if (!mayRepeat) {
        return false;
      } else if (seen == null || seen.size() == MOST_SEEN) {
        seen = new IntOpenHashSet();
      }
      return !seen.add(doc);
    }

    void open(int box) throws IOException {
      BoxTree boxes = segment.boxes;
      for (int node = box; (guesses < GUESSES && boxes.span(node) > guessedSpan) || !scan(node); ) {
        double left = search.leastRank(boxes, 2 * node);
        double right = search.leastRank(boxes, 2 * node + 1);
        if (left != 0 && right != 0) {
          note(left, BOX, 2 * node);
          note(right, BOX, 2 * node + 1);
          return;
        }
        node = left == 0 ? 2 * node : 2 * node + 1;
        note(left == 0 ? right : left, BOX, node ^ 1);
      }
    }

    /** Looks at a box's postings, unless they are many. */
    private boolean scan(int node) throws IOException {
      guesses++;
      int firstDoc = segment.boxes.firstDoc(node);
      int span = segment.boxes.span(node);
      if (Objects.requireNonNull(words).takesAnyDoc()) {
        return scanAll(firstDoc, span);
      }
      int[] ends = new int[2 * tracks.size()];
      for (int i = 0, count = 0; i < tracks.size(); i++) {
        var _ = search.mayLookAtAnother();
        ends[2 * i] = tracks.get(i).first(firstDoc);
        ends[2 * i + 1] = tracks.get(i).first(firstDoc + span);
        count += ends[2 * i + 1] - ends[2 * i];
        if (count > Math.clamp(guesses, POSTINGS_A_SCAN, LONGEST_SCAN)
            && span > BoxTree.LEAF_DOCS) {
          return false;
        }
      }
      IntArraySet docs = new IntArraySet();
      for (int i = 0; i < tracks.size(); i++) {
        for (int posting = ends[2 * i]; posting < ends[2 * i + 1]; posting++) {
          docs.add(tracks.get(i).doc(posting));
        }
      }
      for (int doc : docs.toIntArray()) {
        consider(doc);
      }
      return true;
    }

    /** For a search with no words, which goes by the columns alone. */
    private boolean scanAll(int firstDoc, int span) throws IOException {
      if (span > Math.clamp(guesses, BoxTree.LEAF_DOCS, LONGEST_SCAN)) {
        return false;
      }
      for (int doc = firstDoc; doc < Math.min(firstDoc + span, segment.size()); doc++) {
        if (segment.kind(doc) == RecordKind.POST) {
          consider(doc);
        }
      }
      return true;
    }

    private void consider(int doc) throws IOException {
      var _ = search.mayLookAtAnother();
      double rank = leafRank(doc);
      if (!search.wants(rank)
          || !search.wants(segment.states, doc)
          || !Objects.requireNonNull(sieve).mayPass(doc)) {
        return;
      }
      if (leads.size() < MOST_LEADS) {
        note(rank, POSTED, doc);
      } else {
        place(doc);
      }
    }

    void place(int doc) throws IOException {
      WordSieve.Presence has =
          term -> {
            var _ = search.mayLookAtAnother();
            return postings(term).has(doc);
          };
      if (words == null || words.mayMatch(has)) {
        read(doc, leads.size() < MOST_LEADS);
      }
    }

    /** Judges a doc, unless it may wait, and some lead is nearer. */
    void read(int doc, boolean mayWait) throws IOException {
      Stored graft = segment.grafts.of(doc);
      int latE7 =
          graft == null ? segment.place(in, doc).readInt() : Records.latE7(graft.record(), 0);
      int lonE7 = graft == null ? in.readInt() : Records.lonE7(graft.record(), 0);
      long position = graft == null ? in.readLong() : graft.position();
      if (latE7 == SpoiltDoc.NOWHERE) {
        // It fails, like any read of a hole.
        var _ = segment.record(in, in, doc);
      }
      double rank = position > search.after() ? search.rank(latE7, lonE7) : Double.NaN;
      boolean isLive = segment.states.isLive(doc);
      if (mayWait && rank > leads.leastRank()) {
        note(rank, PLACED, doc);
      } else if (search.wants(slice, rank, position, isLive)) {
        search.judge(
            slice,
            rank,
            position,
            isLive,
            segment.record(in, in, doc),
            NearestSearch.FILE_RECORD_EFFORT);
      }
    }
  }
}
