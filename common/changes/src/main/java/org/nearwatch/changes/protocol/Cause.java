package org.nearwatch.changes.protocol;

/** Why a match has entered a result. */
public enum Cause {
  /** It was posted, and replaced nothing. */
  NEW,
  /** It was posted in place of one with its id. */
  EDITED,
  /** A nearer one left, it was there before the subscription, or only its expiry is new. */
  MOVED_UP
}
