package org.nearwatch.core.record;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Finds the subscribed keywords in a {@link Respelling} whose bytes need not stand anywhere in the
 * record: words that closed joints make, and phrases. Reusable, and confined to one thread.
 */
final class JointWalk {
  /*
   * A run over n joints has 2^n spellings, but they have the same letters. So runs are extended and
   * looked up by their letters alone, which takes at most a probe for each character of the longest
   * keyword, from each place where a word may begin. Each phrase that has the letters of some run is
   * then tried once, however often those letters come, on LetterBits that all phrases share.
   */

  private final Respelling post;
  private final LetterBits bits;
  private final Phrases phrases;
  private final Long2ObjectOpenHashMap<byte[]> wordsByHash = new Long2ObjectOpenHashMap<>();

  /**
   * For the letters of each run that may be a phrase: their term, first slot and limit of slots.
   */
  private final IntArrayList candidates = new IntArrayList();

  private final Int2IntOpenHashMap candidatesByTerm = new Int2IntOpenHashMap();

  JointWalk(Respelling post, Phrases phrases) {
    this.post = post;
    bits = new LetterBits(post);
    this.phrases = phrases;
    candidatesByTerm.defaultReturnValue(-1);
  }

  /**
   * Gives each keyword in an array that does not change.
   *
   * @param opens whether a phrase may go on from this word as typed and the next
   */
  void find(IntPredicate opens, Consumer<byte[]> keywords) {
    post.forEachJoined(
        (hash, from, to, _) -> {
          boolean isShort = to - from <= Phrases.LONGEST_PLAIN_WORD;
          if (isShort && phrases.mayHaveWord(Terms.shorten(hash))) {
            addWord(hash, from, to, keywords);
          }
          return isShort;
        });
    wordsByHash.clear();
    wordsByHash.trim(Hash.DEFAULT_INITIAL_SIZE);
    if (phrases.size() > 0) {
      findCandidates(opens);
      judgeCandidates(keywords);
    }
  }

  private void addWord(long hash, int from, int to, Consumer<byte[]> keywords) {
    byte[] known = wordsByHash.get(hash);
    if (known == null || !Arrays.equals(known, 0, known.length, post.letters, from, to)) {
      byte[] word = Arrays.copyOfRange(post.letters, from, to);
      wordsByHash.put(hash, word);
      keywords.accept(word);
    }
  }

  private void findCandidates(IntPredicate opens) {
    for (int slot = 0, differing = -1; slot < post.slots; slot++) {
      while (differing < slot || !post.differs(differing)) {
        if (++differing == post.slots) {
          return;
        }
      }
      if (post.typedWords[slot] < 0) {
        for (int letter = post.starts[slot]; letter < post.starts[slot + 1]; letter++) {
          if (post.cuts[letter] != Respelling.NO_CUT) {
            walk(slot, letter, differing);
          }
        }
      } else if (differing <= slot + 2 || opens.test(post.typedWords[slot])) {
        walk(slot, post.starts[slot], differing);
      }
    }
  }

  /** Runs that end before the slot {@code differing} are found among the words as typed. */
  private void walk(int firstSlot, int from, int differing) {
    long state = Terms.START;
    boolean isPastGap = false;
    int limit = post.starts[post.slots];
    for (int to = from + 1, slot = firstSlot, characters = 0; to <= limit; to++) {
      state = Terms.extend(state, post.letters[to - 1]);
      characters += Respelling.charactersBegunBy(post.letters[to - 1]);
      byte cut = post.cuts[to];
      if (characters > Respelling.REACH || !phrases.mayBeginWith(state, to - from)) {
        return;
      } else if (cut == Respelling.NO_CUT) {
        continue;
      }
      long hash = Terms.mix(state);
      int look = phrases.letterRuns.look(hash);
      if ((look & RunFilter.IS_WHOLE) != 0 && to > post.starts[differing]) {
        while (post.starts[slot] < to) {
          slot++;
        }
        addCandidate(Terms.shorten(hash), firstSlot, slot);
      }
      if (cut >= Respelling.CUT_ALWAYS) {
        // Only here is a phrase sure to end a word, and its first word has no mark.
        if (cut == Respelling.CUT_OF_FIELD || (isPastGap && (look & RunFilter.GOES_ON) == 0)) {
          return;
        }
        characters = isPastGap ? 0 : characters;
        isPastGap = true;
      }
    }
  }

  private void addCandidate(int term, int firstSlot, int slotLimit) {
    int known = candidatesByTerm.putIfAbsent(term, candidates.size());
    if (known < 0) {
      candidates.add(term);
      candidates.add(firstSlot);
      candidates.add(slotLimit);
    } else {
      candidates.set(known + 2, Math.max(candidates.getInt(known + 2), slotLimit));
    }
  }

  private void judgeCandidates(Consumer<byte[]> keywords) {
    if (candidates.isEmpty()) {
      return;
    }
    bits.layOut();
    for (int i = 0; i < candidates.size(); i += 3) {
      int firstSlot = candidates.getInt(i + 1);
      int slotLimit = candidates.getInt(i + 2);
      phrases.forEachWithLetters(
          candidates.getInt(i),
          phrase -> {
            if (bits.finds(phrase, firstSlot, slotLimit)) {
              keywords.accept(phrase);
            }
          });
    }
    candidates.clear();
    candidatesByTerm.clear();
    candidatesByTerm.trim(Hash.DEFAULT_INITIAL_SIZE);
  }
}
