package org.nearwatch.words;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a keyword find a word that a post types in another way. Reusable, and confined to one
 * thread.
 *
 * <p>A post keeps its words as typed, which the keywords stored by earlier versions need. After
 * them it gets further fields: the {@link Stretches} that read otherwise in their {@link
 * PlainSpelling}, with some of their hyphens closed up, with their {@link Signs}, or as {@link
 * Sizes} and models.
 */
public final class Spellings {
  /** A keyword that covers so many joints may close any of them. One more doubles the stretches. */
  static final int MIXED_JOINTS = 3;

  /**
   * Each bit says whether a joint is closed, and the bits repeat along the post. There is one more
   * than a keyword covers, for the open joints on its two sides.
   */
  private static final int[] MIXES = {5, 10, 1, 2, 4, 8, 3, 6, 12, 9, 7, 14, 13, 11};

  private final Buffer out = new Buffer();
  private final Buffer source = new Buffer();
  private final Words withOtherReadings = new Words();

  /** True of "2,5kg" and "1,000", but not of a list such as "37,38,39". For occasional use. */
  public static boolean hasNumberWithComma(String text) {
    return PlainSpelling.of(Words.of(text)).contains(",");
  }

  /**
   * The words to store for a post, or null if they are the words as typed. If they do not fit, some
   * mixes of hyphens with sizes and models are left out.
   *
   * @param mostBytes it stops once it is past this, so the caller must refuse a longer result
   */
  public byte @Nullable [] ofPost(Words post, int mostBytes) {
    if (!post.hasOtherReadings() && post.reading().isPlain()) {
      return null;
    }
    int length = post.length();
    Words all = post;
    int[] changes = {};
    if (post.hasOtherReadings()) {
      all = withOtherReadings;
      all.clear();
      all.addAll(post);
      all.addAll(post.others().fields);
      changes = post.others().changes.stream().map(at -> post.nextFieldStart() + at).toArray();
    }
    Reading marked = Bars.withDoubtsMarked(all);
    out.length = 0;
    out.add(marked.words, 0, length);
    var stretches = new Stretches(out);
    stretches.add(marked.words, marked.length, changes);
    List<Reading> parted = addNeeded(marked, partings(all.reading()), stretches, mostBytes);
    int needed = out.length;
    parted.forEach(reading -> addMixes(reading, stretches, mostBytes));
    addHyphenMixes(marked, stretches, mostBytes);
    parted.forEach(reading -> addHyphenMixes(reading, stretches, mostBytes));
    finish(length, needed, mostBytes);
    return out.length == length ? null : out.toBytes();
  }

  /** Adds the bars, and drops the last fields past {@code needed} that leave them no room. */
  private void finish(int typedLength, int needed, int mostBytes) {
    byte[] marked = out.toBytes();
    Bars.resolveDoubts(out, typedLength);
    if (out.length > mostBytes) {
      int bars = out.length - marked.length;
      int end = Math.max(needed, mostBytes - bars);
      while (end > needed && marked[end] != '\n') {
        end--;
      }
      out.length = 0;
      out.add(marked, 0, end);
      Bars.resolveDoubts(out, typedLength);
    }
  }

  /** Where gaps are put for three more readings. A keyword may need one gap and not the next. */
  private static List<int[]> partings(Reading typed) {
    int[] all = typed.where(at -> Sizes.isPartedAt(typed, at));
    int[] models = Arrays.stream(all).filter(at -> Sizes.startsInnerModel(typed, at)).toArray();
    int[] sure = Arrays.stream(models).filter(at -> !Sizes.hasCommaAhead(typed, at)).toArray();
    int[] none = {};
    return List.of(
        sure, models.length > sure.length ? models : none, all.length > models.length ? all : none);
  }

