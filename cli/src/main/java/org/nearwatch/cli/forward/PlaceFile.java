package org.nearwatch.cli.forward;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.AlertQuery;
import org.nearwatch.client.Json;
import org.nearwatch.runtime.Durably;
import org.nearwatch.runtime.OwnerOnly;

/** The file in which one forwarder keeps its place. Safe for any thread. */
public final class PlaceFile implements Closeable {
  private static final String FORMAT = "nearwatch-forward 1";
  private static final int MOST_BYTES = 4096;

  private final Path file;

  /** Of a file beside it, since each save replaces the file itself. */
  private final FileChannel lock;

  private @Nullable AlertQuery saved;

  /** Takes the file, which need not exist, for this process. */
  public PlaceFile(Path given) throws IOException {
    file = Files.exists(given, NOFOLLOW_LINKS) ? given.toRealPath() : given.toAbsolutePath();
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IOException("--state must name a file, and " + given + " is none");
    } else if (Files.notExists(file.resolveSibling(""))) {
      throw new IOException("the folder of " + given + " does not exist");
    }
    lock = FileChannel.open(Path.of(file + ".lock"), Set.of(CREATE, WRITE), OwnerOnly.FILE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another forwarder is using " + given + "; each needs its own --state");
    }
  }

  /** The saved place, or {@code first} if there is no file yet. Both must be of one part. */
  public synchronized AlertQuery readOr(AlertQuery first) throws IOException {
    if (Files.notExists(file)) {
      return first;
    }
    JsonNode json = content();
    if (!json.path("format").asText().equals(FORMAT) || !json.path("position").isIntegralNumber()) {
      throw new IOException(
          file
              + " is damaged, or is not a state that this release's forward has saved. To begin"
              + " anew, delete it, and give --after a position whose alerts have been taken");
    } else if (!json.path("part").asText().equals(partOf(first))) {
      throw new IOException(
          ("%s is the place of --part %s, and says nothing of part %s. Give the new part another"
                  + " --state, and --after the lowest position in the old parts' files")
              .formatted(file, json.path("part").asText(), partOf(first)));
    }
    saved =
        AlertQuery.after(json.path("position").asLong())
            .inRun(json.path("run").textValue())
            .inPart(first.part(), first.parts());
    return saved;
  }

  /** The parser's message would quote the file, which by a slip may be the secret's. */
  private JsonNode content() throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return Json.MAPPER.readTree(new String(in.readNBytes(MOST_BYTES), UTF_8));
    } catch (JsonProcessingException _) {
      return MissingNode.getInstance();
    }
  }

  synchronized boolean isEmpty() {
    return saved == null;
  }

  /** Once this returns, the place outlasts a power cut. The present is no place, and is ignored. */
  synchronized void save(AlertQuery place) throws IOException {
    if (place.after().isPresent() && !place.equals(saved) && lock.isOpen()) {
      JsonNode json =
          Json.MAPPER
              .createObjectNode()
              .put("format", FORMAT)
              .put("part", partOf(place))
              .put("position", place.after().getAsLong())
              .put("run", place.run());
      try {
        Durably.replace(file, json + "\n");
      } catch (IOException e) {
        throw new IOException("the place cannot be saved in " + file + ": " + e, e);
      }
      saved = place;
    }
  }

  private static String partOf(AlertQuery query) {
    return query.part() + "/" + query.parts();
  }

  @Override
  public synchronized void close() throws IOException {
    lock.close();
  }
}
