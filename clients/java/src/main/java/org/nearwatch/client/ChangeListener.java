package org.nearwatch.client;

/**
 * Hears the changes of all subscriptions, on one thread. By a progress, every match that is in a
 * result as of its position has come.
 */
public interface ChangeListener extends ResumeListener {
  /** After an interruption, the changes since the last resumable position may come again. */
  void onChange(Change change);
}
