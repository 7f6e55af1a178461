package org.nearwatch.delivery;

import java.util.List;
import org.nearwatch.core.io.Address;

/** What one of a gateway's threads has heard of the copies that matchers offer. */
public interface CopyDirectory {
  /** A matcher's copy, which has come at least as far as the position. */
  record Entry(Address matcher, long position) {}

  List<Entry> copiesOf(int group);
}
