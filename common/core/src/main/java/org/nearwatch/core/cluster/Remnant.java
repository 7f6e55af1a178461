package org.nearwatch.core.cluster;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A checkpoint that has some of a lost group's subscriptions, but cannot become the group: that of
 * one parent of its merge, or one that has seen writes which the log has lost. Those may have split
 * or merged the group.
 *
 * @param group the lost group, or {@link #UNREAD}
 * @param source the group that the checkpoint is of
 * @param position the checkpoint's
 */
public record Remnant(int group, int source, long position) {
  /** Its matcher has yet to find out of which groups it has subscriptions. */
  public static final int UNREAD = 0;

  public void write(WireWriter out) {
    out.varint(group).varint(source).varint(position);
  }

  public static Remnant read(WireReader in) {
    return new Remnant(in.varint(), in.varint(), in.varlong());
  }
}
