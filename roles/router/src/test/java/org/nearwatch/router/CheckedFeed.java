package org.nearwatch.router;

import java.util.List;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.Engine;

/** A feed that starts with group 1, and knows what each copy must hold. */
interface CheckedFeed {
  List<Tick> ticks();

  /** How many of a tick's posts a group could want, however far away. */
  long wantedPosts(int group, Tick tick);

  /**
   * Throws unless the engine is right for the group at a position, and returns how many results it
   * checked.
   */
  int check(int group, long position, Engine engine);
}
