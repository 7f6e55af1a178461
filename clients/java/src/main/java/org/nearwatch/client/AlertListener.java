package org.nearwatch.client;

/**
 * Hears the alerts of all searches, on one thread. By a progress, every alert for the posts up to
 * its position has come.
 */
public interface AlertListener extends ResumeListener {
  /** After an interruption, the alerts since the last resumable position may come again. */
  void onAlerts(PostAlerts event);
}
