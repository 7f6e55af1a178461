package org.nearwatch.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * Keeps users' data and the cluster's secrets from the machine's other users, whatever the umask.
 */
public final class OwnerOnly {
  public static final FileAttribute<Set<PosixFilePermission>> FILE = mode("rw-------");
  public static final FileAttribute<Set<PosixFilePermission>> FOLDER = mode("rwx------");

  private OwnerOnly() {}

  /**
   * Makes a folder that this program names, or closes one that an earlier release left open to all.
   * One that an operator has opened to a group alone stays so.
   */
  public static Path folder(Path folder) throws IOException {
    return closed(folder, Set.of(PosixFilePermission.OTHERS_EXECUTE));
  }

  /** The same for a folder whose mode stands in for keys, which no group may enter either. */
  static Path strictFolder(Path folder) throws IOException {
    return closed(
        folder, Set.of(PosixFilePermission.GROUP_EXECUTE, PosixFilePermission.OTHERS_EXECUTE));
  }

  private static Path closed(Path folder, Set<PosixFilePermission> barred) throws IOException {
    Durably.createPrivate(folder);
    if (!Collections.disjoint(Files.getPosixFilePermissions(folder), barred)) {
      try {
        Files.setPosixFilePermissions(folder, FOLDER.value());
      } catch (IOException e) {
        // Some file systems have no modes, and a volume may belong to another user.
        LoggerFactory.getLogger(OwnerOnly.class)
            .warn("other users of this machine can enter {}: {}", folder, e.toString());
      }
    }
    return folder;
  }

  private static FileAttribute<Set<PosixFilePermission>> mode(String letters) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(letters));
  }
}
