package org.nearwatch.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.nearwatch.log.LogPoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and edits Ratis's own files while its server is stopped, and syncs them while it runs. It,
 * {@link SoundRuns} and {@link MembersRecord} alone know their names and layouts, and must be
 * checked when Ratis is upgraded. Every call blocks.
 */
final class RatisFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RatisFiles.class);
  private static final String TERM = "term";
  private static final String VOTED_FOR = "votedFor";
  private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-\\d+)?");

  /**
   * What was found of the log.
   *
   * @param configuration its newest configuration entry
   * @param beforeConfiguration the entry before that one, if the log still has both
   * @param applied the last configuration entry that was applied
   * @param lastWrite the last entry that has writes
   */
  record Log(
      LogPoint end,
      @Nullable LogEntryProto configuration,
      LogPoint beforeConfiguration,
      @Nullable LogEntryProto applied,
      LogPoint lastWrite) {}

  /** Nothing on the disk says reliably who the log's members are. */
  static final class MembersLostException extends IOException {
    MembersLostException(Exception cause) {
      super(cause);
    }
  }

  private final Path root;
  private final Path current;
  private final MembersRecord members;

  RatisFiles(Path root) {
    this.root = root;
    current = root.resolve(RatisSettings.GROUP.getUuid().toString()).resolve("current");
    members = new MembersRecord(current);
  }

  Path root() {
    return root;
  }

  /** The root stays, and so keeps its mode. */
  void deleteAll() throws IOException {
    if (Files.isDirectory(root)) {
      try (Stream<Path> entries = Files.list(root)) {
        for (Path entry : entries.toList()) {
          FileUtils.deleteFully(entry);
        }
      }
      sync(root);
    }
  }

  /** The term on disk. A damaged record counts as an old one, which the gate makes good. */
  long term() {
    String term = readVote().getProperty(TERM, "");
    return term.matches("\\d{1,18}") ? Long.parseLong(term) : 0;
  }

  /** Moves to a term, as a peer that has no vote left in it. */
  void enterTerm(long term, Peer self) throws IOException {
    Properties vote = new Properties();
    vote.setProperty(VOTED_FOR, self.id());
    vote.setProperty(TERM, Long.toString(term));
    Files.createDirectories(current);
    try (OutputStream out = new AtomicFileOutputStream(current.resolve("raft-meta").toFile())) {
      vote.store(out, "");
    }
    sync(current);
    sync(current.resolve(".."));
    sync(root);
    sync(root.resolve(".."));
  }

  void syncNames() throws IOException {
    sync(current);
  }

  /**
   * Syncs the name of a segment that Ratis has begun, and the name and length of the one before,
   * which it has just closed or truncated. Returns the new one.
   */
  Path syncNewSegment() throws IOException {
    List<LogSegmentPath> all = segments();
    if (all.isEmpty() || !isOpen(all.getLast())) {
      throw new NoSuchFileException(current.toString(), null, "the open segment is gone");
    }
    if (all.size() > 1) {
      sync(all.get(all.size() - 2).getPath());
    }
    sync(current);
    return all.getLast().getPath();
  }

  /** Checks that the record of the members has this entry or a later one, and makes it last. */
  void syncMembers(long index) throws IOException {
    LogEntryProto recorded = members.readPlain();
    if (recorded == null || recorded.getIndex() < index) {
      throw new IOException("the log's members could not be recorded in " + current);
    }
    members.seal(recorded);
    sync(current);
  }

  /** Makes the record of the members what {@link #mend} found it should be. */
  void renewMembers(LogEntryProto applied) throws IOException {
    if (!members.plainSays(applied)) {
      LOG.warn("the record of the log's members is damaged or unconfirmed, and is written again");
    }
    members.renew(applied);
    sync(current);
  }

  private @Nullable LogEntryProto readMembers(boolean unreadableIsDamaged) throws IOException {
    LogEntryProto sealed = members.readSealed();
    try {
      return sealed != null ? sealed : members.readPlain();
    } catch (InvalidProtocolBufferException e) {
      throw new MembersLostException(e);
    } catch (IOException e) {
      throw unreadableIsDamaged ? new MembersLostException(e) : e;
    }
  }

  /**
   * Writes the newest segment again, as a new file. After a failed sync, the system may go on
   * showing bytes that never reached the disk, and report every later sync of that file as done. A
   * failed sync ends the run, so no other segment can be in that state. This is done at every
   * start, since a disk that is failing cannot be trusted to keep a note of it.
   */
  void renewNewestSegment() throws IOException {
    List<LogSegmentPath> all = segments();
    if (all.isEmpty()) {
      return;
    }
    Path newest = all.getLast().getPath();
    // Through memory, since a copy by the file system might share the old file's blocks.
    writeAnew(newest, Files.readAllBytes(newest));
  }

  private void writeAnew(Path file, byte[] data) throws IOException {
    Path draft = current.resolve("renewed.tmp");
    try {
      Files.write(draft, data);
      sync(draft);
      Files.move(draft, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    sync(current);
  }

  private Properties readVote() {
    Properties vote = new Properties();
    if (Files.exists(current.resolve("raft-meta"))) {
      try (InputStream in = Files.newInputStream(current.resolve("raft-meta"))) {
        vote.load(in);
      } catch (IOException | IllegalArgumentException e) {
        vote.clear();
      }
    }
    return vote;
  }

  /** What is sound of the log from about {@code released} on. A read that fails is thrown. */
  List<SoundRuns.Run> soundRuns(LogPoint released) throws IOException {
    finishPurge(released);
    return SoundRuns.of(segments().stream().map(LogSegmentPath::getPath).toList());
  }

  /** Gives a run a file of its own. Once all before it is released, the log begins with it. */
  void beginWith(SoundRuns.Run run) throws IOException {
    String name = run.file().getFileName().toString();
    String first = Long.toString(run.entries().getFirst().index());
    writeAnew(current.resolve(name.replaceFirst("\\d+", first)), SoundRuns.fileFrom(run));
  }

  /**
   * Cuts the log back to its longest sound beginning, and drops it if it then does not lead up to
   * {@code released}. What is left is a log that this peer could have had earlier.
   *
   * @param unreadableIsDamaged otherwise a failed read is thrown
   */
  Log mend(LogPoint released, boolean unreadableIsDamaged) throws IOException {
    Scan scan = new Scan(released, readMembers(unreadableIsDamaged));
    finishPurge(released);
    boolean sound = true;
    for (LogSegmentPath segment : segments()) {
      if (sound) {
        sound = scan.read(segment, unreadableIsDamaged);
      } else {
        Files.delete(segment.getPath());
      }
    }
    if (scan.end.index() >= released.index() && !scan.contradictsReleased) {
      return new Log(
          scan.end, scan.configuration, scan.beforeConfiguration, scan.applied, scan.lastWrite);
    }
    for (LogSegmentPath segment : segments()) {
      Files.delete(segment.getPath());
    }
    return new Log(released, scan.applied, LogPoint.NONE, scan.applied, LogPoint.NONE);
  }

  /**
   * Deletes, unread, the segments that only other nodes could have needed. A crash may also bring
   * back any that were purged, and so leave a gap among them.
   */
  private void finishPurge(LogPoint released) throws IOException {
    List<LogSegmentPath> all = segments();
    for (int at = 1; at < all.size() && firstIndex(all.get(at)) <= released.index() + 1; at++) {
      Files.delete(all.get(at - 1).getPath());
    }
  }

  /**
   * Deletes the segments that begin before an index. Ratis forgets a segment before it deletes it,
   * and passes over a failure to. It may be called while Ratis writes.
   */
  void deleteBefore(long index) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(current)) {
      for (Path file : files) {
        Matcher name = SEGMENT.matcher(file.getFileName().toString());
        if (name.matches() && Long.parseLong(name.group(1)) < index) {
          Files.deleteIfExists(file);
        }
      }
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  /**
   * The last entry that is older than so many bytes of closed segments, or than that moment; or -1.
   * It may be called while Ratis writes.
   */
  long lastBeyond(long bytes, Instant since) throws IOException {
    List<LogSegmentPath> all = segments(path -> !isOpen(path));
    long newer = 0;
    for (int at = all.size() - 1; at > 0; at--) {
      newer += Files.size(all.get(at).getPath());
      if (newer >= bytes
          || Files.getLastModifiedTime(all.get(at - 1).getPath()).toInstant().isBefore(since)) {
        return firstIndex(all.get(at)) - 1;
      }
    }
    return RaftLog.INVALID_LOG_INDEX;
  }

  /**
   * One segment's worth of what a log that ends at {@code end} lacks of this one. It begins where
   * this log leaves that one's last term, or is empty if it has no entry of that term. Not while
   * Ratis runs.
   */
  List<LogEntryProto> entriesAfter(LogPoint end, LogPoint released) throws IOException {
    LogPoint shared = end.isBefore(released) ? LogPoint.NONE : released;
    for (LogSegmentPath segment : segments()) {
      List<LogEntryProto> later = new ArrayList<>();
      for (LogEntryProto entry : readSound(segment)) {
        if (end.isBefore(pointOf(entry))) {
          later.add(entry);
        } else {
          shared = pointOf(entry);
        }
      }
      if (!later.isEmpty()) {
        boolean joins =
            shared.term() == end.term() && later.getFirst().getIndex() == shared.index() + 1;
        return joins ? later : List.of();
      }
    }
    return List.of();
  }

  /** The stored data of all sound entries after an index. It changes no file. */
  List<byte[]> dataAfter(long index) throws IOException {
    List<byte[]> data = new ArrayList<>();
    for (LogSegmentPath segment : segments(path -> path.toFile().length() > 0)) {
      for (LogEntryProto entry : SoundRuns.allEntries(segment.getPath())) {
        if (entry.getIndex() > index && entry.hasStateMachineLogEntry()) {
          data.add(entry.getStateMachineLogEntry().getLogData().toByteArray());
        }
      }
    }
    return data;
  }

  /** Drops the entries after this one, the newest first. */
  void cutAfter(long index) throws IOException {
    for (LogSegmentPath segment : segments().reversed()) {
      Path path = segment.getPath();
      if (firstIndex(segment) > index) {
        Files.delete(path);
        sync(current);
        continue;
      }
      long kept =
          readSound(segment).stream()
              .filter(entry -> entry.getIndex() <= index)
              .mapToLong(RatisFiles::storedBytes)
              .sum();
      try (FileChannel file = FileChannel.open(path, WRITE)) {
        file.truncate(SegmentedRaftLogFormat.getHeaderLength() + kept);
        file.force(true);
      }
      Files.move(path, closedName(firstIndex(segment), index), ATOMIC_MOVE);
      sync(current);
      return;
    }
  }

  private static List<LogEntryProto> readSound(LogSegmentPath segment) throws IOException {
    return SoundRuns.firstEntries(segment.getPath(), firstIndex(segment));
  }

  private static LogPoint pointOf(LogEntryProto entry) {
    return new LogPoint(entry.getTerm(), entry.getIndex());
  }

  private static boolean hasWrites(LogEntryProto entry) {
    return entry.hasStateMachineLogEntry()
        && Packing.hasWrites(entry.getStateMachineLogEntry().getLogData().toByteArray());
  }

  private static int storedBytes(LogEntryProto entry) {
    int size = entry.getSerializedSize();
    return CodedOutputStream.computeUInt32SizeNoTag(size) + size + Integer.BYTES;
  }

  /** Adds entries at the end of the log, all or none, as a segment of their own. */
  void append(List<LogEntryProto> entries) throws IOException {
    long last = entries.getFirst().getIndex() - 1;
    for (LogSegmentPath segment : segments()) {
      if (isOpen(segment)) {
        Files.move(segment.getPath(), closedName(firstIndex(segment), last), ATOMIC_MOVE);
      }
    }
    Path draft = Files.createDirectories(current).resolve("forced.tmp");
    Files.deleteIfExists(draft);
    int room = entries.stream().mapToInt(RatisFiles::storedBytes).reduce(1 << 16, Math::max);
    try (var out =
        new SegmentedRaftLogOutputStream(
            draft.toFile(), false, Long.MAX_VALUE, 1, ByteBuffer.allocateDirect(room))) {
      for (LogEntryProto entry : entries) {
        out.write(entry);
      }
    }
    Files.move(draft, closedName(last + 1, entries.getLast().getIndex()), ATOMIC_MOVE);
    sync(current);
  }

  /**
   * Not while another thread may write: Ratis deletes an open segment that it is asked about and
   * finds empty, as one is that has just been begun. See journal/log-vanished-segment.md.
   */
  private List<LogSegmentPath> segments() throws IOException {
    return segments(_ -> true);
  }

  private List<LogSegmentPath> segments(Predicate<Path> wanted) throws IOException {
    if (!Files.isDirectory(current)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(current)) {
      return files
          .filter(wanted)
          .map(LogSegmentPath::matchLogSegment)
          .filter(Objects::nonNull)
          .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
          .toList();
    }
  }

  private Path closedName(long first, long last) {
    return current.resolve("log_" + first + "-" + last);
  }

  private static String nameOf(LogSegmentPath segment) {
    return segment.getPath().getFileName().toString();
  }

  private static boolean isOpen(LogSegmentPath segment) {
    return isOpen(segment.getPath());
  }

  private static boolean isOpen(Path segment) {
    return segment.getFileName().toString().startsWith("log_inprogress_");
  }

  private static long firstIndex(LogSegmentPath segment) {
    return Long.parseLong(nameOf(segment).replaceFirst("^\\D+(\\d+).*", "$1"));
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  private final class Scan {
    private final LogPoint released;
    private LogPoint end = LogPoint.NONE;
    private LogPoint beforeConfiguration = LogPoint.NONE;
    private LogPoint lastWrite = LogPoint.NONE;
    private @Nullable LogEntryProto configuration;
    private @Nullable LogEntryProto applied;
    private boolean contradictsReleased;

    Scan(LogPoint released, @Nullable LogEntryProto applied) {
      this.released = released;
      this.applied = applied;
      configuration = applied;
    }

    /** Keeps what is sound of a segment, and says whether the log may go on after it. */
    boolean read(LogSegmentPath segment, boolean unreadableIsDamaged) throws IOException {
      Path path = segment.getPath();
      long first = firstIndex(segment);
      boolean follows = end.index() < 0 ? first <= released.index() + 1 : first == end.index() + 1;
      List<LogEntryProto> entries = List.of();
      try {
        entries = follows ? readSound(segment) : entries;
      } catch (IOException e) {
        if (!unreadableIsDamaged) {
          throw e;
        }
      }
      // A file that cannot be opened is a fault of the machine, and must not pass for damage.
      try (FileChannel file = FileChannel.open(path, WRITE)) {

        file.truncate(SegmentedRaftLogFormat.getHeaderLength() + take(entries));
        file.force(true);
      }
      boolean whole = !entries.isEmpty() && path.equals(closedName(first, end.index()));
      if (!whole && !isOpen(segment)) {
        LOG.warn("{} is damaged, so the log is cut back to entry {}", path, end.index());
      }
      if (entries.isEmpty()) {
        Files.delete(path);
      } else if (!whole && !isOpen(segment)) {
        Files.move(path, closedName(first, end.index()), ATOMIC_MOVE);
      }
      return whole;
    }

    /** Notes entries, and returns the bytes that they take in a file. */
    private long take(List<LogEntryProto> entries) {
      long bytes = 0;
      for (LogEntryProto entry : entries) {
        LogPoint before = end;
        end = pointOf(entry);
        contradictsReleased |= end.index() == released.index() && !end.equals(released);
        if (entry.hasConfigurationEntry()) {
          // A folder from an earlier release has the record without a checksum only.
          boolean recorded = applied != null && pointOf(applied).equals(end);
          applied = recorded ? entry : applied;
          if (recorded || configuration == null || entry.getIndex() > configuration.getIndex()) {
            configuration = entry;
            beforeConfiguration = before;
          }
        }
        bytes += storedBytes(entry);
      }
      lastWrite =
          entries.reversed().stream()
              .filter(RatisFiles::hasWrites)
              .map(RatisFiles::pointOf)
              .findFirst()
              .orElse(lastWrite);
      return bytes;
    }
  }
}
