package org.nearwatch.matcher.room;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.Storage;

/**
 * Counts what the copies need of the heap and the disk, against what there is. It counts rather
 * than asks the collector, whose figure is mostly garbage. A subscription goes on growing as posts
 * fill its result, so bodies that are still to come are counted too, and so are the terms of
 * sleepers. See journal/room.md.
 */
public final class RoomMeter {
  /** Results share posts, but old ones few. See journal/aged-state.md. */
  private static final double BODIES_A_PLACE = 0.7;

  /** A body's entry in the index and the filter of its file. */
  private static final int BODY_HEAP_BYTES = 5;

  /** A short post. Longer ones count in full as they arrive. */
  private static final int BODY_DISK_BYTES = 140;

  /** A place's entry in its checkpoint's list: its gap from the last, which grows with age. */
  private static final int PLACE_HEAP_BYTES = 3;

  /** A checkpoint of full results, for each byte of its engine. */
  private static final double CHECKPOINT_SHARE = 0.75;

  /** The rest is for files that are being replaced or fetched, and garbage between compactions. */
  private static final double DISK_SHARE = 0.8;

  /** The most that the above come to for each byte of an engine, which is with k = 20. */
  private static final double HEAP_AN_ENGINE_BYTE = 1.3;

  /** The same for the disk. */
  private static final double DISK_AN_ENGINE_BYTE = 5.4;

  /** {@code waking} is the part of the heap that is only kept for sleepers. */
  private record Need(long engines, long heap, long waking, long disk) {
    long heapNow() {
      return heap - waking;
    }
  }

  private final DiskMeter disk;
  private final HeapShares heap;
  private final Storage storage;
  private final Copies copies;
  private IntSupplier requests = () -> 0;
  private LongSupplier wantBytes = () -> 0;
  private Supplier<Copy.Weight> rebuilding = () -> Copy.Weight.NOTHING;

  public RoomMeter(HeapShares heap, DiskMeter disk, Storage storage, Copies copies) {
    this.disk = disk;
    this.heap = heap;
    this.storage = storage;
    this.copies = copies;
  }

  public HeapShares heap() {
    return heap;
  }

  public void countRequests(IntSupplier held) {
    requests = held;
  }

  public void countWants(LongSupplier bytes) {
    wantBytes = bytes;
  }

  public void countRebuilds(Supplier<Copy.Weight> underWay) {
    rebuilding = underWay;
  }

  /** How many bytes of engines fit here, those that are here included: the planner's unit. */
  public long engineRoomBytes() {
    Need need = need();
    double more =
        Math.min(
            (double) (heap.roomBytes() - need.heap()) / HEAP_AN_ENGINE_BYTE,
            (double) (diskRoomBytes() - need.disk()) / DISK_AN_ENGINE_BYTE);
    return Math.max(0, need.engines() + (long) more);
  }

  public void report(NodeStatus.Builder status) {
    Need need = need();
    status
        .figure(Signal.GROUP_ROOM_LEFT_BYTES, heap.groupLeftBytes(need.heap(), largestBytes()))
        .figure(Room.HEAP.roomFigure(), heap.roomBytes())
        .figure(Room.HEAP.needFigure(), need.heap())
        .figure(Room.DISK.roomFigure(), diskRoomBytes())
        .figure(Room.DISK.needFigure(), need.disk())
        .figure(Signal.ROOM_LEFT_BYTES, heap.roomBytes() - need.heap());
  }

  private long largestBytes() {
    return copies.all().stream().mapToLong(copy -> copy.weight().bytes()).max().orElse(0);
  }

  /** Half of the heap that new subscriptions could still take. Whoever uses it must ask again. */
  public long idleBytes() {
    long need = need().heap();
    return Math.min(heap.roomBytes() - need, heap.groupLeftBytes(need, largestBytes())) / 2;
  }

  /** Whether another copy may be fetched. The plan can be older than the growth of its groups. */
  public boolean hasHeapLeft() {
    return need().heapNow() < heap.roomBytes();
  }

  public boolean hasDiskLeft() {
    return need().disk() < diskRoomBytes();
  }

