package org.nearwatch.replica;

import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.nearwatch.core.cluster.FileAge;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;

/**
 * The disk under {@link KeptFolders}. All its state is in the names of files, which need no space
 * and change in one step. Each change of state is done again from its start after a crash.
 *
 * <pre>
 *   history-H      empty; the node's files are of the greatest such history, or else of 0
 *   kept-H-NAME    a second name of a file that the node had when it left that history
 *   back-to-H      empty; the files that were kept of that history are being put back
 * </pre>
 */
final class HistoryDisk implements Disk {
  private static final Pattern HISTORY = Pattern.compile("history-(\\d{1,18})");
  private static final Pattern KEPT = Pattern.compile("kept-(\\d{1,18})-(?!age-).*");
  private static final Pattern BACK = Pattern.compile("back-to-(\\d{1,18})");

  private final Disk disk;
  private final Predicate<String> isState;
  private volatile long history;

  /** These two are written by the loop alone, which must not wait for the lock. */
  private volatile long knownSince;

  private volatile long leaptTo;

  /** Blocks. */
  HistoryDisk(Disk disk, Predicate<String> isState) throws IOException {
    this.disk = disk;
    this.isState = isState.or(HISTORY.asMatchPredicate());
    finishGoingBack();
  }

  long history() {
    return history;
  }

  /** Blocks. */
  NavigableSet<Long> kept() throws IOException {
    return numbers(KEPT);
  }

  /** From now on, no file of the state is replaced or deleted until all have been kept. */
  void leapt(long since, long to) {
    knownSince = Math.max(knownSince, since);
    leaptTo = Math.max(leaptTo, to);
  }

  boolean isKeepingDue() {
    return leaptTo > history;
  }

  /** Blocks. */
  synchronized void keepIfDue() throws IOException {
    long to = leaptTo;
    if (to > history) {
      long left = Math.max(history, knownSince);
      if (left < to && !stateUnder("").isEmpty()) {
        keep(left);
      }
      create("history-" + to);
      history = to;
    }
  }

  /** Blocks. Adds files, in this order, to those kept of the history that had a position. */
  synchronized void keepAlso(long position, List<String> names) throws IOException {
    keepIfDue();
    Long left = kept().floor(position);
    if (left != null) {
      for (String name : names) {
        disk.delete(prefix(left) + name);
        disk.link(name, prefix(left) + name);
      }
      disk.syncNames();
    }
  }

  /** Blocks. Keeps the present files too, and puts those of an earlier history in their place. */
  void goBackTo(long earlier) throws IOException {
    keep(history);
    create("back-to-" + earlier);
    finishGoingBack();
  }

  /** Blocks. Makes each kept folder so much older, and gives the age of the oldest. */
  synchronized long age(long millis) throws IOException {
    long oldest = 0;
    for (long each : kept()) {
      oldest = Math.max(oldest, FileAge.add(disk, prefix(each), millis));
    }
    return oldest;
  }

  private void keep(long left) throws IOException {
    FileAge.forget(disk, prefix(left));
    create("history-" + left);
    mirror("", prefix(left));
  }

  private void finishGoingBack() throws IOException {
    for (long earlier : numbers(BACK)) {
      // The last process may have ended before it synced the name that is relied on here.
      disk.syncNames();
      mirror(prefix(earlier), "");
      disk.delete("back-to-" + earlier);
      disk.syncNames();
    }
    NavigableSet<Long> entered = numbers(HISTORY);
    history = entered.isEmpty() ? 0 : entered.last();
  }

  /** Makes the state under one prefix that under another. */
  private void mirror(String from, String to) throws IOException {
    for (String name : stateUnder(to)) {
      disk.delete(to + name);
    }
    for (String name : stateUnder(from)) {
      disk.link(from + name, to + name);
    }
    disk.syncNames();
  }

  private List<String> stateUnder(String prefix) throws IOException {
    return disk.list().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .filter(isState)
        .toList();
  }

  private static String prefix(long history) {
    return "kept-" + history + "-";
  }

  private void create(String name) throws IOException {
    disk.open(name).close();
    disk.syncNames();
  }

  private NavigableSet<Long> numbers(Pattern kind) throws IOException {
    return disk.list().stream()
        .map(kind::matcher)
        .filter(Matcher::matches)
        .map(match -> Long.parseLong(match.group(1)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public synchronized void rename(String from, String to) throws IOException {
    beforeLosing(to);
    disk.rename(from, to);
  }

  @Override
  public synchronized void delete(String name) throws IOException {
    beforeLosing(name);
    disk.delete(name);
  }

  private void beforeLosing(String name) throws IOException {
    if (isState.test(name)) {
      keepIfDue();
    }
  }

  @Override
  public List<String> list() throws IOException {
    return disk.list();
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return disk.open(name);
  }

  @Override
  public void link(String existing, String added) throws IOException {
    disk.link(existing, added);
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
