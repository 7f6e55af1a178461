package org.nearwatch.cli;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads each argument that names a file or folder. A URL would pass for a relative path. */
final class LocalPath {
  private static final Pattern SCHEME = Pattern.compile("\\s*([A-Za-z][A-Za-z0-9+.:-]*://)");

  private LocalPath() {}

  static Path parse(String text) {
    Matcher url = SCHEME.matcher(text);
    if (url.lookingAt()) {
      // The rest may hold a password.
      throw new TypeConversionException(
          "it must be a path on this machine, got a URL that begins with " + url.group(1));
    }
    return Path.of(text);
  }
}
