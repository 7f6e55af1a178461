package org.nearwatch.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.values.Notation;

/** A nightly load withdraws what was sold, and nothing else. An apostrophe is a double quote. */
class LoadPlanTest {
  private static final String HEADER = "id,lat,lon,text,price\n";
  private static final String ROW = "n%d,1,2,car,12500\n";
  private static final String OBJECT = "{'id':'n%d','lat':1,'lon':2,'text':'car'}\n";
  private static final String EXPIRING = "id,lat,lon,text,expires_at\n";

  private final Path folder;
  private final StandInSite site;

  LoadPlanTest(@TempDir Path folder) {
    this.folder = folder;
    site = new StandInSite(folder);
  }

  @Test
  void anUnusualShareNeedsTheOptionThatItsRefusalNames() throws Exception {
    String ledger = loadFirst(table(0, 100));
    assertThat(refusalOf(table(60, 100), ledger))
        .contains("withdraw 60 of 100 listings", "add --max-withdrawals 60\n");
    assertThat(refusalOf(table(60, 100), ledger, "--max-withdrawals=59")).contains("60 of 100");
    assertThat(refusalOf(table(1000, 2000), ledger)).contains("100 of 100");
    assertThat(loadWhole(table(60, 100), ledger, "--max-withdrawals=60")).isZero();
    assertThat(site.posts).hasSize(40);
    assertThat(loadWhole(table(60, 100), ledger)).as("a repeat withdraws none").isZero();
  }

  @Test
  void aDryRunShowsTheWithdrawalsThatItWouldRefuse() throws Exception {
    assertThat(refusalOf(table(60, 100), loadFirst(table(0, 100)), "--dry-run"))
        .contains("--max-withdrawals 60");
    assertThat(site.out.toString().lines())
        .filteredOn(line -> line.contains("withdraw"))
        .hasSize(60);
  }

  @ParameterizedTest
  @CsvSource({"100, 20, 100", "100, 0, 95", "100, -10, 85", "3, 0, 1"})
  void anOrdinaryNightNeedsNoLimit(int before, int from, int to) throws Exception {
    assertThat(loadWhole(table(from, to), loadFirst(table(0, before)))).isZero();
    assertThat(site.posts).hasSize(to - from);
  }

  @ParameterizedTest
  @ValueSource(ints = {99, 95, 90})
  void aFileThatDoesNotProveItsEndWithdrawsNone(int kept) throws Exception {
    String ledger = loadFirst(table(0, 100));
    assertThat(site.err.toString()).contains("will need --rows or --whole");
    for (String export :
        List.of(table(0, kept), rows(OBJECT, 0, kept), table(-30, kept), table(100 - kept, 100))) {
      assertThat(refusalOf(export, ledger, "--max-withdrawals=100"))
          .contains("does not prove its end", "--rows", "--whole")
          .doesNotContain("--rows " + kept);
    }
    assertThat(load(table(0, 101), ledger)).as("no row is missing").isZero();
  }

  @Test
  void aFileProvesItsEndOrItsCallerVouchesForIt() throws Exception {
    String ledger = loadFirst(table(0, 100));
    assertThat(refusalOf(table(0, 99), ledger, "--rows=100")).contains("has 99 rows");
    assertThat(load(table(0, 97), ledger, "--whole")).isZero();
    assertThat(load(table(0, 94), ledger, "--rows=94")).isZero();
    assertThat(load(table(0, 88) + "(88 rows)\n", ledger)).isZero();
    String array = rows(OBJECT, 0, 82).lines().collect(joining(",", "[", "]"));
    assertThat(load(array, ledger)).isZero();
    assertThat(site.posts).hasSize(82);
  }

