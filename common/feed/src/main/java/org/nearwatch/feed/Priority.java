package org.nearwatch.feed;

/** Whose writes the leader takes first, when it is offered more than it can store. */
public enum Priority {
  /** What writes that were acknowledged have made necessary, such as sweeps and fills. */
  OWED,
  /** What can still be refused, or put off at no harm. */
  NEW
}
