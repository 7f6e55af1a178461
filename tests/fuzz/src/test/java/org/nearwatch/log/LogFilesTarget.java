package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.plan.Admission;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.fuzz.Parts;
import org.nearwatch.fuzz.Target;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimWorld;

/**
 * A log node's checkpoint, with its state, and its two kinds of segment. They are tried as its own
 * disk and as a copy from another node, with their checksums made good. The parts are the list of
 * files, the state without the admission counters (115 KB of plain numbers), keys and ticks.
 */
public final class LogFilesTarget implements Target {
  private static final Settings SETTINGS =
      Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, 1000);
  private static final List<String> SEGMENTS =
      List.of(LogCheckpoint.KEYS + "0".repeat(16), LogCheckpoint.TICKS + "0".repeat(16));
  private static final Address SOURCE = new Address("source", 1);

  private final WireWriter counters = new WireWriter();

  public LogFilesTarget() {
    new Admission().write(counters);
  }

  @Override
  public List<byte[]> seeds() throws IOException {
    Disk disk = new SimDisk();
    Ledger ledger = Ledger.create(disk, SETTINGS, 0);
    apply(ledger, entry(1, Samples.firstPlan().toRecord()));
    apply(ledger, Entry.leap(0, Rules.proposed(Settings.DEFAULTS), 0));
    write(ledger, 2);
    LogCheckpoint checkpoint = ledger.describe();
    WireWriter files = new WireWriter();
    files.list(checkpoint.files(), (file, out) -> out.string(file.name()).varint(file.length()));
    byte[] state = Arrays.copyOf(checkpoint.state(), checkpoint.state().length - counters.size());
    return List.of(
        Parts.join(
            List.of(
                files.toBytes(),
                state,
                disk.readAll(SEGMENTS.get(0)),
                disk.readAll(SEGMENTS.get(1)))));
  }

  @Override
  public void run(byte[] input) throws IOException {
    List<byte[]> parts = Parts.split(input, 4);
    byte[] checkpoint = checkpoint(parts.get(0), parts.get(1));
    List<byte[]> segments = List.of(resealed(parts.get(2)), resealed(parts.get(3)));
    SimWorld world = new SimWorld(1);
    Env env = world.node(new Address("log", 1)).boot();
    if (input.length % 2 == 0) {
      env.disk().writeAtomically(LogCheckpoint.FILE, checkpoint, checkpoint.length);
      for (int i = 0; i < SEGMENTS.size(); i++) {
        env.disk().writeAtomically(SEGMENTS.get(i), segments.get(i), segments.get(i).length);
      }
    }
    world
        .node(SOURCE)
        .boot()
        .network()
        .serve(FetchServer.SERVICE, _ -> (link, in) -> answer(link, in, checkpoint, segments));
    Keeper keeper = new Keeper(env, SETTINGS, List.of(SOURCE), new Owner());
    keeper.reach(0, _ -> {});
    try {
      world.runFor(150);
    } catch (Format.UnknownVersionException refusedByName) {
      return;
    } catch (MalformedException e) {
      // The simulated link lets through what a real one would close on.
      if (Arrays.stream(e.getStackTrace()).anyMatch(at -> at.getMethodName().equals("onMessage"))) {
        return;
      }
      throw e;
    }
    Ledger ledger = keeper.ledger();
    if (ledger != null) {
      write(ledger, 7);
      Escrow escrow = new Escrow(env, List.of(), keeper, new Alone(), _ -> {});
      escrow.hold(0, () -> {});
      StoredTicks stored = new StoredTicks(env.loop(), keeper, escrow);
      stored.read(stored.oldestPosition(), 1 << 10, _ -> {});
      world.runFor(1100);
    }
  }

  private byte[] checkpoint(byte[] files, byte[] state) {
    WireWriter out = new Format("feed-checkpoint", 2).write(new WireWriter());
    out.raw(files, 0, files.length).varint((long) state.length + counters.size());
    out.raw(state, 0, state.length).raw(counters.array(), 0, counters.size());
    return out.i32(Bytes.checksum(out.array(), 0, out.size())).toBytes();
  }

  private static byte[] resealed(byte[] file) {
    for (int at = 0; file.length - at >= 24; ) {
      int length = Bytes.getInt(file, at + 4);
      if (length < 0 || length > file.length - at - 24) {
        break;
      }
      Bytes.setInt(file, at, Bytes.checksum(file, at + 4, 20 + length));
      at += 24 + length;
    }
    return file;
  }

  private static void answer(Link link, WireReader in, byte[] checkpoint, List<byte[]> segments) {
    if (in.oneOf(FetchServer.Request.values()) == FetchServer.Request.DESCRIBE) {
      link.send(new WireWriter().bytes(checkpoint));
      return;
    }
    byte[] segment = segments.get(in.string().startsWith(LogCheckpoint.KEYS) ? 0 : 1);
    if (segment.length == 0) {
      link.close();
    } else {
      link.send(segment, 0, segment.length);
    }
  }

  private static void write(Ledger ledger, int key) throws IOException {
    apply(ledger, entry(key, Samples.subscribe("key", 7).record()));
    apply(ledger, entry(key + 1L, Samples.postRecord("body")));
  }

  private static byte[] entry(long key, byte[] record) {
    WireWriter out =
        Entry.begin(1, 0, Rules.proposed(SETTINGS), 64).u8(Entry.Item.WRITES.ordinal());
    return out.varint(1).i64(key).i64(0).i64(0).bytes(record).toBytes();
  }

  private static void apply(Ledger ledger, byte[] entry) throws IOException {
    List<WireWriter> answers = new ArrayList<>();
    FeedState.Effects effects =
        new FeedState.Effects() {
          @Override
          public WireWriter verdicts(long entryId, int request) {
            answers.add(new WireWriter());
            return answers.getLast();
          }

          @Override
          public void tick(Tick tick, WireWriter keyRows, Plan plan) {
            ledger.add(tick, keyRows);
          }
        };
    ledger.state().apply(new LogPoint(1, ledger.state().applied().index() + 1), entry, effects);
    ledger.writeOut().call();
  }

  private static final class Owner implements Keeper.Owner {
    @Override
    public long unneededPosition(Ledger ledger) {
      return ledger.state().position();
    }

    @Override
    public long unneededPosition(FeedState copied) {
      return 0;
    }

    @Override
    public double spareBytes() {
      return 0;
    }

    @Override
    public TickAges.Now now() {
      return new TickAges.Now(0, 0, 0);
    }

    @Override
    public long keepBytes(Ledger ledger) {
      return SETTINGS.get(Setting.RETENTION_BYTES);
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public boolean isDisputed() {
      return false;
    }

    @Override
    public boolean isShortOfRoom() {
      return false;
    }

    @Override
    public void opened(Ledger ledger) {}

    @Override
    public void durable(LogPoint point) {}
  }

  private static final class Alone implements Escrow.Jury {
    @Override
    public boolean isAlone() {
      return true;
    }

    @Override
    public int needed() {
      return 1;
    }

    @Override
    public List<NodeSpec> farNodes() {
      return List.of();
    }
  }
}
