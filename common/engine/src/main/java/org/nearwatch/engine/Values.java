package org.nearwatch.engine;

import org.nearwatch.core.record.AttributeCodes;

/**
 * For each rare value of an attribute, the terms of the {@link Picky} subscriptions whose gates
 * name it. Marks are never taken out, but made anew when many have been added.
 */
final class Values {
  private final Subscriptions subscriptions;
  private TermMarks marks = new TermMarks(1);
  private int added;
  private int room;

  Values(Subscriptions subscriptions) {
    this.subscriptions = subscriptions;
    if (subscriptions.hasFiltered()) {
      renew();
    }
  }

  boolean isEmpty() {
    return added == 0;
  }

  TermMarks marks() {
    return marks;
  }

  /** Call it when a record has got another gate. */
  void add(int record) {
    mark(record);
    if (added > room) {
      renew();
    }
  }

  /** The first pass only counts. The room pays for the next two. */
  private void renew() {
    added = 0;
    subscriptions.forEachInMemory(this::mark);
    room = added == 0 ? 0 : Math.max(2 * added, subscriptions.byPosition.size() / 16);
    marks = new TermMarks(1 + 2 * room);
    if (added > 0) {
      added = 0;
      subscriptions.forEachInMemory(this::mark);
    }
  }

  private void mark(int record) {
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    long gate = Picky.gate(page, at);
    if (!Gates.isRare(gate)) {
      return;
    }
    long terms = Subscriptions.termMarks(page, at);
    for (AttributeCodes.Condition condition : AttributeCodes.conditions(Filters.where(page, at))) {
      int ends = Gates.ofRare(condition) == gate ? condition.ranges().length : 0;
      for (int i = 0; i < ends; i += 2) {
        marks.add(Gates.valueKey(condition.name(), condition.ranges()[i]), terms);
        added++;
      }
    }
  }
}
