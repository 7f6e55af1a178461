package org.nearwatch.faults;

import static org.nearwatch.faults.Programs.run;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds a release whose formats differ: these sources, with {@code next-release.patch}. */
final class NextRelease {
  private static final Path PATCH = Path.of("src/test/next-release.patch").toAbsolutePath();
  private static final Path SOURCES = Path.of("../..");
  private static final Path TOOLS = Path.of(System.getProperty("java.home"), "bin");
  private static final String CHANGED = "+++ b/";

  private NextRelease() {}

  /** Gives the folder of its package. */
  static Path build() throws Exception {
    Path work = Programs.freshFolder("next release");
    Path home = work.resolve("package");
    Path jar = home.resolve("lib/nearwatch.jar");
    Path classes = work.resolve("classes");
    run("cp", "-R", Programs.HOME, home);
    String libraries = jar + File.pathSeparator + System.getProperty("java.class.path");
    List<Object> javac =
        new ArrayList<>(
            List.of(TOOLS.resolve("javac"), "-proc:none", "-cp", libraries, "-d", classes));
    for (String line : Files.readAllLines(PATCH)) {
      if (line.startsWith(CHANGED)) {
        String source = line.substring(CHANGED.length());
        Files.createDirectories(work.resolve(source).getParent());
        javac.add(Files.copy(SOURCES.resolve(source), work.resolve(source)));
      }
    }
    var apply = new ProcessBuilder("git", "apply", PATCH.toString()).directory(work.toFile());
    // Within a repository, git would look for the files from its root.
    apply.environment().put("GIT_CEILING_DIRECTORIES", work.getParent().toString());
    run(apply);
    run(javac.toArray());
    run(TOOLS.resolve("jar"), "--update", "--file", jar, "-C", classes, ".");
    return home;
  }
}