  @Test
  void norForAnExportOfSeveralGzipMembers() throws Exception {
    String ledger = loadFirst(table(0, 100));
    assertThat(site.load(packed(table(0, 99)), ledger, "--whole")).as("one member").isZero();
    Path both = packed(table(0, 90), rows(ROW, 90, 98));
    assertThat(site.load(both, ledger, "--whole")).isOne();
    assertThat(site.load(both, ledger, "--rows=98")).isZero();

    assertThat(site.load(packed(table(0, 90)), ledger, "--whole")).isOne();
    assertThat(site.err.toString()).contains("several gzip members", "--rows");
    assertThat(site.posts).hasSize(98);
  }

  private Path packed(String... members) throws IOException {
    Path file = Files.createTempFile(folder, "export", ".gz");
    for (String member : members) {
      try (var out = new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.APPEND))) {
        out.write(member.getBytes(UTF_8));
      }
    }
    return file;
  }

  @Test
  void nobodyCanVouchForAPipe() throws Exception {
    assertThat(site.load(Path.of("/dev/null"), loadFirst(table(0, 2)), "--whole")).isOne();
    assertThat(site.err.toString()).contains("--whole cannot be known of a pipe");
  }

  @Test
  void aFileMustEndAsTheOneBeforeItDid() throws Exception {
    String whole = table(0, 50) + "(50 rows)\n";
    String ledger = loadFirst(whole);
    for (int size = whole.length() - 80; size < whole.length() - "s)\n".length(); size++) {
      assertThat(refusalOf(whole.substring(0, size), ledger)).containsAnyOf("ended early", "line");
    }
    assertThat(refusalOf(table(0, 50).strip(), loadFirst(table(0, 50))))
        .contains("without a line break", "--rows");
  }

  @Test
  void aWriterThatEndsNoFileWithALineBreakShowsACutInOtherWays() throws Exception {
    String ledger = loadFirst(table(0, 50).strip());
    assertThat(refusalOf(table(0, 50).replaceFirst("500\n$", ""), ledger))
        .contains("first part of a value");
    String block = (table(0, 50) + "new,1,2,car," + "9".repeat(4096)).substring(0, 4096);
    assertThat(refusalOf(block)).contains("4 KiB");
    assertThat(load(table(0, 51).strip(), ledger)).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'exceededTransferLimit':true",
        "'properties':{'exceededTransferLimit':true}",
        "'numberMatched':2",
        "'links':[{'rel':'next'}]"
      })
  void onePageOfACollectionIsNoExport(String member) throws Exception {
    String page =
        "{'type':'FeatureCollection','features':[{'type':'Feature','id':'n0','geometry':"
            + "{'type':'Point','coordinates':[2,1]},'properties':{'text':'car'}}],"
            + member
            + "}";
    assertThat(refusalOf(page, loadFirst(table(0, 2)), "--whole")).contains("may have ended early");
    assertThat(load(page)).isZero();
  }

  @Test
  void anErrorMessageIsNoExportNorTheEndOfOne() throws Exception {
    String error = "{'id':'unauthorized','message':'The token has expired.'}\n";
    String ledger = loadFirst(rows(OBJECT, 0, 3));
    assertThat(refusalOf(error, ledger)).contains("no row is good");
    assertThat(refusalOf(rows(OBJECT, 0, 2) + error, ledger)).contains("ended early");
    assertThat(refusalOf(table(0, 2) + "n2,1,2,car,1\0\0", ledger)).contains("zero bytes");
  }

  @Test
  void anExportWithNoRowsIsTakenOnlyOnItsWritersWord() throws Exception {
    String ledger = loadFirst(table(0, 2));
    assertThat(refusalOf("[]", ledger, "--whole")).contains("add --rows 0\n");
    assertThat(load("[]", ledger, "--rows=0")).isZero();
    assertThat(site.posts).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4006381333931       | 4.00638E+12
          4006381333931       | 4,00638E+12
          4006381333931       | 4.006381333931E12
          100000              | 1e+05
          71                  | 71.0
          0071                | 71
          1234567             | 1,234,567
          12.10               | 12.1
          1234567890123456789 | 1234567890123450000
          1234567890123456789 | 1234567890123456800
          3-12                | 12-Mar
          c7                  | #N/A
          c7                  | #BEZUG!
          c7                  | ########
          c7                  | nan
          c7                  | None
          c7                  | <NA>
          c7                  | undefined
          """)
  void aMangledIdIsNoId(String id, String mangled) throws Exception {
    String export = "id;lat;lon;text\n%s;1;2;car\n12e345;1;2;van\n";
    String ledger = loadFirst(export.formatted(id));
    assertThat(refusalOf(export.formatted(mangled), ledger)).contains(mangled, "--ids text");
    assertThat(loadWhole(export.formatted(mangled), ledger, "--ids=text")).isZero();
    assertThat(site.posts).containsOnlyKeys(mangled, "12e345");

    assertThat(loadWhole(export.formatted(id), ledger)).isZero();
    assertThat(site.posts).containsOnlyKeys(id, "12e345");
  }

  @Test
  void aRunningRowWinsOverAnExpiredOneWithItsId() throws Exception {
    String running = "a,1,2,car,2999-01-01T00:00Z\n";
    String ledger = loadFirst(EXPIRING + running);
    assertThat(load(EXPIRING + "a,1,2,car,2020-01-01T00:00Z\n" + running, ledger)).isOne();
    assertThat(site.posts).containsOnlyKeys("a");
    assertThat(site.alerts).isEmpty();
  }

  @Test
  void aRowHasExpiredOnlyIfBothClocksSaySo() throws Exception {
    Instant now = Instant.now();
    String export =
        EXPIRING
            + "a,1,2,car,%s\nb,1,2,car,%s\n"
                .formatted(now.minusSeconds(3600), now.plusSeconds(3600));
    site.time = now.minusSeconds(7200);
    assertThat(load(export)).isZero();
    assertThat(site.posts).containsOnlyKeys("a", "b");
    site.time = now.plusSeconds(7200);
    assertThat(load(export)).isZero();
    assertThat(site.posts).containsOnlyKeys("b");
  }

  @Test
  void expiredRowsCountAsWithdrawalsOnlyWhileTheirPostsAreLive() throws Exception {
    String expired = EXPIRING + rows("n%d,1,2,car,2020-01-01T00:00Z\n", 0, 50);
    assertThat(load(expired, loadFirst(expired))).isZero();
    assertThat(load(table(0, 50))).isZero();
    assertThat(refusalOf(expired)).contains("50 of 50");
  }

  @Test
  void anExportThatIsWrittenAnewDuringItsLoadIsLoadedAsItWas() throws Exception {
    String ledger = loadFirst(table(0, 20_000));
    Path export = site.save(table(0, 20_000));
    site.beforeEachWrite =
        () -> {
          site.beforeEachWrite = () -> {};
          try {
            Files.writeString(export, table(0, 10));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    assertThat(site.load(export, ledger)).isZero();
    assertThat(site.err.toString()).contains("20,000 unchanged, 0 withdrawn");
  }

  @Test
  void aLoadSaysWhenTheClustersLifetimeWillRemoveUnchangedRows() throws Exception {
    String ledger = loadFirst(table(0, 3));
    site.lifeEnd = Instant.parse("2099-01-01T00:00:00Z");

    assertThat(site.load(site.save(table(0, 3)), ledger)).isZero();

    assertThat(site.err.toString()).contains("unchanged rows leave from 2099-01-01T00:00:00Z on");
  }

  @Test
  void aFileThatChangesAfterItWasOpenedIsNeverReadInItsNewForm() throws Exception {
    Path export = site.save(table(0, 3));
    try (FileText text = FileText.of(export)) {
      assertThat(text.open().readLine()).startsWith("id,");
      Files.writeString(export, "more", APPEND);
      assertThatThrownBy(text::requireAtRest).hasMessageContaining("still being written");
      for (String other : List.of(table(1, 4), table(0, 2))) {
        Files.writeString(export, other);
        assertThatThrownBy(text::open).hasMessageContaining("was changed");
      }
    }
  }

  @Test
  void aRowWithABadLocationStillShowsItsId() throws Exception {
    String unplaced = "{'id':'n%d','text':'car','location':{'city':'Ulm'}}\n";
    String ledger = loadFirst(rows(OBJECT, 0, 9));
    Path tuesday = site.save(rows(unplaced, 1, 2) + rows(OBJECT, 2, 9));
    assertThat(site.load(tuesday, ledger, "--whole")).isOne();
    assertThat(site.posts).hasSize(8).containsKey("n1");
    assertThat(loadWhole(rows(OBJECT, 2, 9), ledger)).isZero();
    assertThat(site.posts).hasSize(7);
  }

  @Test
  void aLedgerThatIsMissingOrDamagedRefusesTheLoad() throws Exception {
    Path ledger = folder.resolve("ledger");
    assertThat(refusalOf(table(0, 9), "--ledger=" + ledger)).contains("mkdir");
    assertThat(load(table(0, 9), "--ledger=" + Files.createDirectory(ledger))).isZero();
    try (Stream<Path> entries = Files.list(ledger)) {
      Path entry = entries.toList().getFirst();
      byte[] bytes = Files.readAllBytes(entry);
      bytes[bytes.length - 8] ^= 1;
      Files.write(entry, bytes);
    }
    assertThat(refusalOf(table(1, 10), "--ledger=" + ledger)).contains("is damaged");
  }

  @Test
  void aLoadClaimsItsTokensSourceOrTheNamedOne() throws Exception {
    for (String options :
        List.of(
            "--token=a",
            "--token=a",
            "--token=b",
            "--token=a --source=Zoë",
            "--token=b --source=Zoë")) {
      assertThat(load(table(0, 1), options.split(" "))).isZero();
    }
    assertThat(site.sources).extracting(site.sources::indexOf).containsExactly(0, 0, 2, 3, 3);
  }

  @Test
  void aLoadThatCannotBeFencedSendsNothing() throws Exception {
    try (var gateway = new StandInSource()) {
      site.gateway = gateway;
      gateway.canFence = false;
      assertThat(load(table(0, 1))).isOne();
    }
    assertThat(site.err.toString()).contains("finalize");
    assertThat(site.posts).isEmpty();
  }

  @Test
  void theFooterOfTheFirstOfTwoTablesProvesNothing() throws Exception {
    String first = table(0, 99) + "(99 rows)\n";
    assertThat(refusalOf(first, loadFirst(first + table(99, 100) + "(1 row)\n")))
        .contains("does not prove its end");
  }

  @Test
  void anExpiredRowNeedsNoOtherGoodValue() throws Exception {
    String sold = "{'id':'n0','lat':null,'expires_at':'2020-01-01T00:00Z'}\n";
    assertThat(load(sold + rows(OBJECT, 1, 2), loadFirst(rows(OBJECT, 0, 2)))).isZero();
    assertThat(site.posts).containsOnlyKeys("n1");
  }

  @Test
  void aLiveFeedEditsAndSellsWhatItHasListed() throws Exception {
    String feed =
        rows(OBJECT, 0, 2)
            + rows(OBJECT, 0, 1).replace("car", "van")
            + "{'id':'n1','expires_at':'2020-01-01T00:00Z'}\n";
    feed(feed);
    assertThat(site.posts.values())
        .extracting(post -> post.path("text").asText())
        .containsExactly("van");
  }

  @Test
  void aLoadThatWaitsForItsClaimYieldsToALaterOneInItsLedger() throws Exception {
    assertLaterLoadWins("--ledger=" + Files.createDirectory(folder.resolve("ledger")));
  }

  @Test
  void aLoadThatWaitsForItsClaimYieldsToALaterOneWithoutALedger() throws Exception {
    assertLaterLoadWins();
  }

  private void assertLaterLoadWins(String... options) throws Exception {
    try (var gateway = new StandInSource()) {
      site.gateway = gateway;
      gateway.duringNextCall.set(
          () -> assertDoesNotThrow(() -> load(table(0, 1).replace("car", "van"), options)));
      assertThat(load(table(0, 1), options)).isOne();
    }
    assertThat(site.err.toString()).contains("a later load has begun");
    assertThat(site.posts.toString()).as("the later load's post").contains("van");
  }

  @Test
  void aLoadWithdrawsWhatARestoreHasBroughtBack() throws Exception {
    String ledger = "--ledger=" + Files.createDirectory(folder.resolve("ledger"));
    assertThat(loadWhole(table(0, 2), ledger)).isZero();
    var backup = Map.copyOf(site.posts);
    assertThat(loadWhole(table(1, 2), ledger)).isZero();
    site.restore(backup);
    assertThat(loadWhole(table(1, 2), ledger)).isZero();
    assertThat(site.posts).as("the posts after a restore").containsOnlyKeys("n1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void weeksOfSalesThatReturnNeedNoOptionOnceFinalizedAndSpareWhatWasListedSince(
      boolean wasFinalized) throws Exception {
    site.notesEqualPuts = wasFinalized;
    String ledger = loadInTurn(table(0, 100));
    var backup = Map.copyOf(site.posts);
    for (int sold = 10; sold <= 50; sold += 10) {
      assertThat(loadWhole(table(sold, 100), ledger)).isZero();
    }
    site.restore(backup);
    assertThat(loadWhole(table(1, 2).replace("car", "van"), "--source=other")).isZero();
    String tonight = table(0, 1) + rows(ROW, 50, 100);
    String[] options = {ledger};
    if (!wasFinalized) {
      assertThat(refusalOf(tonight, ledger)).contains("live again", "--max-withdrawals 48");
      assertThat(refusalOf(tonight, ledger, "--max-withdrawals=47")).contains("live again");
      options = new String[] {ledger, "--max-withdrawals=48"};
    }
    site.writesLeft = 60;
    assertThat(loadWhole(tonight, options)).isOne();
    site.writesLeft = Long.MAX_VALUE;

    assertThat(loadWhole(tonight, options)).as("%s", site.err).isZero();

    assertThat(site.posts).hasSize(52).containsKeys("n0", "n1");
    site.reads = 0;
    assertThat(loadWhole(tonight, ledger)).isZero();
    assertThat(site.reads).as("sold ones are read only in doubt").isEqualTo(51);
  }

  @Test
  void aLedgerThatHasDroppedItsOldestWithdrawalsSaysSoAfterARestore() throws Exception {
    String option = loadInTurn(table(0, 4));
    var backup = Map.copyOf(site.posts);
    assertThat(loadWhole(table(1, 4), option)).isZero();
    assertThat(loadWhole(table(2, 4), option)).isZero();
    try (var ledger = new LoadLedger(folder.resolve("ledger"))) {
      ledger.commit(Ending.Mark.END_OF_ROW, /* hasMembers= */ false);
      ledger.replaceEarlierLoads(0, new Export(site), 1);
    }
    site.restore(backup);
    assertThat(loadWhole(table(2, 4), option)).isZero();
    assertThat(site.posts).containsOnlyKeys("n0", "n2", "n3");
    assertThat(site.err.toString()).contains("the ledger has only its last");
  }

  @Test
  void aRestoreLetsNoLedgerWithdrawWhatHasMovedToAnotherExport() throws Exception {
    String north = loadInTurn(table(0, 2));
    String south = "--ledger=" + Files.createDirectory(folder.resolve("south"));
    var backup = Map.copyOf(site.posts);
    assertThat(loadWhole(table(1, 2), north)).isZero();
    assertThat(loadWhole(table(0, 1), south)).isZero();
    site.writesLeft = 0;
    assertThat(loadWhole(table(0, 1), south)).isOne();
    site.writesLeft = Long.MAX_VALUE;
    site.restore(backup);
    assertThat(loadWhole(table(0, 1), south)).isZero();
    assertThat(loadWhole(table(1, 2), north)).isZero();
    assertThat(site.posts).containsOnlyKeys("n0", "n1");
    assertThat(site.alerts).isEmpty();
  }

  @Test
  void aRestoreLetsNoLedgerWithdrawWhatAnotherWriterHasConfirmed() throws Exception {
    String north = loadInTurn(table(0, 2));
    var backup = Map.copyOf(site.posts);
    assertThat(loadWhole(table(1, 2), north)).isZero();
    site.restore(backup);
    assertThat(loadWhole(table(0, 1))).isZero();
    assertThat(loadWhole(table(1, 2), north)).isZero();
    assertThat(site.posts).as("the confirmed listings").containsOnlyKeys("n0", "n1");
  }

  @Test
  void aFinalizeAfterARestoreDoesNotShowWhatWasPutBeforeIt() throws Exception {
    site.notesEqualPuts = false;
    String north = loadInTurn(table(0, 2));
    var backup = Map.copyOf(site.posts);
    assertThat(loadWhole(table(1, 2), north)).isZero();
    site.restore(backup);
    assertThat(loadWhole(table(0, 1))).isZero();
    site.notesEqualPuts = true;
    assertThat(refusalOf(table(1, 2), north)).contains("live again");
  }

  @Test
  void aLiveFeedRejectsARowThatMayBeOnlyRespelled() throws Exception {
    String row = "{'id':'a','lat':1,'lon':2,'text':'desk','room':'%s'}\n";
    assertThat(load(row.formatted("2.10"))).isZero();
    feed(row.formatted("2.1"));
    assertThat(site.err.toString()).contains("line 1: room is", "--texts 'room'", "1 rejected");
    assertThat(site.posts.toString()).contains("\"2.10\"");
  }

  private void feed(String lines) throws Exception {
    var said = new PrintWriter(site.err);
    var reader =
        new Rows(
            new ColumnMapping(WriteKind.PUT, List.of(), new Notation(), said), new SyntaxMarks());
    var job = new ReplacingImport(site, reader, folder, new LoadOptions(), "feed", said, said);
    reader.read(new ByteArrayInputStream(Files.readAllBytes(site.save(lines))), true, folder, job);
    job.finish();
  }

  /** Gives the option that names their ledger. */
  private String loadInTurn(String... exports) throws Exception {
    String ledger = "--ledger=" + Files.createDirectory(folder.resolve("ledger"));
    for (String export : exports) {
      assertThat(load(export, ledger)).as("%s", site.err).isZero();
    }
    return ledger;
  }

  private static String table(int from, int to) {
    return HEADER + rows(ROW, from, to);
  }

  private static String rows(String form, int from, int to) {
    return IntStream.range(from, to).mapToObj(form::formatted).collect(joining());
  }

  /** Gives the option that names a new ledger, which has it. */
  private String loadFirst(String export) throws Exception {
    String ledger = "--ledger=" + Files.createTempDirectory(folder, "ledger");
    assertThat(load(export, ledger)).as("%s", site.err).isZero();
    return ledger;
  }

  private int loadWhole(String export, String... options) throws Exception {
    return load(
        export, Stream.concat(Stream.of(options), Stream.of("--whole")).toArray(String[]::new));
  }

  private int load(String export, String... options) throws Exception {
    return site.load(site.save(export), options);
  }

  /** What a load says, which must fail and change nothing. */
  private String refusalOf(String export, String... options) throws Exception {
    var before = Map.copyOf(site.posts);
    assertThat(load(export, options)).as("%s", site.err).isOne();
    assertThat(site.posts).isEqualTo(before);
    assertThat(site.err.toString()).contains("nothing was sent");
    return site.err.toString();
  }
}
