package org.nearwatch.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a load by id withdraws, as its dry run shows. An apostrophe stands for a double quote. */
class ReplacingImportTest {
  private static final String HEADER = "id,lat,lon,text,expires_at\n";
  private static final String PREVIOUS = HEADER + "a,1,2,bike,\nb,1,2,sofa,\nc,1,2,desk,\n";

  private final Path folder;
  private final StandInSite site;

  ReplacingImportTest(@TempDir Path folder) {
    this.folder = folder;
    site = new StandInSite(folder);
  }

  @Test
  void onlyTheIdsThatAreGoneAreWithdrawnAndEachOnce() throws Exception {
    assertThat(load(PREVIOUS + "c,1,2,desk,\nd,1,2,lamp,soon\n", HEADER + "b,1,2,couch,\n"))
        .isZero();
    assertThat(withdrawn()).containsExactly("a", "c", "d");
    assertThat(site.err.toString()).contains("1 good, 3 to withdraw, 0 rejected");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + "a,,,bike,\nb,1,2,sofa,\n",
        HEADER + "a,1,2,bike,soon\nb,1,2,sofa,\n",
        "{'lat':'north','id':'a'}\n{'id':'b','lat':1,'lon':2,'text':'sofa'}",
        "{'type':'Feature','id':'a','geometry':null}\n{'id':'b','lat':1,'lon':2,'text':'sofa'}",
      })
  void aRejectedRowKeepsItsPost(String tonight) throws Exception {
    assertThat(load(PREVIOUS, tonight)).isOne();
    assertThat(withdrawn()).containsExactly("c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER,
        HEADER + ",1,2,bike,\nb,1,2,sofa,\n",
        HEADER + "a,1,2,bike,\nb,1",
        "{'id':'b','lat':1,'lon':2,'text':'sofa'}\n{'id':'a','la",
      })
  void anExportThatMayLackLivePostsWithdrawsNone(String tonight) throws Exception {
    assertThat(load(PREVIOUS, tonight)).isOne();
    assertThat(withdrawn()).isEmpty();
    assertThat(site.err.toString()).contains("the file is refused, and nothing was sent");
  }

  @Test
  void ofTwoDifferentRowsWithOneIdOnlyTheFirstIsPut() throws Exception {
    assertThat(load(PREVIOUS, PREVIOUS + "a,1,2,bike,\na,1,2,car,\n")).isOne();
    assertThat(site.err.toString())
        .contains("line 6: an earlier row has the id \"a\"", "4 good, 1 rejected");
    assertThat(site.out.toString()).doesNotContain("car");
  }

  @Test
  void rowsThatJavaHashesAlikeStillDiffer() throws Exception {
    assertThat(load(PREVIOUS, PREVIOUS + "d,1,2,flat 1a,\nd,1,2,flat 2B,\n")).isOne();
    assertThat(site.out.toString()).contains("flat 1a").doesNotContain("flat 2B");
  }

  @Test
  void aRowThatHasExpiredIsWithdrawnAndNotPut() throws Exception {
    String tonight =
        HEADER + "a,1,2,bike,2020-01-01T00:00+02\nb,1,2,sofa,2999-01-01T00:00Z\nc,1,2,desk,\n";
    assertThat(load(PREVIOUS, tonight)).isZero();
    assertThat(withdrawn()).containsExactly("a");
    assertThat(site.out.toString()).contains("sofa").doesNotContain("bike");
    assertThat(site.err.toString()).contains("rows that expired before", "2 good, 1 to withdraw");
  }

  private int load(String previous, String tonight) throws Exception {
    String ledger = "--ledger=" + Files.createDirectory(folder.resolve("ledger"));
    var _ = site.load(site.save(previous), ledger);
    return site.load(site.save(tonight), ledger, "--whole", "--dry-run");
  }

  private List<String> withdrawn() {
    return site.out
        .toString()
        .lines()
        .filter(line -> line.contains("withdraw"))
        .map(line -> line.replaceAll(".*\"id\":\"(.*)\"}", "$1"))
        .toList();
  }
}
