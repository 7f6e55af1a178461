package org.nearwatch.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.client.Json;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.testkit.StandInGateway;
import org.nearwatch.values.Notation;

/** Imports against a stand-in gateway that knows a repeat by its id. */
class FileImportTest {
  private static final String TWINS = "lat,lon,text\n1,2,bike\n1,2,bike\n";

  private final Map<String, Integer> positions = new ConcurrentHashMap<>();
  private final Map<String, JsonNode> contents = new ConcurrentHashMap<>();
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();
  private final PrintWriter ids = new PrintWriter(out);
  private final Set<UUID> begun = new HashSet<>();
  private volatile UUID run = RowNames.newRun();
  private volatile int status = 200;

  /** The most by which the rows that had come outnumbered those in the record. */
  private volatile long unrecorded;

  @AutoClose private final StandInGateway gateway = new StandInGateway(this::answer);

  @TempDir Path folder;

  @Test
  void equalRowsAndASecondRunAreAllStored() throws Exception {
    assertThat(post(TWINS, UTF_8)).isZero();
    run = RowNames.newRun();
    assertThat(post(TWINS, UTF_8)).isZero();
    assertThat(positions).hasSize(4);
    assertThat(out.toString().lines().findFirst().orElseThrow())
        .matches("\\{\"line\":2,\"id\":\"[-\\w]{36}\",\"position\":1,\"row\":1}");
  }

  @Test
  void aResumedRunStoresOnlyTheMendedRow() throws Exception {
    assertThat(post("lat,lon,text\n1,2,a\nn/a,2,b\n1,2,c\n", UTF_8)).isOne();
    assertThat(err.toString()).contains("--resume " + run);
    assertThat(post("lat;lon;text\n\n1;2;a\n1;2;b\n1;2;c\n", UTF_8)).isZero();
    assertThat(err.toString()).contains("1 stored, 2 there already, 0 rejected");
  }

  /** A row is its latitude and its text, and 99 stands for none, so that row is rejected. */
  @ParameterizedTest
  @CsvSource({
    "1a 99x 2b 3c, 1a 2b 3c",
    "1a 99x 1b 1c, 1a 1b 1c",
    "1a 99x 1b 1c, 1a 1x 1y 1b 1c",
    "1a 99x 1a 1b, 1a 1a 1a 1b",
    "1a 1b 99x 1c 2d, 2d 1x 1c 1b 1a",
  })
  void aResumedRunStoresEachRowOnceAfterRowsAreDeletedAddedOrMoved(String before, String after)
      throws Exception {
    assertThat(post(table(before), UTF_8)).isOne();
    assertThat(post(table(after), UTF_8)).isZero();
    assertThat(post(table(after), UTF_8)).isZero();
    assertThat(stored()).containsExactlyInAnyOrder(after.split(" "));
  }

  @Test
  void aResumedRunAddsRowsAtAPlaceThatHasVeryMany() throws Exception {
    String many = IntStream.range(0, 60).mapToObj(n -> " 1n" + n).collect(joining());
    assertThat(post(table("99x" + many + " 99y 1z"), UTF_8)).isOne();
    assertThat(post(table("1x" + many + " 1y 1z"), UTF_8)).isZero();
    assertThat(stored()).hasSize(63).doesNotHaveDuplicates();
  }

  /** No reader can tell which of the rows that it has not seen before is the edited one. */
  @ParameterizedTest
  @CsvSource({
    "1z 3x 2b 2c, the row that this run sent from line 2 has been changed",
    "4a 2b 2c, the row that this run sent from line 2 has been changed",
    "2c 2b 4z, the row that this run sent from line 2 has been changed",
    "1z 3x 2b 2y, '2 rows that this run sent have been changed or removed, from lines 2, 5;'",
    "3x, 3 rows that this run sent",
  })
  void afterAnEditOfAStoredRowNothingIsStoredUntilItIsUndone(String edited, String cause)
      throws Exception {
    assertThat(post(table("1a 99x 2b 2c"), UTF_8)).isOne();
    assertThat(post(table(edited), UTF_8)).isOne();
    assertThat(stored()).containsExactlyInAnyOrder("1a", "2b", "2c");
    assertThat(err.toString()).contains("may be an edit of a stored row", cause);

    assertThat(post(table("1a 3x 2b 2c"), UTF_8)).isZero();
    assertThat(stored()).containsExactlyInAnyOrder("1a", "3x", "2b", "2c");
  }

  @Test
  void anEditedRowAtAPlaceThatHasVeryManyIsNotStoredAgain() throws Exception {
    String many = IntStream.range(0, 60).mapToObj(n -> " 1n" + n).collect(joining());
    assertThat(post(table("99x" + many + " 1z"), UTF_8)).isOne();
    assertThat(post(table("99x" + many + " 1edited"), UTF_8)).isOne();
    assertThat(stored()).hasSize(61);
  }

