package org.nearwatch.delivery.server;

import org.nearwatch.core.cluster.NodeStatus;

/** What a matcher's side of delivery holds and has sent. */
final class ServerTally {
  int requests;
  long refusals;
  long results;
  long holds;
  long dormantReads;
  long bodies;
  long frames;
  long bytes;

  void report(NodeStatus.Builder status) {
    status.figure("watches", requests);
    status.figure("watches_refused_total", refusals);
    status.figure("results_sent_total", results);
    status.figure("results_held_total", holds);
    status.figure("dormant_reads_total", dormantReads);
    status.figure("bodies_sent_total", bodies);
    status.figure("delivery_frames_total", frames);
    status.figure("delivery_bytes_total", bytes);
  }
}
