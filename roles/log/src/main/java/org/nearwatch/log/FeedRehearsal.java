package org.nearwatch.log;

import java.io.IOException;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireWriter;

/**
 * Works out what a disk's feed would come to, if the entries that follow its checkpoint were
 * committed. Only that tells a new write from a retry, or from one that is turned away.
 */
public final class FeedRehearsal {
  /** What the consensus has on the same disk. */
  public interface Entries {
    /** Some of those that follow this one, with none left out; none at the end. Blocks. */
    SortedMap<LogPoint, byte[]> after(LogPoint point) throws IOException;

    /** Hears what the feed has come to after each. */
    default void onApplied(FeedSpan feed) {}
  }

  private FeedRehearsal() {}

  /** Blocks. The disk's ledger must be closed, since the heap has no room for two. */
  static FeedSpan run(Disk disk, Settings settings, long salt, Entries entries) throws IOException {
    FeedState state = new FeedState(Rules.unnamed(settings), salt);
    if (disk.list().contains(LogCheckpoint.FILE)) {
      LogCheckpoint own = LogCheckpoint.readOwn(disk);
      Ledger ledger = Ledger.open(disk, settings, salt, own, own.files());
      state = ledger.state();
      ledger.close();
    }
    try {
      for (var some = entries.after(state.applied());
          !some.isEmpty();
          some = entries.after(state.applied())) {
        for (var entry : some.entrySet()) {
          var _ = state.apply(entry.getKey(), entry.getValue(), new Unheard());
          entries.onApplied(state.span());
        }
      }
    } catch (MalformedException | Format.UnknownVersionException e) {
      throw new IOException("an entry cannot be applied: " + e.getMessage(), e);
    }
    return state.span();
  }

  private static final class Unheard implements FeedState.Effects {
    @Override
    public @Nullable WireWriter verdicts(long entryId, int request) {
      return null;
    }

    @Override
    public void tick(Tick tick, WireWriter keyRows, Plan plan) {}
  }
}
