package org.nearwatch.core.io;

import org.nearwatch.core.wire.FormatLevel;

/** All that a node's logic knows of the world. */
public record Env(Loop loop, Network network, Disk disk, FormatLevel level) {
  public Env with(Loop other) {
    return new Env(other, network, disk, level);
  }

  public Env with(Network other) {
    return new Env(loop, other, disk, level);
  }

  public Env with(Disk other) {
    return new Env(loop, network, other, level);
  }
}
