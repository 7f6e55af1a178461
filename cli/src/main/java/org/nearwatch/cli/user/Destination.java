package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.nearwatch.client.Json;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Receipt;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.Line;
import org.nearwatch.gateway.json.WriteParser;

/** Where writes go: to a cluster, or in a dry run only through a gateway's checks. */
sealed interface Destination {
  CompletableFuture<Receipt> send(WriteKind kind, ObjectNode fields) throws InterruptedException;

  record Cluster(Nearwatch client) implements Destination {
    @Override
    public CompletableFuture<Receipt> send(WriteKind kind, ObjectNode fields)
        throws InterruptedException {
      return kind == WriteKind.POST ? client.post(fields) : client.subscribe(fields);
    }
  }

  /** It needs no cluster, and its receipts say nothing. */
  final class DryRun implements Destination {
    private final WriteParser parser =
        new WriteParser(new SplittableRandom(), () -> new Seal(new byte[32]));

    @Override
    public CompletableFuture<Receipt> send(WriteKind kind, ObjectNode fields) {
      try {
        check(kind, fields);
        return CompletableFuture.completedFuture(new Receipt("", 0, false));
      } catch (Problem problem) {
        return CompletableFuture.failedFuture(
            new IllegalArgumentException(problem.getMessage(), problem));
      }
    }

    /** Throws the {@link Problem} with which a gateway would answer. */
    Line.Good check(WriteKind kind, ObjectNode fields) {
      ObjectNode write = Json.MAPPER.createObjectNode().put("op", kind.op());
      byte[] line = write.setAll(fields).toString().getBytes(UTF_8);
      return parser.parse(null, line, 0, line.length);
    }
  }
}
