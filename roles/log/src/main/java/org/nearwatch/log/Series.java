package org.nearwatch.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;

/**
 * Segments that follow each other, growing at the end and trimmed at the start. A day of ticks is
 * thousands of them, so nothing that is done for each tick or each segment may look at them all.
 */
final class Series {
  private final Disk disk;
  private final String prefix;
  private long segmentBytes;
  private final List<FrameSegment> segments = new ArrayList<>();

  /** So many of the first have all their frames in their files, and get no more. */
  private int written;

  Series(Disk disk, String prefix, long segmentBytes) {
    this.disk = disk;
    this.prefix = prefix;
    this.segmentBytes = segmentBytes;
  }

  boolean owns(String name) {
    return name.startsWith(prefix);
  }

  List<FrameSegment> segments() {
    return segments;
  }

  /** Where the first frame starts, or 0. */
  long start() {
    return segments.isEmpty() ? 0 : segments.getFirst().start();
  }

  /** Where the last frame ends, or 0. */
  long end() {
    return segments.isEmpty() ? 0 : segments.getLast().end();
  }

  long bytes() {
    return segments.stream().mapToLong(FrameSegment::length).sum();
  }

  /** Takes in the next of a checkpoint's files, and says whether all of it is there and sound. */
  boolean load(LogCheckpoint.Listed listed, FrameSegment.Frames frames) throws IOException {
    FrameSegment segment = new FrameSegment(disk, listed.name());
    segments.add(segment);
    segment.load(listed.length(), frames);
    return segment.length() == listed.length();
  }

  /** Takes in the next file unread, if it has the listed length, and says whether it did. */
  boolean assume(LogCheckpoint.Listed listed, long end) throws IOException {
    FrameSegment segment = new FrameSegment(disk, listed.name());
    if (segment.assume(listed.start(), end, listed.length())) {
      return segments.add(segment);
    }
    segment.close();
    return false;
  }

  /** Takes back a whole segment that ends where the first starts. */
  void prepend(FrameSegment older) {
    segments.addFirst(older);
    written++;
  }

  void setSegmentBytes(long bytes) {
    segmentBytes = bytes;
  }

  /** The length at which a segment is closed. */
  long segmentBytes() {
    return segmentBytes;
  }

  List<Hole> holes() {
    return segments.stream().flatMap(segment -> segment.holes().stream()).toList();
  }

  /** The newest segments, among which are all that have frames queued. */
  List<FrameSegment> unwritten() {
    while (written < segments.size() - 1 && segments.get(written).unwrittenBytes() == 0) {
      written++;
    }
    return segments.subList(written, segments.size());
  }

  long unwrittenBytes() {
    return unwritten().stream().mapToLong(FrameSegment::unwrittenBytes).sum();
  }

  @Nullable FrameSegment named(String name) {
    int index = countWhile(each -> each.name().compareTo(name) < 0);
    boolean found = index < segments.size() && segments.get(index).name().equals(name);
    return found ? segments.get(index) : null;
  }

  /** How many segments pass a test that holds up to some segment, and for none after it. */
  private int countWhile(Predicate<FrameSegment> test) {
    return segments.isEmpty()
        ? 0
        : -1
            - Collections.binarySearch(
                segments, segments.getFirst(), (each, _) -> test.test(each) ? -1 : 1);
  }

  /** Adds a frame, with no use of the disk. One that is to be {@code apart} begins a segment. */
  void add(long start, long end, byte[] payload, int length, boolean apart) {
    if (apart || segments.isEmpty() || isClosed(segments.getLast())) {
      segments.add(new FrameSegment(disk, prefix + LogCheckpoint.digits(start)));
    }
    segments.getLast().append(start, end, payload, length);
  }

  /** A backup begins with the newest segment, so that must not stay one with a hole. */
  private boolean isClosed(FrameSegment segment) {
    return segment.length() >= segmentBytes || !segment.holes().isEmpty();
  }

  /** The segment of the first frame to end past {@code after}, which must be less than the end. */
  FrameSegment segmentAfter(long after) {
    return segments.get(Math.min(countWhile(each -> each.end() <= after), segments.size() - 1));
  }

  /** Whether the segments after the first are enough to hold {@code keepBytes}. */
  boolean exceeds(long keepBytes) {
    return segments.size() > 1 && bytes() - segments.getFirst().length() >= keepBytes;
  }

  /**
   * Unlists the segments that end by {@code through}, but for the last and for enough to hold
   * {@code keepBytes}. The caller deletes them.
   */
  List<FrameSegment> trim(long through, long keepBytes) {
    List<FrameSegment> dropped = new ArrayList<>();
    long left = bytes();
    while (segments.size() > 1
        && segments.getFirst().end() <= through
        && left - segments.getFirst().length() >= keepBytes) {
      left -= segments.getFirst().length();
      dropped.add(segments.removeFirst());
    }
    written = Math.max(0, written - dropped.size());
    return dropped;
  }
}
