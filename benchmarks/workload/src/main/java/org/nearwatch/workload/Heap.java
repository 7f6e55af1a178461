package org.nearwatch.workload;

/**
 * Posts that leave together, in waves. A wave's posts arrive in the first half of its time, and all
 * leave at its end. Each withdrawal has its post's number.
 *
 * @param first the number of the first wave's first post
 * @param posts how many a wave has
 * @param beginsAt when the first wave begins
 */
public record Heap(
    long first, int posts, double beginsAt, double waveSeconds, int waves, boolean expires) {
  /** So many numbers are kept for each heap. */
  static final long NUMBERS = 100 * Schedule.FIRST_LOAD_POST;

  /** Tells whether a post is one of its own. */
  public boolean has(long number) {
    return number >= first && number < first + NUMBERS;
  }

  /** Counts the posts due before a time. */
  public long arrivalsBefore(double seconds) {
    double begun = Math.clamp((seconds - beginsAt) / waveSeconds, 0, waves);
    return Schedule.count(posts * (Math.floor(begun) + Math.min(1, 2 * (begun % 1))));
  }

  /** Counts the posts that leave before a time. */
  public long departuresBefore(double seconds) {
    return posts * Math.min(waves, Schedule.count((seconds - beginsAt) / waveSeconds - 1));
  }

  double leavesAt(long number) {
    long wave = (number - first) / posts;
    return beginsAt + (wave + 1) * waveSeconds;
  }
}
