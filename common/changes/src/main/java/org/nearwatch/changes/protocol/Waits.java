package org.nearwatch.changes.protocol;

/**
 * What is owed for the results that some pages left out because they were short. It is two numbers
 * however many those are.
 *
 * @param owedAfter the reader may lack their matches that entered after this position
 * @param oldestNewcomer the least position of their subscribes, if each is still waiting for its
 *     first match; otherwise 0
 */
public record Waits(long owedAfter, long oldestNewcomer) {
  public static final Waits NONE = new Waits(Long.MAX_VALUE, Long.MAX_VALUE);

  public Waits and(Waits other) {
    return new Waits(
        Math.min(owedAfter, other.owedAfter), Math.min(oldestNewcomer, other.oldestNewcomer));
  }
}
