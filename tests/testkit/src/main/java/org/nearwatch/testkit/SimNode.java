package org.nearwatch.testkit;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.FormatLevel;

/** A place for a process: its address and its disk, which outlive each run of it. */
public final class SimNode {
  private final SimWorld world;
  private final Address address;
  private SimDisk disk = new SimDisk();
  private @Nullable SimProcess process;
  private long clockOffsetMillis;
  private long greatestLeadMillis;
  private int newestLevel = FormatLevel.ofThisRelease().newest();
  private @Nullable Consumer<String> stopped;

  SimNode(SimWorld world, Address address) {
    this.world = world;
    this.address = address;
  }

  public Address address() {
    return address;
  }

  public SimDisk disk() {
    return disk;
  }

  /** Puts in another disk, such as an empty one or an old copy, while the node is down. */
  public void replaceDisk(SimDisk replacement) {
    requireDown();
    disk = replacement;
  }

  /**
   * Has later processes play a release that knows so many format levels. One that meets a later
   * format ends, and {@code whenStopped} hears why. Without this call, that fails the test.
   */
  public void install(int levels, Consumer<String> whenStopped) {
    newestLevel = levels;
    stopped = whenStopped;
  }

  void refuse(Format.UnknownVersionException refusal) {
    if (stopped == null) {
      throw refusal;
    }
    stopped.accept(String.valueOf(refusal.getMessage()));
    kill();
  }

  /** Starts a new process. Build the node's logic on the result. */
  public Env boot() {
    requireDown();
    process = new SimProcess(world, this);
    return new Env(process, process, disk, new FormatLevel(newestLevel));
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Ends the process. Its links close, and the disk keeps all that was written. */
  public void kill() {
    end(true);
  }

  /** Ends the process. Its links fall silent, and the disk loses some of what was not synced. */
  public void cutPower() {
    end(false);
    disk.losePower(world.random());
  }

  /** Freezes or wakes the process, if there is one. */
  public void setPaused(boolean paused) {
    if (process != null) {
      process.setPaused(paused);
      world.network().retryAll();
    }
  }

  /** Freezes the running process meanwhile, like a machine whose steady clock stops with it. */
  public void suspendDuring(Runnable meanwhile) {
    SimProcess running = Objects.requireNonNull(process);
    running.suspend();
    meanwhile.run();
    running.resume();
    world.network().retryAll();
  }

  public void jumpWallClock(long byMillis) {
    clockOffsetMillis += byMillis;
    greatestLeadMillis = Math.max(greatestLeadMillis, clockOffsetMillis);
  }

  public void setWallClockRight() {
    clockOffsetMillis = 0;
  }

  /** The most that its clock has ever been ahead. */
  public long greatestLeadMillis() {
    return greatestLeadMillis;
  }

  /** How far its clock is ahead. */
  public long clockOffsetMillis() {
    return clockOffsetMillis;
  }

  @Nullable SimProcess process() {
    return process;
  }

  private void end(boolean closesLinks) {
    if (process != null) {
      process.end();
      world.network().ended(process, closesLinks);
      process = null;
    }
  }

  private void requireDown() {
    if (process != null) {
      throw new IllegalStateException(address + " is running");
    }
  }
}