  @Test
  void aSubscriptionWhoseOtherColumnsWereEditedIsNotMadeAgain() throws Exception {
    String file = "who,lat,lon,keywords,k\n%s,1,2,bike,5\n";
    assertThat(send(WriteKind.SUBSCRIBE, file.formatted("007"), UTF_8)).isZero();
    assertThat(send(WriteKind.SUBSCRIBE, file.formatted("7"), UTF_8)).isOne();
    assertThat(positions).hasSize(1);
  }

  @Test
  void rowsThatGainOrLoseTheirIdsAreNotStoredAgain() throws Exception {
    String without = "lat,lon,text\n1,2,a\n";
    String with = "id,lat,lon,text\np1,1,2,a\n";
    assertThat(post(without, UTF_8)).isZero();
    assertThat(post(with, UTF_8)).isOne();
    assertThat(positions).hasSize(1);

    run = RowNames.newRun();
    assertThat(post(with, UTF_8)).isZero();
    assertThat(post(with, UTF_8)).isZero();
    assertThat(post(without, UTF_8)).isOne();
    assertThat(positions).hasSize(2);

    run = RowNames.newRun();
    assertThat(post("id,lat,lon,text\np2,1,2,b\n,1,2,c\n", UTF_8)).isZero();
    assertThat(post("lat,lon,text\n1,2,b\n1,2,c\n", UTF_8)).isOne();
    assertThat(positions).hasSize(4);
  }

  @Test
  void rowsWithIdsMayBeMendedAndDeletedBesideRowsWithout() throws Exception {
    String head = "id,lat,lon,text\n";
    assertThat(post(head + "p1,1,2,a\np1,1,2,b\np3,,2,c\n,1,2,d\n", UTF_8)).isOne();
    assertThat(post(head + "p1,1,2,a\np2,1,2,b\n,1,2,c\n,1,2,d\n", UTF_8)).isZero();
    assertThat(post(head + "p5,1,2,e\n,1,2,c\n,1,2,d\n", UTF_8)).isZero();
    assertThat(stored()).containsExactlyInAnyOrder("1a", "1b", "1c", "1d", "1e");
  }

  @Test
  void onlyRowsWithoutIdsNeedAWritableFolder() throws Exception {
    Files.createDirectory(RunRecord.fileOf(folder, run));
    assertThatThrownBy(() -> post("id,lat,lon,text\np1,1,2,a\n,1,2,b\n", UTF_8))
        .hasMessageContaining("name another folder with --runs");
    assertThat(stored()).containsExactly("1a");
  }

  @Test
  void aRunWhoseRecordIsGoneIsRefused() throws Exception {
    assertThat(post(table("1a 99x"), UTF_8)).isOne();
    Files.delete(RunRecord.fileOf(folder, run));
    assertThatThrownBy(() -> post(table("2a"), UTF_8))
        .hasMessageContaining("resume on the machine that began the run");
    assertThat(stored()).containsExactly("1a");
  }

  @Test
  void aRecordThatACrashHasCutShortIsContinued() throws Exception {
    assertThat(post(table("1a 99x"), UTF_8)).isOne();
    Files.write(RunRecord.fileOf(folder, run), new byte[] {1, 2, 3}, APPEND);
    assertThat(post(table("1a 2x"), UTF_8)).isZero();
    assertThat(post(table("3y 2x 1a"), UTF_8)).isZero();
    assertThat(stored()).containsExactlyInAnyOrder("1a", "2x", "3y");
  }

  @Test
  void aRowIsInTheRecordBeforeItIsSent() throws Exception {
    assertThat(post(TWINS + "1,2,bike\n".repeat(3000), UTF_8)).isZero();
    assertThat(unrecorded).isZero();
  }

  @Test
  void aNewRunDeletesOnlyOldRecords() throws Exception {
    Path old = Files.createFile(RunRecord.fileOf(folder, RowNames.newRun()));
    Path recent = Files.createFile(RunRecord.fileOf(folder, RowNames.newRun()));
    Path other = Files.createFile(folder.resolve("other"));
    Files.setLastModifiedTime(old, FileTime.fromMillis(0));
    Files.setLastModifiedTime(other, FileTime.fromMillis(0));
    assertThat(post(TWINS, UTF_8)).isZero();
    assertThat(Stream.of(old, recent, other).filter(Files::exists)).containsExactly(recent, other);
  }

  @ParameterizedTest
  @ValueSource(strings = {TWINS, "id,lat,lon,text\np1,1,2,bike\n"})
  void aRunThatAnEarlierReleaseNamedIsRefusedSinceRowsAreCountedOtherwise(String file) {
    run = UUID.randomUUID();
    begun.add(run);
    assertThatThrownBy(() -> post(file, UTF_8)).hasMessageContaining("the command that began it");
    assertThat(contents).isEmpty();
    assertThat(out.toString()).isEmpty();
  }