  /**
   * Adds what no post is stored without, and returns the parted readings. This may copy the post
   * some 22 times, and all mixes take that to 192.
   */
  private List<Reading> addNeeded(
      Reading typed, List<int[]> partings, Stretches stretches, int mostBytes) {
    addPlain(typed, stretches);
    addMixes(typed, stretches, mostBytes);
    List<Reading> parted = new ArrayList<>();
    for (int[] parting : partings) {
      if (parting.length > 0 && out.length <= mostBytes) {
        parted.add(addParted(typed, parting, stretches));
        addClosedUp(parted.getLast(), _ -> true, stretches);
      }
    }
    // The reading with the most gaps serves the most keywords, so it is the last to lose mixes.
    return parted.reversed();
  }

  private static Reading addParted(Reading typed, int[] parting, Stretches stretches) {
    Reading parted = typed.partedAt(parting);
    int[] parts = IntStream.range(0, parting.length).map(i -> parting[i] + i + 1).toArray();
    stretches.add(parted.words, parted.length, parts);
    return parted;
  }

  private void addPlain(Reading post, Stretches stretches) {
    byte[] words = post.words;
    IntStream.Builder others = IntStream.builder();
    for (int at = PlainSpelling.nextTelltale(words, 0, post.length); at < post.length; ) {
      int end = Buffer.wordEnd(words, at, post.length);
      if (!isPlain(words, Buffer.wordStart(words, 0, at), end)) {
        others.add(at);
      }
      at = PlainSpelling.nextTelltale(words, end, post.length);
    }
    stretches.add(words, post.length, others.build().toArray());
    addClosedUp(post, _ -> true, stretches);
    addPairs(post, stretches);
  }

  private boolean isPlain(byte[] words, int from, int to) {
    source.length = 0;
    PlainSpelling.append(words, from, to, source);
    return source.endsWith(0, words, from, to);
  }

  private void addMixes(Reading post, Stretches stretches, int mostBytes) {
    for (int i = 0; i < MIXES.length && post.joints.length > 1 && out.length <= mostBytes; i++) {
      int mix = MIXES[i];
      addClosedUp(post, joint -> (mix >> (joint % (MIXED_JOINTS + 1)) & 1) != 0, stretches);
    }
  }

  /** The mixes of the hyphens alone, so that "S 21" and "2 m 40" do not use up the three. */
  private void addHyphenMixes(Reading post, Stretches stretches, int mostBytes) {
    int[] hyphens =
        IntStream.range(0, post.joints.length)
            .filter(i -> !Sizes.isAfterModelLetter(post, post.joints[i]))
            .toArray();
    if (post.joints.length <= MIXED_JOINTS + 1 || hyphens.length == post.joints.length) {
      return;
    }
    for (int mix = 0; mix < 4 << MIXED_JOINTS && out.length <= mostBytes; mix++) {
      int closed = mix;
      addClosedUp(
          post,
          joint -> {
            int hyphen = Arrays.binarySearch(hyphens, joint);
            return (closed >> (hyphen < 0 ? MIXED_JOINTS + 1 : hyphen % (MIXED_JOINTS + 1)) & 1)
                != 0;
          },
          stretches);
    }
  }

  private void addClosedUp(Reading post, IntPredicate isClosed, Stretches stretches) {
    int[] closed = IntStream.range(0, post.joints.length).filter(isClosed).toArray();
    for (int i = 0; i < closed.length; i++) {
      closed[i] = post.joints[closed[i]] - i;
    }
    post.closeUp(isClosed, source);
    stretches.add(source.bytes, source.length, closed);
  }

  /** In a chain such as "e-bike-akku", each pair is a word. */
  private void addPairs(Reading post, Stretches stretches) {
    for (int joint : post.joints) {
      int start = Buffer.wordStart(post.words, 0, joint);
      int end = Buffer.wordEnd(post.words, joint + 1, post.length);
      if (post.isJoint(start - 1) || post.isJoint(end)) {
        source.length = 0;
        source.add(post.words, start, joint);
        source.add(post.words, joint + 1, end);
        stretches.add(source.bytes, source.length, new int[] {0});
      }
    }
  }
}
