package org.nearwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Mistakes that are caught before anything is sent or started. */
class MainTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "pots | 2 | Did you mean: nearwatch post",
        "subscribe -k five | 2 | See `nearwatch subscribe --help`",
        "post --lat 1 --resume 1-1-1-1-1 | 2 | --resume needs a FILE",
        "post DIR | 1 | is a folder",
        "post --lat 1 --data= | 1 | --data must be JSON",
        "post --lat 1 --data {\"a\":1}} | 1 | --data must be JSON",
        "status --url http://localhost:99999 | 1 | needs a URL such as",
        "keys DIR/keys --api-host https://localhost | 1 | no scheme or port",
        "keys DIR/keys --api-host localhost:7700 | 1 | no scheme or port",
        "up --dir DIR --origin localhost | 1 | must be a scheme and a host",
        "node --name log-1 --dir DIR --without log-2,log-3 | 1 | run `nearwatch recover` once",
        "backup s3://bucket/monday --cluster DIR/c.json | 2 | got a URL that begins with s3://",
        "backup monday-03:00 --cluster DIR/c.json | 1 | does not exist",
        "restore DIR --dir file://DIR | 2 | must be a path on this machine",
        "keys gs://bucket/keys | 2 | must be a path on this machine",
        "post DIR/posts.csv --runs https://host/runs | 2 | must be a path on this machine",
        "recover --cluster DIR/c.json --name log-1 --dir DIR | 2 | --without",
      })
  void aMistakeGetsAShortAnswer(String command, int status, String message) {
    StringWriter err = new StringWriter();
    String[] args = command.split(" ", -1);
    for (int i = 0; i < args.length; i++) {
      args[i] = args[i].replace("DIR", folder.toString());
    }
    assertThat(Main.commandLine(args, List.of()).setErr(new PrintWriter(err)).execute(args))
        .isEqualTo(status);
    assertThat(err.toString()).startsWith("nearwatch: ").contains(message);
    assertThat(err.toString().lines()).hasSizeLessThan(4);
    assertThat(folder).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({
    "--token SECRET status",
    "--token=SECRET status",
    "stauts --token SECRET",
    "status --tokn SECRET",
    "status --token SECRET --token SECRET",
    "status --url --token=SECRET",
    "keys --token SECRET dir",
    "'--token SECRET\r status'",
    "status --token Bearer SECRET",
    "--token Bearer\tSECRET status",
  })
  void aMistakeRepeatsNoToken(String command) {
    StringWriter err = new StringWriter();
    String[] args = command.split(" ", -1);
    assertThat(Main.commandLine(args, List.of()).setErr(new PrintWriter(err)).execute(args))
        .isEqualTo(2);
    assertThat(err.toString()).startsWith("nearwatch: ").doesNotContain("SECRET");
  }
}
