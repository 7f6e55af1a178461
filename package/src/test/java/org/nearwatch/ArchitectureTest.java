package org.nearwatch;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.wire.Format;

class ArchitectureTest {
  private static final String ROOT = "org.nearwatch.";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.nearwatch");

  @ParameterizedTest
  @CsvSource({
    "core, ''",
    "words, core",
    "workload, ''",
    "client, ''",
    "values, client",
    "kafka, client values",
    "runtime, core",
    "feed, core",
    "engine, core",
    "storage, core feed",
    "store, core feed replica storage alerts",
    "replica, core feed",
    "log, core feed storage",
    "raft, core feed log",
    "delivery, core engine",
    "changes, core engine delivery",
    "alerts, core feed changes",
    "routing, core engine feed",
    "placement, core engine feed",
    "router, core engine feed routing",
    "planner, core engine feed placement",
    "matcher, core engine feed routing delivery changes placement replica storage",
    "gateway, core words feed delivery changes alerts storage",
    "importer, client values core feed gateway runtime words",
    "upgrade, core engine gateway log matcher storage store",
    "bench, workload client cli",
  })
  void aModuleUsesOnlyThoseBelowIt(String module, String allowed) {
    List<JavaClass> own = CLASSES.stream().filter(each -> moduleOf(each).equals(module)).toList();
    assertThat(own).isNotEmpty();
    assertThat(
            own.stream()
                .flatMap(each -> each.getDirectDependenciesFromSelf().stream())
                .map(dependency -> moduleOf(dependency.getTargetClass()))
                .filter(used -> !used.isEmpty() && !used.equals(module))
                .distinct())
        .isSubsetOf(Arrays.asList(allowed.split(" ")));
  }

  @Test
  void logicMeetsTheWorldOnlyThroughItsEnv() {
    String[] logic =
        Stream.of(
                "feed..",
                "log..",
                "router..",
                "planner..",
                "engine..",
                "routing..",
                "delivery..",
                "changes..",
                "alerts..",
                "placement..",
                "replica..",
                "store..",
                "storage..",
                "matcher..",
                "core.plan")
            .map(name -> ROOT + name)
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAnyPackage(logic)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "org.apache.ratis..", "java.net..", "java.nio.channels..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Files.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Math.class, "random")
        .check(CLASSES);
  }

  @Test
  void theMatchersPackagesFormNoCircle() {
    slices()
        .matching(ROOT + "(**)")
        .should()
        .beFreeOfCycles()
        .check(CLASSES.that(resideInAPackage(ROOT + "matcher..")));
  }

  @Test
  void whatOnlyAClusterWithNoStoreNeedsHasOneWayIn() {
    String storeless = ROOT + "matcher.storeless";
    noClasses()
        .that()
        .resideOutsideOfPackages(storeless, ROOT + "matcher")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(storeless)
        .check(CLASSES);
    noClasses()
        .that()
        .resideInAPackage(storeless)
        .and()
        .doNotHaveSimpleName("LastCopies")
        .should()
        .bePublic()
        .check(CLASSES);
  }

  /** By the sources, since the modules that only test are not on this class path. */
  @Test
  void noTwoClassesHaveOneName() throws IOException {
    List<String> names = new ArrayList<>();
    Matcher modules =
        Pattern.compile("<module>(.+)</module>").matcher(Files.readString(Path.of("../pom.xml")));
    while (modules.find()) {
      Path sources = Path.of("..", modules.group(1), "src/main/java");
      if (Files.isDirectory(sources)) {
        try (Stream<Path> files = Files.walk(sources)) {
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.matches("\\w+\\.java"))
              .forEach(names::add);
        }
      }
    }
    assertThat(names).contains("Engine.java", "CheckPromises.java");
    assertThat(names).filteredOn(name -> Collections.frequency(names, name) > 1).isEmpty();
  }

  @Test
  void nodesActOnlyOnTheFiguresThatAreSignals() {
    noClasses()
        .that()
        .resideOutsideOfPackages("..gateway.json", "..gateway.http", "..lab..")
        .and()
        .doNotBelongToAnyOf(Roster.class, RosterClient.class)
        .should()
        .callMethod(NodeStatus.class, "figures")
        .check(CLASSES);
  }

  /** Nodes of 0.5.0 go by these. A change needs {@link Format#raisedAt}, or another signal. */
  @Test
  void theLastReleasesFormatLevelStaysAsItWasReleased() throws Exception {
    List<String> found = new ArrayList<>();
    for (JavaClass type : CLASSES) {
      for (JavaField each : type.getFields()) {
        if (each.getRawType().isEquivalentTo(Format.class)
            && each.getModifiers().contains(JavaModifier.STATIC)) {
          Field field = each.reflect();
          field.setAccessible(true);
          Format format = ((Format) field.get(null)).at(2);
          found.add(format.name() + " " + format.version());
        }
      }
    }
    Stream.of(Signal.values()).forEach(signal -> found.add("signal " + signal.label()));
    assertThat(found).containsAll(Files.readAllLines(Path.of("src/test/format-level-2.txt")));
  }

  private static String moduleOf(JavaClass type) {
    String name = type.getPackageName();
    return name.startsWith(ROOT) ? name.substring(ROOT.length()).replaceFirst("\\..*", "") : "";
  }
}
