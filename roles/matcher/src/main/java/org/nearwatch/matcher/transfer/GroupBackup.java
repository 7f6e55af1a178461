package org.nearwatch.matcher.transfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.replica.Download;

/**
 * One group's part of a backup: a checkpoint and its bodies, in a matcher's own formats. The files
 * of any groups, put into one folder, make a matcher's disk.
 *
 * @param position the checkpoint's
 * @param lacksBodies it names some that no node has
 */
public record GroupBackup(long position, List<String> files, boolean lacksBodies) {
  /**
   * Tries once to take a snapshot, at or past {@code leastPosition}, from a matcher.
   *
   * @param serial differs for each try on this disk, and keeps the names of their files apart
   * @param isNowhere whether a body is known to be on no node
   * @param done gets null if the matcher gave none, or one that lacks any other body. The caller
   *     deletes all files that it was not told of. If this disk fails, the loop stops.
   */
  public static void take(
      Env env,
      List<Address> logs,
      int serial,
      Address source,
      int group,
      long leastPosition,
      LongPredicate isNowhere,
      Consumer<@Nullable GroupBackup> done) {
    Corner corner = new Corner(env.disk(), serial);
    Env own = env.with(corner);
    Consumer<Download.Outcome> ended =
        outcome -> {
          if (outcome == Download.Failure.OWN_DISK) {
            throw new UncheckedIOException(new IOException("the backup's disk takes no more"));
          }
          corner.closeFiles();
          done.accept(
              outcome instanceof SnapshotImport.Fetched fetched
                      && Arrays.stream(fetched.lacking().toArray()).allMatch(isNowhere)
                  ? new GroupBackup(
                      fetched.checkpoint().position(),
                      corner.realNames(),
                      fetched.lacking().size() > 0)
                  : null);
        };
    SnapshotImport.Request request = new SnapshotImport.Request(group, leastPosition, 0, logs);
    Storage.open(own, storage -> new SnapshotImport(own, storage, source, request, ended));
  }

  /**
   * A disk that begins empty, and whose files have the serial in the high half of their numbers.
   */
  private static final class Corner implements Disk {
    private final Disk disk;
    private final String highHalf;
    private final Set<String> names = new ConcurrentSkipListSet<>();
    private final Set<DiskFile> opened = ConcurrentHashMap.newKeySet();

    Corner(Disk disk, int serial) {
      this.disk = disk;
      highHalf = "-%08x".formatted(serial);
    }

    List<String> realNames() {
      return names.stream().map(this::real).toList();
    }

    void closeFiles() {
      try {
        for (DiskFile file : opened) {
          file.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private String real(String name) {
      if (!name.contains("-00000000")) {
        throw new IllegalStateException(
            name + " has no number, so groups could not share a folder");
      }
      return name.replaceFirst("-00000000", highHalf);
    }

    @Override
    public List<String> list() {
      return new ArrayList<>(names);
    }

    @Override
    public DiskFile open(String name) throws IOException {
      DiskFile file = disk.open(real(name));
      names.add(name);
      opened.add(file);
      return file;
    }

    @Override
    public void rename(String from, String to) throws IOException {
      disk.rename(real(from), real(to));
      names.remove(from);
      names.add(to);
    }

    @Override
    public void link(String existing, String added) throws IOException {
      disk.link(real(existing), real(added));
      names.add(added);
    }

    @Override
    public void delete(String name) throws IOException {
      disk.delete(real(name));
      names.remove(name);
    }

    @Override
    public void syncNames() throws IOException {
      disk.syncNames();
    }

    @Override
    public long freeBytes() throws IOException {
      return disk.freeBytes();
    }
  }
}