  /** How much more heap the copies may take before some must be unloaded. */
  public long spareBytes() {
    return heap.mostBytes() - need().heapNow();
  }

  /** The same if all sleepers were awake, and nothing were wanted. */
  long spareOnceAwakeBytes() {
    return heap.mostBytes() - need().heap() + wantBytes.getAsLong();
  }

  boolean keepsAnyToWake() {
    return weight().waking() > 0;
  }

  /** What wakes may take if not all fit: half of the way from the room to unloading. */
  long leftToWakeBytes() {
    return (heap.roomBytes() + heap.mostBytes()) / 2 - need().heapNow();
  }

  /** Notes of which copies no snapshot may be taken. They run on, and can still be split. */
  void markTooLarge() {
    long need = need().heapNow();
    copies.all().forEach(copy -> copy.tooLargeToSave = !heap.fitsSnapshot(need, copy.weight()));
  }

  /** What unloading a copy would free. */
  static long heldBytes(Copy.Weight weight) {
    return heapBytes(weight) - weight.waking();
  }

  private static long heapBytes(Copy.Weight weight) {
    return weight.bytes() + PLACE_HEAP_BYTES * weight.places();
  }

  /** Divides all of the heap that is needed among the copies, and gives the shares of these. */
  public int[] heapShares(List<Copy> some) {
    double scale = need().heap() / (double) Math.max(1, heapBytes(weight()));
    return some.stream()
        .mapToInt(copy -> (int) (scale * (double) heapBytes(copy.weight())))
        .toArray();
  }

  /** The same for the disk. Bodies differ in length, so a copy's heap says little of its share. */
  public int[] diskShares(List<Copy> some) {
    List<Copy> all = copies.all();
    Map<String, Integer> heirs = new HashMap<>();
    all.forEach(copy -> copy.basis.forEach(each -> heirs.merge(each.file(), 1, Integer::sum)));
    double total = all.stream().mapToDouble(copy -> diskBytes(copy, heirs)).sum();
    double scale = need().disk() / Math.max(1, total);
    return some.stream().mapToInt(copy -> (int) (scale * diskBytes(copy, heirs))).toArray();
  }

  /** What its checkpoints take with their bodies, or what full results would, if that is more. */
  private double diskBytes(Copy copy, Map<String, Integer> heirs) {
    double stored = 0;
    for (GroupCheckpoint each : copy.basis) {
      stored += (double) storage.bytesWithBodies(each) / heirs.getOrDefault(each.file(), 1);
    }
    Copy.Weight weight = copy.weight();
    return Math.max(
        stored,
        CHECKPOINT_SHARE * (double) weight.bytes()
            + BODY_DISK_BYTES * BODIES_A_PLACE * (double) weight.places());
  }

  private Copy.Weight weight() {
    return copies.all().stream().map(Copy::weight).reduce(rebuilding.get(), Copy.Weight::plus);
  }

  private Need need() {
    Copy.Weight weight = weight();
    long engines = weight.bytes();
    long places = weight.places();
    long stored = storage.bodies().count();
    long toCome = Math.max(0, (long) (BODIES_A_PLACE * (double) places) - stored);
    return new Need(
        engines,
        heapBytes(weight)
            + BODY_HEAP_BYTES * (stored + toCome)
            + wantBytes.getAsLong()
            + (long) HeapShares.REQUEST_BYTES * requests.getAsInt(),
        weight.waking(),
        Math.max(storage.checkpointBytes(), (long) (CHECKPOINT_SHARE * (double) engines))
            + storage.bodies().diskBytes()
            + storage.bodies().pendingBytes()
            + BODY_DISK_BYTES * toCome);
  }

  /**
   * Whether the files alone are past the disk's room, so that their garbage keeps subscribes out.
   */
  public static boolean isPastRoom(DiskMeter disk) {
    return (double) disk.freeBytes() < (1 - DISK_SHARE) * (double) disk.capacityBytes();
  }

  private long diskRoomBytes() {
    return (long) (DISK_SHARE * (double) disk.capacityBytes());
  }
}
