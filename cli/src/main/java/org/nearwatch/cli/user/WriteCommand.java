package org.nearwatch.cli.user;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Json;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Receipt;
import org.nearwatch.importer.Destination;
import org.nearwatch.importer.Import;
import org.nearwatch.importer.ImportOptions;
import org.nearwatch.importer.Keywords;
import org.nearwatch.importer.LoadOptions;
import org.nearwatch.importer.WriteKind;
import org.nearwatch.values.Typed;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Sends one write given by options, or all those in a file. */
public abstract sealed class WriteCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ConnectionOptions connection;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "CSV, NDJSON, JSON or GeoJSON, gzipped or not; - for stdin.")
  @Nullable Path file;

  @Option(names = "--lat", description = "Latitude in decimal degrees.")
  @Nullable String lat;

  @Option(names = "--lon", description = "Longitude in decimal degrees.")
  @Nullable String lon;

  @Option(names = "--keywords", description = "Words or phrases, with commas between.")
  List<String> keywords = new ArrayList<>();

  @Option(
      names = "--resume",
      paramLabel = "RUN",
      description = "Repeat a run of FILE that failed, under the name that it gave.")
  @Nullable UUID resume;

  @Option(
      names = "--lifetime",
      paramLabel = "SECONDS",
      description = "After how long it expires. The cluster needs a store.")
  @Nullable Integer lifetimeSeconds;

  @Mixin ImportOptions reading;

  @Option(
      names = "--dry-run",
      description = "Check and print the writes, but send nothing. It needs no cluster.")
  boolean dryRun;

  abstract WriteKind kind();

  /** Adds the fields that only this kind of write has. */
  abstract void addOwnFields(ObjectNode fields) throws IOException;

  Import job(Destination destination, PrintWriter out, PrintWriter err) throws IOException {
    return reading.adding(kind(), resume, destination, out, err);
  }

  static void putJson(ObjectNode fields, String name, @Nullable String json) {
    try {
      fields.set(name, json == null ? null : Json.verbatim(json));
    } catch (IOException e) {
      throw new IllegalArgumentException("--" + name + " must be JSON, got '" + json + "'", e);
    }
  }

  void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new ParameterException(spec.commandLine(), otherwise);
    }
  }

  static void putKeywords(ObjectNode fields, String name, List<String> typed) {
    for (String keyword : Keywords.in(String.join("\n", typed))) {
      fields.withArrayProperty(name).add(keyword);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    PrintWriter err = spec.commandLine().getErr();
    ObjectNode fields = givenFields();
    require(
        fields.isEmpty() != (file == null),
        "Give either a FILE, or --lat, --lon and the other fields.");
    if (file != null) {
      return importFile(file, out, err);
    }
    require(resume == null, "--resume needs a FILE.");
    require(!reading.namesColumns(), "--column needs a FILE.");
    if (dryRun) {
      new Destination.DryRun().send(kind(), fields).join();
      out.println(Json.escape(fields.toString(), Typed.UNPRINTABLE));
      return 0;
    }
    try (Nearwatch client = connection.open()) {
      Receipt receipt = new Destination.Cluster(client).send(kind(), fields).join();
      out.println(Typed.printable(receipt.id()));
      err.println(
          (receipt.duplicate() ? "there already" : "stored")
              + ", at position "
              + receipt.position());
      return 0;
    }
  }

  /** If it fails, the client is not closed, which would wait out every batch still queued. */
  private int importFile(Path source, PrintWriter out, PrintWriter err)
      throws IOException, InterruptedException {
    if (dryRun) {
      return job(new Destination.DryRun(), out, err).run(source);
    }
    Nearwatch client = connection.open();
    Import job = job(new Destination.Cluster(client), out, err);
    var lastWord = new Thread(job::explainResuming);
    Runtime.getRuntime().addShutdownHook(lastWord);
    int status = job.run(source);
    client.close();
    if (status == 0) {
      Runtime.getRuntime().removeShutdownHook(lastWord);
    }
    return status;
  }

  private ObjectNode givenFields() throws IOException {
    ObjectNode fields = Json.MAPPER.createObjectNode();
    if (lat != null) {
      fields.put("lat", Typed.degrees("lat", lat));
    }
    if (lon != null) {
      fields.put("lon", Typed.degrees("lon", lon));
    }
    putKeywords(fields, "keywords", keywords);
    addOwnFields(fields);
    if (lifetimeSeconds != null) {
      require(lifetimeSeconds > 0, "--lifetime must be above 0, got " + lifetimeSeconds + ".");
      require(
          file == null,
          "--lifetime would make a FILE's rows differ at each load; give it a column expires_at"
              + (this instanceof SubscribeCommand
                  ? "."
                  : ", or set the cluster's post_lifetime_seconds."));
      Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
      fields.put("expires_at", now.plusSeconds(lifetimeSeconds).toString());
    }
    return fields.removeNulls();
  }

  /** {@code nearwatch post}. */
  @Command(name = "post", description = "Send a post, or a file of them, and print the ids.")
  public static final class PostCommand extends WriteCommand {
    @Option(names = "--text", description = "What the post says, as plain text.")
    @Nullable String text;

    @Option(names = "--id", description = "An id of your own, which makes a repeat harmless.")
    @Nullable String id;

    @Option(names = "--data", paramLabel = "JSON", description = "Any JSON to return with it.")
    @Nullable String data;

    @Option(
        names = "--attributes",
        paramLabel = "JSON",
        description = "What filters can test, as in '{\"price\": 80}'.")
    @Nullable String attributes;

    @Option(
        names = "--replace",
        description =
            "Replace the live post with the same id, if it differs. The cluster needs a store.")
    boolean replace;

    @Mixin LoadOptions load;

    @Override
    Import job(Destination destination, PrintWriter out, PrintWriter err) throws IOException {
      return replace
          ? reading.replacing(load, connection.credentials.token, destination, out, err)
          : super.job(destination, out, err);
    }

    @Override
    WriteKind kind() {
      return replace ? WriteKind.PUT : WriteKind.POST;
    }

    @Override
    void addOwnFields(ObjectNode fields) {
      fields.put("text", text).put("id", id);
      putJson(fields, "data", data);
      putJson(fields, "attributes", attributes);
      require(!replace || id != null || file != null, "--replace needs an --id, or a FILE.");
      require(
          !load.areGiven() || (replace && file != null),
          "--ledger, --whole, --source, --max-withdrawals, --ignore-changes, --numbers and --texts"
              + " need --replace and a FILE.");
      require(!replace || resume == null, "With --replace, just run it again, without --resume.");
    }
  }

  /** {@code nearwatch subscribe}. */
  @Command(name = "subscribe", description = "Subscribe once, or from a file, and print the ids.")
  public static sealed class SubscribeCommand extends WriteCommand {
    @Option(
        names = {"-k", "--k"},
        description = "How many of the nearest posts to keep: 1 to 20.")
    @Nullable Integer k;

    @Option(names = "--key", description = "A key of your own, which makes a repeat harmless.")
    @Nullable String key;

    @Option(names = "--within", paramLabel = "METRES", description = "Match only posts this near.")
    @Nullable BigDecimal within;

    @Option(
        names = "--area",
        paramLabel = "JSON",
        description = "A GeoJSON Polygon or MultiPolygon, or '{\"bbox\": [W, S, E, N]}'.")
    @Nullable String area;

    @Option(
        names = "--where",
        paramLabel = "JSON",
        description = "A filter on attributes, as in '{\"price\": {\"max\": 100}}'.")
    @Nullable String where;

    @Option(names = "--all", description = "Keywords that a match must mention too.")
    List<String> all = new ArrayList<>();

    @Option(
        names = "--one-of",
        paramLabel = "KEYWORDS",
        description = "Keywords of which a match must mention one too. It may be repeated.")
    List<String> oneOf = new ArrayList<>();

    @Option(names = "--none", description = "Keywords that a match must not mention.")
    List<String> none = new ArrayList<>();

    @Option(
        names = "--language",
        description = "Find singulars and plurals too: de, en, es, fr, it, nl or pt.")
    @Nullable String language;

    @Option(
        names = "--existing",
        description = "Count live posts from before too. The cluster needs a store.")
    @Nullable Boolean existing;

    @Option(names = "--owner", description = "A label of your own, such as a user's id.")
    @Nullable String owner;

    @Option(names = "--alert", description = "Alert for every new match. -k may then be left out.")
    boolean alert;

    @Option(
        names = "--alert-drop",
        paramLabel = "ATTRIBUTE",
        description = "The same, and for a fall in this attribute too.")
    @Nullable String drop;

    @Option(names = "--paused", description = "Turn its alerts off.")
    @Nullable Boolean paused;

    @Option(
        names = "--data",
        paramLabel = "JSON",
        description = "Any JSON to return with it and its alerts.")
    @Nullable String data;

    @Override
    WriteKind kind() {
      return WriteKind.SUBSCRIBE;
    }

    @Override
    void addOwnFields(ObjectNode fields) {
      fields
          .put("k", k)
          .put("key", key)
          .put("within_m", within)
          .put("existing", existing)
          .put("language", language)
          .put("owner", owner)
          .put("paused", paused);
      if (alert || drop != null) {
        fields.putObject("alert").put("drop", drop).removeNulls();
      }
      putJson(fields, "data", data);
      putJson(fields, "where", where);
      putJson(fields, "area", area);
      putKeywords(fields, "all", all);
      for (String typed : oneOf) {
        Keywords.in(typed).forEach(fields.withArrayProperty("all").addArray()::add);
      }
      putKeywords(fields, "none", none);
    }
  }

  /** {@code nearwatch resubscribe}. */
  @Command(
      name = "resubscribe",
      description =
          "Put another search in the place of a subscription's, or of each in a file. The cluster"
              + " needs a store.")
  public static final class ResubscribeCommand extends SubscribeCommand {
    @Option(names = "--id", description = "The subscription's id.")
    @Nullable String id;

    @Override
    WriteKind kind() {
      return WriteKind.RESUBSCRIBE;
    }

    @Override
    void addOwnFields(ObjectNode fields) {
      super.addOwnFields(fields.put("id", id));
      require(id != null || file != null, "Give an --id, or a FILE.");
    }
  }
}
