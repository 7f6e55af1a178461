package org.nearwatch.matcher.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.WholeTick;
import org.nearwatch.engine.Engine;
import org.nearwatch.storage.Stored;

/** Reads one group's files in a backup, with no matcher. All methods block. */
public final class SavedGroup {
  /** The backup's feed. */
  public interface Feed {
    void read(long after, Consumer<Tick> sink) throws IOException;
  }

  private final Disk disk;
  private final GroupCheckpoint checkpoint;

  /** A backup writes them in the order of their positions. */
  private final List<String> bodyFiles;

  private SavedGroup(Disk disk, List<String> files) throws IOException {
    this.disk = disk;
    checkpoint = CheckpointFile.readHead(disk, files.getLast());
    bodyFiles = files.subList(0, files.size() - 1);
  }

  /** The groups among a backup's files. Those of one share the high half of their numbers. */
  public static List<SavedGroup> all(Disk disk, SortedSet<String> files) throws IOException {
    SortedMap<String, List<String>> bySerial = new TreeMap<>();
    for (String file : files) {
      if (file.startsWith("bodies-") || file.startsWith("checkpoint-")) {
        String serial = file.substring(file.indexOf('-'), file.length() - 8);
        bySerial.computeIfAbsent(serial, _ -> new ArrayList<>()).add(file);
      }
    }
    List<SavedGroup> groups = new ArrayList<>();
    for (List<String> own : bySerial.values()) {
      groups.add(new SavedGroup(disk, own));
    }
    return groups;
  }

  /** That of its checkpoint. Later records are in the feed alone. */
  public long position() {
    return checkpoint.position();
  }

  /** Its subscriptions and their results at the end of the feed. */
  public Engine atEndOf(Feed feed) throws IOException {
    Engine engine = Engine.read(CheckpointFile.readState(disk, checkpoint.file()));
    Phrases phrases = new Phrases();
    engine.forEachKeyword(phrases::add);
    RecordBatch batch = new RecordBatch(new Phrases());
    feed.read(
        position(),
        tick -> {
          if (!tick.isPlan()) {
            apply(tick, engine, phrases, batch);
          }
        });
    return engine;
  }

  private void apply(Tick tick, Engine engine, Phrases phrases, RecordBatch batch) {
    tick.forEach(
        (_, data, at, _) -> {
          if (Records.bringsKeywords(data, at) && concerns(data, at)) {
            phrases.addKeywordsOf(data, at);
          }
        });
    for (var slices = WholeTick.of(tick, phrases).slices(batch, () -> phrases); slices.next(); ) {
      int[] picks =
          IntStream.range(0, batch.size())
              .filter(i -> concerns(batch.array(i), batch.offset(i)))
              .toArray();
      engine.apply(batch, picks, picks.length);
    }
  }

  /** A feed with no store has only posts, notes, and records that name their group. */
  private boolean concerns(byte[] data, int at) {
    return RecordKind.POST.isAt(data, at)
        || (Records.hasGroup(data, at) && Records.group(data, at) == checkpoint.group());
  }

  /** Begins to read the bodies at those of these positions that the checkpoint names. */
  public Bodies bodies(PositionList positions) {
    return new Bodies(positions.cursor());
  }

  /** Gives bodies in the order of their positions, with one file open at a time. */
  public final class Bodies {
    private final PositionList.Cursor wanted;
    private final Iterator<String> files = bodyFiles.iterator();
    private @Nullable BodySegment open;

    private Bodies(PositionList.Cursor wanted) {
      this.wanted = wanted;
    }

    /** Null after the last. A post's body may lack words. One that the backup lacks is empty. */
    public @Nullable Stored next() throws IOException {
      long at = wanted.take();
      while (open == null || open.lastPosition() < at) {
        if (open != null) {
          open.close();
          open = null;
        }
        if (at > position()) {
          return null;
        } else if (!files.hasNext()) {
          return lacking(at);
        }
        open = BodySegment.open(disk, files.next());
      }
      byte[] record = open.read(at);
      if (record == null) {
        return lacking(at);
      }
      return new Stored(at, record);
    }

    private static Stored lacking(long at) {
      return new Stored(at, new byte[0]);
    }
  }
}