  @Test
  void aResumedRunGivesEachUserOfEqualSearchesTheIdThatTheyHad() throws Exception {
    String file = "who,lat,lon,keywords,k\nCarol,%s,2,bike,5\nAda,1,2,bike,5\nBob,1,2,bike,5\n";
    assertThat(send(WriteKind.SUBSCRIBE, file.formatted(""), UTF_8)).isOne();
    List<String> first = out.toString().lines().toList();
    out.getBuffer().setLength(0);

    assertThat(send(WriteKind.SUBSCRIBE, file.formatted(1), UTF_8)).isZero();

    assertThat(first).hasSize(2);
    assertThat(out.toString().lines()).hasSize(3).containsAll(first);
  }

  @Test
  @Timeout(60)
  void theNameAndAnIdArePrintedWhileTheInputIsStillOpen() throws Exception {
    var printed = new CompletableFuture<String>();
    var flushed =
        new StringWriter() {
          @Override
          public void flush() {
            if (!toString().isEmpty()) {
              printed.complete(err + toString());
            }
          }
        };
    try (Nearwatch client = Nearwatch.at(gateway.url()).connect()) {
      var job =
          new FileImport(
              new Destination.Cluster(client),
              reader(WriteKind.POST),
              folder,
              run,
              false,
              new PrintWriter(flushed),
              new PrintWriter(err));
      ObjectNode none = Json.MAPPER.createObjectNode();
      job.accept(
          new Rows.Row(2, none.deepCopy().put("lat", 1).put("lon", 2).put("text", "a"), none));
      assertThat(printed.get()).contains(run.toString(), "\"line\":2");
    }
  }

  private static String table(String rows) {
    return ("lat,lon,text\n" + (rows + " ").replaceAll("(\\d+)(\\w+) ", "$1,50,$2\n"))
        .replace("\n99,", "\n,");
  }

  private List<String> stored() {
    return contents.values().stream()
        .map(post -> post.get("lat") + post.get("text").asText())
        .toList();
  }

  @Test
  void nothingIsSentOfAFileWithAFaultFarDown() throws Exception {
    String file = TWINS + "1,2,bike\n".repeat(5000) + "1,2,Café\n";
    assertThat(post(file, ISO_8859_1)).isOne();
    assertThat(err.toString()).contains("line 5004: the file is not UTF-8", "nothing was sent");
    assertThat(positions).isEmpty();
  }

  @Test
  void anOutageOffersToResume() {
    status = 503;
    assertThatThrownBy(() -> post(TWINS, UTF_8)).hasMessage("HTTP status 503");
    assertThat(err.toString()).contains("stopped at line 2", "--resume");
  }

  @Test
  void aRunThatStoredNothingDoesNotOfferToResume() throws Exception {
    assertThat(post(TWINS + "1,2\n", UTF_8)).isOne();
    status = 401;
    run = RowNames.newRun();
    assertThatThrownBy(() -> post(TWINS, UTF_8)).hasMessage("HTTP status 401");
    assertThat(err.toString()).doesNotContain("--resume");
  }

  @Test
  void idsThatCannotBeWrittenFailTheRun() {
    ids.close();
    assertThatThrownBy(() -> post(TWINS, UTF_8)).hasMessageContaining("ids cannot be written");
    assertThat(err.toString()).contains("--resume");
  }

  @Test
  void eachIdIsPrintedWithItsRowsOwnKeyAndColumns() throws Exception {
    String file = "ID,who,lat,lon,keywords,k\nq7,\"Ada\nB.\",1,2,desk,3\n,Bo,1,2,lamp,3\n";
    try (Nearwatch client = Nearwatch.at(gateway.url()).connect()) {
      assertThat(run(new Destination.Cluster(client), WriteKind.SUBSCRIBE, file.getBytes(UTF_8)))
          .isZero();
    }
    assertThat(out.toString().replace('"', '\'').lines())
        .satisfiesExactly(
            first ->
                assertThat(first)
                    .isEqualTo(
                        "{'line':2,'id':'q7','position':1,'row':1,'key':'q7','columns':{'who':'Ada\\n"
                            + "B.'}}"),
            second ->
                assertThat(second)
                    .startsWith("{'line':4,")
                    .endsWith("'row':2,'columns':{'who':'Bo'}}"));
  }

  @Test
  void aDryRunAppliesTheGatewaysRulesAndPrintsTheWrites() throws Exception {
    byte[] file = "lat,lon,Title\n1,2,Desk\n1,2,\n".getBytes(UTF_8);
    assertThat(run(new Destination.DryRun(), WriteKind.POST, file)).isOne();
    assertThat(out).hasToString("{\"lat\":1,\"lon\":2,\"text\":\"Desk\"}\n");
    assertThat(err.toString())
        .contains("line 3: a post must have text", "1 good, 1 rejected; nothing was sent")
        .doesNotContain("--resume");
  }

