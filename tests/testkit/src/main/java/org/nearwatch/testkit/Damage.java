package org.nearwatch.testkit;

/** The ways in which a disk spoils a byte. Whatever bears the one should bear the other. */
public enum Damage {
  FLIPPED_BIT,
  UNREADABLE_SECTOR;

  public void hit(SimDisk disk, String file, int offset) {
    switch (this) {
      case FLIPPED_BIT -> disk.flipBit(file, offset, offset % 8);
      case UNREADABLE_SECTOR -> disk.spoilSector(file, offset);
    }
  }
}
