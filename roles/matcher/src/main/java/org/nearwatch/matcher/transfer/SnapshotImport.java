package org.nearwatch.matcher.transfer;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.feed.FeedCheck;
import org.nearwatch.matcher.disk.BodyBuffer;
import org.nearwatch.matcher.disk.BodySegment;
import org.nearwatch.matcher.disk.CopySnapshot;
import org.nearwatch.matcher.disk.FeedMark;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.PositionList;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.replica.Download;
import org.nearwatch.replica.Message;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One try to take a group's snapshot from one matcher, and to make it a checkpoint here. */
public final class SnapshotImport extends Download implements FeedCheck.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotImport.class);

  /** While this many files of bodies wait for the disk, the source gets no credit. */
  private static final int MAX_WRITES = 2;

  /** {@code lacking} are bodies that the checkpoint names, and that the source could not give. */
  public record Fetched(Engine engine, GroupCheckpoint checkpoint, PositionList lacking)
      implements Outcome {}

  /** The source may have slept while the log forgot writes, so {@code logs} must vouch for it. */
  public record Request(
      Message kind, int group, long leastPosition, long planPosition, List<Address> logs) {
    Request(int group, long leastPosition, long planPosition, List<Address> logs) {
      this(Message.FETCH, group, leastPosition, planPosition, logs);
    }
  }

  private final Env env;
  private final Loop loop;
  private final Storage storage;
  private final Request request;
  private final WireWriter state = new WireWriter();
  private final LongArrayList positions = new LongArrayList();
  private final LongArrayList lacking = new LongArrayList();
  private final List<BodySegment> files = new ArrayList<>();
  private BodyBuffer bodies = new BodyBuffer();
  private long position = -1;
  private FeedMark.@Nullable Point point;

  /** Until the log has answered. */
  private @Nullable FeedCheck check;

  private long sourcesRun;
  private int stateBytes;
  private int writes;
  private boolean received;
  private boolean trimmed;

  public SnapshotImport(
      Env env, Storage storage, Address source, Request request, Consumer<Outcome> done) {
    super(
        env,
        source,
        "group " + request.group(),
        request.kind().start().varint(request.group()).varint(request.leastPosition()),
        done);
    this.env = env;
    this.loop = env.loop();
    this.storage = storage;
    this.request = request;
  }

  @Override
  protected void discard() {
    if (check != null) {
      check.close();
    }
    storage.bodies().discard(takeFiles());
  }

  @Override
  protected boolean hasRoomForChunk() {
    return writes < MAX_WRITES;
  }

  @Override
  protected void receive(Message kind, WireReader in) {
    boolean begun = position >= 0;
    switch (kind) {
      case BEGIN -> {
        position = in.varlong();
        stateBytes = in.varint();
        require(!begun && position >= request.leastPosition(), "a snapshot is too old");
        point = FeedMark.Point.readIfKnown(in);
        sourcesRun = in.i64();
        if (point != null) {
          check = new FeedCheck(env, request.logs(), point.position(), point.checksum(), this);
        }
      }
      case STATE -> {
        require(begun && in.remaining() <= stateBytes - state.size(), "too much state");
        state.raw(in.array(), in.offset(), in.remaining());
        onChunk();
      }
      case BODIES -> onBodies(in);
      case END -> {
        require(begun && state.size() == stateBytes, "too little state");

        received = true;
        hangUp();
        writeBodies();
        checkOnceWritten();
      }
      default -> throw new MalformedException(kind + " is out of turn");
    }
  }

  @Override
  public void onCompared(boolean same) {
    check = null;
    if (same) {
      checkOnceWritten();
    } else {
      LOG.error("a snapshot of group {} is of another feed than the log's", request.group());
      fail(Failure.UNREACHABLE);
    }
  }

  /** Its route will be refused, unless a router still has what follows. */
  @Override
  public void onGone(long oldestPosition) {
    trimmed = true;
    onCompared(true);
  }

  private void onBodies(WireReader in) {
    while (in.hasMore()) {
      long at = in.varlong();
      long last = positions.isEmpty() ? 0 : positions.topLong();
      require(at > last && at <= position, "a body is out of order");
      int length = in.varint();
      if (length == 0) {
        lacking.add(at);
      } else {
        bodies.put(at, in.array(), in.skip(length), length);
      }
      positions.add(at);
    }
    if (storage.bodies().fillsAFile(bodies)) {
      writeBodies();
    }
    onChunk();
  }

  private void writeBodies() {
    if (!bodies.isEmpty()) {
      writes++;
      storage.bodies().write(bodies, /* replacing= */ false, this::onWritten, this::onDiskFailure);
      bodies = new BodyBuffer();
    }
  }

  private void onWritten(BodySegment file) {
    writes--;
    files.add(file);
    if (isOver()) {
      cancel();
    } else {
      payCredits();
      checkOnceWritten();
    }
  }

  private void checkOnceWritten() {
    if (received && writes == 0 && check == null) {
      storage.provenance().awaitNews(sourcesRun, this::onRunKnown);
    }
  }

  private void onRunKnown() {
    if (trimmed && position > storage.provenance().runs().endOf(sourcesRun)) {
      LOG.warn("the log can no longer vouch for a snapshot of group {}", request.group());
      fail(Failure.UNREACHABLE);
      return;
    }
    if (point != null) {
      storage.stretchEnds().begin(point, sourcesRun);
    }
    loop.offloadChore(this::decode, this::install, this::onUnusable);
  }

  /** Runs off the loop, once nothing more can arrive. */
  private Engine decode() throws IOException {
    try {
      Engine engine = Engine.read(new WireReader(state.array(), 0, state.size()));
      long[] named = PositionList.of(engine.referencedPositions()).toArray();
      require(Arrays.equals(named, positions.toLongArray()), "its bodies are not those it names");
      return engine;
    } catch (MalformedException | Format.UnknownVersionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private void install(Engine engine) {
    if (isOver()) {
      return;
    }
    storage.install(
        new CopySnapshot(
            request.group(),
            position,
            0,
            point,
            state.array(),
            state.size(),
            positions.toLongArray()),
        takeFiles(),
        request.planPosition(),
        checkpoint -> {
          if (isOver()) {
            storage.delete(checkpoint);
          } else {
            succeed(new Fetched(engine, checkpoint, PositionList.of(lacking.toLongArray())));
          }
        },
        () -> fail(Failure.OWN_DISK));
  }

  private List<BodySegment> takeFiles() {
    List<BodySegment> taken = List.copyOf(files);
    files.clear();
    return taken;
  }
}
