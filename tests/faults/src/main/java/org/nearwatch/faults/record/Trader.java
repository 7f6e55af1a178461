package org.nearwatch.faults.record;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.RunHistory;

/** The clients whose posts leave again. */
record Trader(Inventor inventor, RecordingWriter writer, RecordingReader reader) {
  /** Each look-up waits for a tick of the log, so thousands in turn would take a minute. */
  private static final int READERS = 16;

  /** Some are repeated later, when their ids may have other posts. */
  void edit(int lines) throws InterruptedException {
    List<ClientWrite> edits = Stream.generate(inventor::edit).limit(lines).toList();
    reader.lookUp(writer.write(edits).getLast().id());
    if (Recorder.oneIn(4)) {
      Recorder.dawdle();
      writer.write(edits);
    }
  }

  /** Takes over many results, and then leaves them with fewer than k. */
  void deal() throws InterruptedException {
    List<ClientWrite.Put> stock = inventor.stock();
    writer.write(stock);
    Recorder.dawdle();
    writer.write(stock.stream().map(put -> inventor.withdrawal(put.post().id())).toList());
  }

  /** Reads each id that was put until it has no post that is to expire, and then the removals. */
  void readBack() throws InterruptedException {
    List<ClientWrite.Put> puts =
        reader.history().acks.stream()
            .map(RunHistory.Ack::write)
            .filter(ClientWrite.Put.class::isInstance)
            .map(ClientWrite.Put.class::cast)
            .toList();
    Set<ClientWrite.Post> expiring =
        puts.stream()
            .filter(put -> put.expiresAt() != null)
            .map(ClientWrite.Put::post)
            .collect(toSet());
    Set<String> ids = puts.stream().map(put -> put.post().id()).collect(toSet());
    List<Callable<String>> reads =
        ids.stream().<Callable<String>>map(id -> () -> readUntilSettled(id, expiring)).toList();
    try (var readers = Executors.newFixedThreadPool(READERS)) {
      for (Future<String> read : readers.invokeAll(reads)) {
        read.get();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    }
    if (!ids.isEmpty()) {
      reader.readRemovals(ids);
    }
  }

  private String readUntilSettled(String id, Set<ClientWrite.Post> expiring)
      throws InterruptedException {
    RunHistory.Lookup found;
    while ((found = reader.lookUp(id)) == null || expiring.contains(found.post())) {
      Thread.sleep(200);
    }
    return id;
  }
}
