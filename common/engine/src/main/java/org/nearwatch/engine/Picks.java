package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;

/**
 * The records of a batch that one engine is to apply. They must be added in the batch's order.
 *
 * <p>A post is matched only through the terms that were picked, so whoever knows that its others
 * can change no result spares the engine their look-ups. Posts are kept apart from the few other
 * records, which are called changes, so that no reader need walk all the posts to find those. A
 * remove counts as a post here.
 */
public final class Picks {
  private final IntArrayList changes = new IntArrayList();

  /** For each picked term, its index in the batch. */
  private int[] terms = {};

  /** For each post: its index in the batch, and where its terms start among the picked ones. */
  private int[] posts = {};

  private int termCount;
  private int postCount;
  private int last = -1;

  /** The first {@code count} indexes of an array, with all their terms. */
  public static Picks of(RecordBatch batch, int[] records, int count) {
    Picks picks = new Picks();
    for (int i = 0; i < count; i++) {
      int record = records[i];
      if (!batch.isPostOrRemove(record)) {
        picks.add(record);
        continue;
      }
      picks.addWhole(batch, record);
    }
    return picks;
  }

  /** Adds every post of a batch with all its terms, and the group's own changes. */
  public void addAll(RecordBatch batch, int group) {
    for (int record = 0; record < batch.size(); record++) {
      if (batch.isPostOrRemove(record)) {
        addWhole(batch, record);
      } else if (Records.hasGroup(batch.array(record), batch.offset(record))
          && Records.group(batch.array(record), batch.offset(record)) == group) {
        add(record);
      }
    }
  }

  private void addWhole(RecordBatch batch, int post) {
    addPost(post);
    for (int term = batch.firstTerm(post); term < batch.firstTerm(post + 1); term++) {
      addTerm(post, term);
    }
  }

  /** Adds a record that is no post. */
  public void add(int record) {
    requireRise(record - 1);
    changes.add(record);
    last = record;
  }

  /** Adds one of a post's terms, by its index in the batch. A post's terms must come together. */
  public void addTerm(int post, int term) {
    addPost(post);
    if (termCount == terms.length) {
      terms = Arrays.copyOf(terms, 2 * termCount + 2);
    }
    terms[termCount++] = term;
  }

  /** Does nothing if it is the last record. That cannot be foreseen, so it takes no branch. */
  private void addPost(int post) {
    requireRise(post);
    if (2 * postCount == posts.length) {
      posts = Arrays.copyOf(posts, 4 * postCount + 2);
    }
    posts[2 * postCount] = post;
    posts[2 * postCount + 1] = termCount;
    postCount += (last - post) >>> 31;
    last = post;
  }

  private void requireRise(int record) {
    if (record < last) {
      throw new IllegalStateException("a pick is out of order after record " + last);
    }
  }

  public void clear() {
    changes.clear();
    termCount = 0;
    postCount = 0;
    last = -1;
  }

  /** The number of records. */
  public int size() {
    return postCount + changes.size();
  }

  /** The index in the batch of the first record, if there is any. */
  int first() {
    return Math.min(postCount == 0 ? last : post(0), changes.isEmpty() ? last : change(0));
  }

  /** And that of the last. */
  int last() {
    return last;
  }

  public int changeCount() {
    return changes.size();
  }

  /** The index in the batch of one of the records that are no posts. */
  public int change(int i) {
    return changes.getInt(i);
  }

  public int postCount() {
    return postCount;
  }

  /** The index in the batch of one of the posts. */
  public int post(int i) {
    return posts[2 * i];
  }

  /** That post's terms are those from this one up to {@code firstTerm(i + 1)}. */
  public int firstTerm(int i) {
    return i == postCount ? termCount : posts[2 * i + 1];
  }

  /** The number of posts' terms. */
  public int termCount() {
    return termCount;
  }

  int[] terms() {
    return terms;
  }

  /** The index in the batch of one of those terms. They are in the order of their posts. */
  public int term(int i) {
    return terms[i];
  }
}
