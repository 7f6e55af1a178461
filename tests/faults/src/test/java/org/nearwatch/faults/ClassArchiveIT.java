package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The launcher's archive of classes may make a start quicker, and may do nothing else. */
class ClassArchiveIT {
  private static final Path JAR = Programs.HOME.resolve("lib/nearwatch.jar");
  private static final String VERSION = "nearwatch \\S+\n";

  @Test
  void launchersThatStartTogetherLeaveOneWholeArchive() throws Exception {
    replaceJarByAnOlderOne();
    Process other = Programs.nearwatch(List.of("--version")).start();

    assertThat(run("--version")).matches(VERSION);
    assertThat(other.inputReader().readAllAsString()).matches(VERSION);
    assertThat(other.waitFor()).isZero();
    assertThat(besideJar()).hasSize(1);
    assertThat(isUsed()).isTrue();
  }

  @Test
  void anArchiveThatIsCutShortOrOfAnotherJarIsPassedOverInSilence() throws Exception {
    run("--version");
    String help = run("--help");
    assertThat(isUsed()).isTrue();

    replaceJarByAnOlderOne();
    assertThat(run("--help")).isEqualTo(help);
    assertThat(isUsed()).isFalse();

    run("--version");
    assertThat(isUsed()).isTrue();

    Path archive = besideJar().getFirst();
    byte[] whole = Files.readAllBytes(archive);
    Files.write(archive, Arrays.copyOf(whole, whole.length / 2));
    assertThat(run("--help")).isEqualTo(help);
  }

  /** Unpacking keeps a file's time, so a jar that comes after the archive can look older. */
  private static void replaceJarByAnOlderOne() throws IOException {
    Files.setLastModifiedTime(
        JAR, FileTime.from(Files.getLastModifiedTime(JAR).toInstant().minusSeconds(60)));
  }

  private static boolean isUsed() throws Exception {
    ProcessBuilder command = Programs.nearwatch(List.of("--help"));
    command.environment().put("NEARWATCH_JAVA_OPTS", "-Xlog:class+load");
    return Programs.run(command).contains("org.nearwatch.cli.Main source: shared objects file");
  }

  private static String run(String argument) throws Exception {
    return Programs.run(Programs.nearwatch(List.of(argument)));
  }

  private static List<Path> besideJar() throws IOException {
    try (Stream<Path> files = Files.list(JAR.getParent())) {
      return files.filter(file -> file.toString().startsWith(JAR + ".")).toList();
    }
  }
}
