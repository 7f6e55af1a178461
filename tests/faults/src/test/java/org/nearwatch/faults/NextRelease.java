package org.nearwatch.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.run;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Builds a release whose formats differ: these sources, with {@code next-release.patch}. */
final class NextRelease {
  private static final Path PATCH = Path.of("src/test/next-release.patch").toAbsolutePath();
  private static final Path SOURCES = Path.of("../..");
  private static final Path TOOLS = Path.of(System.getProperty("java.home"), "bin");
  private static final String CHANGED = "+++ b/";

  private static final String LEVELS =
      "common/core/src/main/java/org/nearwatch/core/wire/FormatLevel.java";

  private static final Pattern NEWEST = Pattern.compile("NEWEST = (\\d+)");

  /** The first format in each of these gets another version. */
  private static final List<String> RAISED =
      List.of(
          "common/feed/src/main/java/org/nearwatch/feed/PlanProtocol.java",
          "roles/log/src/main/java/org/nearwatch/log/Entry.java",
          "roles/log/src/main/java/org/nearwatch/log/Rules.java",
          "roles/store/src/main/java/org/nearwatch/store/ShardCheckpoint.java");

  /** The format level that it brings. */
  static final int LEVEL = newestLevel() + 1;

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
    Set<String> sources = new TreeSet<>(RAISED);
    sources.add(LEVELS);
    for (String line : Files.readAllLines(PATCH)) {
      if (line.startsWith(CHANGED)) {
        sources.add(line.substring(CHANGED.length()));
      }
    }
    for (String source : sources) {
      Files.createDirectories(work.resolve(source).getParent());
      javac.add(Files.copy(SOURCES.resolve(source), work.resolve(source)));
    }
    var apply =
        new ProcessBuilder("git", "apply", "--unidiff-zero", PATCH.toString())
            .directory(work.toFile());
    // Within a repository, git would look for the files from its root.
    apply.environment().put("GIT_CEILING_DIRECTORIES", work.getParent().toString());
    run(apply);
    edit(work.resolve(LEVELS), NEWEST.pattern(), "NEWEST = " + LEVEL);
    for (String source : RAISED) {
      edit(work.resolve(source), "new Format\\([^;]*", "$0.raisedAt(" + LEVEL + ")");
    }
    run(javac.toArray());
    run(TOOLS.resolve("jar"), "--update", "--file", jar, "-C", classes, ".");
    return home;
  }

  private static int newestLevel() {
    try (var source = new Scanner(SOURCES.resolve(LEVELS), UTF_8)) {
      return Integer.parseInt(source.findAll(NEWEST).findFirst().orElseThrow().group(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void edit(Path source, String pattern, String replacement) throws IOException {
    String text = Files.readString(source);
    assertThat(text).as("%s", source).containsPattern(pattern);
    Files.writeString(source, text.replaceFirst(pattern, replacement));
  }
}