  @Test
  void aDryRunTakesTheRowsThatARealOneTakes() throws Exception {
    String file =
        "id,user,lat,lon,keywords,k\n"
            + ",ada,1,2,bike,5\n".repeat(200)
            + "q,bo,1,2,bike,5\n".repeat(2)
            + "q,cy,1,2,sofa,5\n";
    assertThat(run(new Destination.DryRun(), WriteKind.SUBSCRIBE, file.getBytes(UTF_8))).isOne();
    assertThat(err.toString())
        .contains("line 204: an earlier row has the key", "202 good, 1 rejected");
    assertThat(send(WriteKind.SUBSCRIBE, file, UTF_8)).isOne();
    assertThat(err.toString()).contains("201 stored, 1 there already, 1 rejected");
  }

  @Test
  void aDryRunWithNoRoomForAnotherIdFailsAndDoesNotPassItsRepeat() {
    byte[] file = "id,lat,lon,text\na,1,2,x\nb,1,2,x\nb,1,2,y\n".getBytes(UTF_8);
    assertThatThrownBy(() -> run(new Destination.DryRun(1), WriteKind.POST, file))
        .hasMessageContaining("give it more heap");
  }

  @Test
  void gzipLoadsAndACutOneSaysSo() throws Exception {
    var packed = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(packed)) {
      gzip.write(("\uFEFF" + TWINS).getBytes(UTF_8));
    }
    assertThat(run(new Destination.DryRun(), WriteKind.POST, packed.toByteArray())).isZero();
    assertThat(out.toString().lines()).hasSize(2);
    byte[] cut = Arrays.copyOf(packed.toByteArray(), packed.size() - 12);
    assertThatThrownBy(() -> run(new Destination.DryRun(), WriteKind.POST, cut))
        .hasMessageContaining("is a gzip file that is cut short or damaged");
  }

  @Test
  void noRowOfADamagedGzipFileIsSent() throws Exception {
    var packed = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(packed)) {
      gzip.write(TWINS.getBytes(UTF_8));
    }
    byte[] damaged = packed.toByteArray();
    damaged[damaged.length - 8] ^= 1;
    assertThatThrownBy(() -> run(new Destination.DryRun(), WriteKind.POST, damaged))
        .hasMessageContaining("is a gzip file that is cut short or damaged");
    assertThat(out.toString()).isEmpty();
  }

  private Rows reader(WriteKind kind) {
    return new Rows(
        new ColumnMapping(kind, List.of(), new Notation(), new PrintWriter(err)),
        new SyntaxMarks());
  }

  private int run(Destination to, WriteKind kind, byte[] content)
      throws IOException, InterruptedException {
    var job = new FileImport(to, reader(kind), folder, run, false, ids, new PrintWriter(err));
    int exit = job.run(Files.write(folder.resolve("rows"), content));
    job.explainResuming();
    return exit;
  }

  private int post(String content, Charset encoding) throws IOException, InterruptedException {
    return send(WriteKind.POST, content, encoding);
  }

  private int send(WriteKind kind, String content, Charset encoding)
      throws IOException, InterruptedException {
    Path file = Files.writeString(folder.resolve("posts.csv"), content, encoding);
    try (Nearwatch client = Nearwatch.at(gateway.url()).patience(Duration.ZERO).connect()) {
      var job =
          new FileImport(
              new Destination.Cluster(client),
              reader(kind),
              folder,
              run,
              !begun.add(run),
              ids,
              new PrintWriter(err));
      try {
        return job.run(file);
      } finally {
        job.explainResuming();
      }
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String batch = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      long recorded = RunRecord.fileOf(folder, run).toFile().length() / 16;
      unrecorded = Math.max(unrecorded, contents.size() + batch.lines().count() - recorded);
      exchange.sendResponseHeaders(status, 0);
      for (String line : (status == 200 ? batch : "").lines().toList()) {
        JsonNode write = Json.MAPPER.readTree(line);
        String id = write.path(write.has("key") ? "key" : "id").asText();
        if (!contents.computeIfAbsent(id, _ -> write).equals(write)) {
          String refusal = "{\"error\":{\"status\":409,\"detail\":\"the id was used before\"}}\n";
          exchange.getResponseBody().write(refusal.getBytes(UTF_8));
          continue;
        }
        boolean known = positions.putIfAbsent(id, positions.size() + 1) != null;
        JsonNode receipt =
            Json.MAPPER
                .createObjectNode()
                .put("id", id)
                .put("position", positions.get(id))
                .put("duplicate", known);
        exchange.getResponseBody().write((receipt + "\n").getBytes(UTF_8));
      }
    }
  }
}
