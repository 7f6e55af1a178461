package org.nearwatch.matcher.copy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.Storage;

/**
 * The matcher's copies, at most one to a group. A checkpoint is deleted here and nowhere else, once
 * no copy rests on it: that is why a parent's stays until all of its heirs have their own.
 */
public final class Copies {
  private final Storage storage;
  private final SortedMap<Integer, Copy> byGroup = new TreeMap<>();

  public Copies(Storage storage) {
    this.storage = storage;
    List<GroupCheckpoint> earlier = new ArrayList<>();
    for (GroupCheckpoint checkpoint :
        storage.checkpoints().stream()
            .sorted(Comparator.comparingLong(GroupCheckpoint::position))
            .toList()) {
      Copy replaced = byGroup.put(checkpoint.group(), Copy.stored(checkpoint));
      earlier.addAll(replaced == null ? List.of() : replaced.basis);
    }
    earlier.forEach(this::keepApart);
  }

  /** Keeps a checkpoint and its bodies under a number that is no group's. */
  public void keepApart(GroupCheckpoint checkpoint) {
    int number = Math.min(0, byGroup.isEmpty() ? 0 : byGroup.firstKey()) - 1;
    byGroup.put(number, Copy.keeping(number, checkpoint));
  }

  public @Nullable Copy get(int group) {
    return byGroup.get(group);
  }

  /** Whether the group has state here that can still be brought up to date. */
  public boolean hasUsable(int group) {
    Copy copy = byGroup.get(group);
    return copy != null && copy.isUsable();
  }

  /** The half of a merge that this parent has become, if it still waits for the other. */
  public @Nullable Copy halfFrom(int parent) {
    return byGroup.values().stream()
        .filter(copy -> copy.isHalf() && copy.firstParent == parent)
        .findAny()
        .orElse(null);
  }

  /** False once the copy has been replaced or dropped, as work off the loop may find. */
  public boolean contains(Copy copy) {
    return copy.equals(byGroup.get(copy.group));
  }

  /** By group. The list does not change with the copies. */
  public List<Copy> all() {
    return new ArrayList<>(byGroup.values());
  }

  /** Adds a copy, in place of any other of its group. */
  public void put(Copy copy) {
    Copy replaced = byGroup.put(copy.group, copy);
    if (replaced != null) {
      release(replaced.basis);
    }
  }

  public void remove(Copy copy) {
    byGroup.remove(copy.group, copy);
    release(copy.basis);
  }

  /** Puts a checkpoint whose head has been read at last in the place of its stand-in. */
  public void identify(Copy unknown, GroupCheckpoint found) {
    byGroup.remove(unknown.group);
    storage.identify(found);
    put(Copy.stored(found));
  }

  /** Puts in a stopped copy's place what a restart would find of it, and returns that. */
  public List<Copy> revert(Copy copy) {
    byGroup.remove(copy.group, copy);
    List<Copy> stored =
        copy.basis.stream()
            .filter(checkpoint -> !hasUsable(checkpoint.group()))
            .map(Copy::stored)
            .toList();
    // All go in before any checkpoint is released, since they may share one with a broken copy.
    List<GroupCheckpoint> released = new ArrayList<>(copy.basis);
    for (Copy each : stored) {
      Copy broken = byGroup.put(each.group, each);
      released.addAll(broken == null ? List.of() : broken.basis);
    }
    release(released);
    return stored;
  }

  /**
   * Makes a new checkpoint the basis of its copy, or deletes it if the copy has gone. That of a
   * half is of one parent, and so is no basis for a copy that has become whole meanwhile.
   */
  public void rebase(Copy copy, GroupCheckpoint checkpoint, long storedBytes) {
    boolean own = checkpoint.group() == copy.group;
    if (!own && !copy.isHalf()) {
      release(List.of(checkpoint));
      return;
    }
    List<GroupCheckpoint> old = copy.basis;
    copy.basis = List.of(checkpoint);
    copy.hasOwnCheckpoint = own;
    copy.narrowed.clear();

    copy.storedAtBasis = storedBytes;
    copy.witness = copy.lastStep;
    copy.durablePosition = checkpoint.position();
    release(contains(copy) ? old : copy.basis);
  }

  /** The least position from which a restart would replay, or the greatest long if none would. */
  public long durablePosition() {
    return byGroup.values().stream()
        .filter(Copy::needsFeed)
        .mapToLong(copy -> copy.durablePosition)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The checkpoints, with the bodies that are needed of each. One file may come several times. */
  public List<GroupCheckpoint> needs() {
    return byGroup.values().stream()
        .flatMap(
            copy -> copy.basis.stream().map(each -> copy.narrowed.getOrDefault(each.file(), each)))
        .distinct()
        .toList();
  }

  public List<Copy> aheadOfBasis() {
    return byGroup.values().stream().filter(Copy::isAheadOfBasis).toList();
  }

  private void release(List<GroupCheckpoint> checkpoints) {

    for (GroupCheckpoint checkpoint : checkpoints) {
      if (byGroup.values().stream().noneMatch(copy -> copy.basis.contains(checkpoint))) {
        storage.delete(checkpoint);
      }
    }
  }
}
