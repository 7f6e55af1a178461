package org.nearwatch.core.io;

/**
 * Brings the bytes of several coming {@link DiskFile#readChecked reads} into the processor's cache
 * at once, which takes little longer than one of them. It changes no outcome. For one thread at a
 * time.
 */
public interface ReadAhead {
  /** For a disk on which it would gain nothing. */
  ReadAhead NONE =
      new ReadAhead() {
        @Override
        public void add(DiskFile file, long offset, int length) {}

        @Override
        public void fetch() {}
      };

  /** The file is of the same disk, no longer changes, and stays open until the next fetch. */
  void add(DiskFile file, long offset, int length);

  /** Fetches all that was added. It blocks, and leaves any error to the read itself. */
  void fetch();
}
