package org.nearwatch.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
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
    Durably.createPrivate(folder);
    if (Files.getPosixFilePermissions(folder).contains(PosixFilePermission.OTHERS_EXECUTE)) {
      try {
        Files.setPosixFilePermissions(folder, FOLDER.value());
      } catch (IOException e) {
        // Some file systems have no modes, and a volume may belong to another user.
        LoggerFactory.getLogger(OwnerOnly.class)
            .warn("every user of this machine can read {}: {}", folder, e.toString());
      }
    }
    return folder;
  }

  private static FileAttribute<Set<PosixFilePermission>> mode(String letters) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(letters));
  }
}
