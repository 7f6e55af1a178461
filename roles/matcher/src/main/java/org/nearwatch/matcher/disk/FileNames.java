package org.nearwatch.matcher.disk;

import java.util.regex.Pattern;

/** Gives out the names of one kind of file. They sort by age, and no two files ever share one. */
final class FileNames {
  private final String prefix;
  private final Pattern pattern;
  private long next = 1;

  FileNames(String kind) {
    prefix = kind + "-";
    pattern = Pattern.compile(prefix + "[0-7][0-9a-f]{15}");
  }

  /** Whether a file found on the disk is of this kind. If so, later names sort after it. */
  boolean claim(String name) {
    if (!pattern.matcher(name).matches()) {
      return false;
    }
    next = Math.max(next, Long.parseLong(name.substring(prefix.length()), 16) + 1);
    return true;
  }

  /** Whether the file is one of this kind that a crash left unfinished. */
  boolean isDraft(String name) {
    return name.startsWith(prefix) && name.endsWith(".tmp");
  }

  String next() {
    return "%s%016x".formatted(prefix, next++);
  }
}
