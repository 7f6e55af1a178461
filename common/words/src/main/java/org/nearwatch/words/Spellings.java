package org.nearwatch.words;

import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Respelling;

/**
 * Lets a keyword find a word that a post types in another way. Reusable, and confined to one
 * thread.
 *
 * <p>A post keeps its words as typed, which the keywords stored by earlier versions need. After
 * them come any {@link OtherReadings}, and then its {@link Respelling}: the hyphens and apostrophes
 * that may be left out, and the {@link LetterSlots} of the words that read otherwise.
 */
public final class Spellings {
  /** The format level from which {@link Elisions} stay apart, and "3G" is a model. */
  public static final int ELISION_LEVEL = 4;

  private final Buffer out = new Buffer();
  private final Buffer entries = new Buffer();
  private final LetterSlots slots = new LetterSlots();

  /** How many words have been passed since the last entry. */
  private int step;

  private boolean partsElisions;

  /** True of "2,5kg" and "1,000", but not of a list such as "37,38,39". For occasional use. */
  public static boolean hasNumberWithComma(String text) {
    return PlainSpelling.of(Words.of(text)).contains(",");
  }

  /** The words to store for a post at a format level, or null if they are the words as typed. */
  public byte @Nullable [] ofPost(Words post, int level) {
    if (!post.hasOtherReadings() && post.isPlain()) {
      return null;
    }
    slots.mayHold = level >= Respelling.HOLD_LEVEL;
    slots.holdsGenerations = level >= ELISION_LEVEL;
    partsElisions = level >= ELISION_LEVEL;
    out.length = 0;
    entries.length = 0;
    step = 0;
    add(post, post.reading(), 0, post.length());
    if (post.hasOtherReadings()) {
      Words fields = post.others().fields;
      Reading reading = fields.reading();
      post.others().stretches.forEach(one -> add(fields, reading, one.from(), one.to()));
    }
    if (entries.length > 0) {
      out.startField();
      out.add(entries.bytes, 0, entries.length);
      out.add(Respelling.END);
    }
    return out.length == post.length() ? null : out.toBytes();
  }

  /** Adds some whole words as fields, and their entries. */
  private void add(Words source, Reading reading, int from, int to) {
    byte[] words = reading.words;
    out.startField();
    out.add(words, from, to);
    int joint = reading.firstJointFrom(from);
    int telltale = -1;
    LetterSlots.Link link = LetterSlots.Link.NONE;
    for (int start = from, end; start < to; start = end + 1) {
      telltale = telltale < start ? PlainSpelling.nextTelltale(words, start, to) : telltale;
      if (link == LetterSlots.Link.NONE) {
        int next = Math.min(telltale, reading.jointOrEnd(joint));
        start = skipTo(words, start, Buffer.wordStart(words, start, next));
      }
      end = Buffer.wordEnd(words, start, to);
      boolean isModel =
          end < to && reading.jointOrEnd(joint) == end && Sizes.isAfterModelLetter(reading, end);
      boolean isTimes = isModel && source.isAfterTimesSign(joint);
      if (isModel) {
        end = Buffer.wordEnd(words, end + 1, to);
        joint++;
      }
      boolean isPlain = telltale >= end;
      if (!isPlain && slots.respell(reading, start, end, link, isTimes)) {
        addEntry(isModel ? Respelling.TWO_WORDS : Respelling.ONE_WORD);
        entries.add(slots.out.bytes, 0, slots.out.length);
      } else if (link != LetterSlots.Link.NONE) {
        addEntry(Respelling.JOINS);
      }
      step += isModel ? 2 : 1;
      if (reading.jointOrEnd(joint) != end) {
        link = LetterSlots.Link.NONE;
        continue;
      }
      if (source.isElision(joint++) && partsElisions) {
        link = LetterSlots.Link.NONE;
        continue;
      }
      boolean hasNumber =
          link == LetterSlots.Link.HYPHENS_FROM_NUMBER || (!isPlain && slots.hadNumber);
      link = hasNumber ? LetterSlots.Link.HYPHENS_FROM_NUMBER : LetterSlots.Link.HYPHEN;
    }
  }

  private int skipTo(byte[] words, int from, int to) {
    int gaps = 0;
    for (int at = from; at < to; at++) {
      // Only a gap is so low a byte, and a branch here would be guessed wrongly at each word.
      gaps += ((words[at] & 0xff) - ' ' - 1) >>> 31;
    }
    step += gaps;
    return to;
  }

  private void addEntry(byte kind) {
    addDecimal(step);
    entries.add(kind);
    entries.add(' ');
    step = 0;
  }

  private void addDecimal(int number) {
    if (number >= 10) {
      addDecimal(number / 10);
    }
    entries.add('0' + number % 10);
  }
}
