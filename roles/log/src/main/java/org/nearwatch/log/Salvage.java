package org.nearwatch.log;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.log.LogCheckpoint.Listed;

/** One attempt to open a checkpoint's {@link Ledger}, mending the files that are not sound. */
final class Salvage {
  interface Listener {
    void flawed(Ledger.FlawedException flaw);

    void opened(Ledger ledger);

    void failed(IOException cause);
  }

  private final Env env;
  private final Settings settings;
  private final List<Address> peers;
  private final LogCheckpoint checkpoint;
  private final Listener listener;

  Salvage(
      Env env,
      Settings settings,
      List<Address> peers,
      LogCheckpoint checkpoint,
      Listener listener) {
    this.env = env;
    this.settings = settings;
    this.peers = peers;
    this.checkpoint = checkpoint;
    this.listener = listener;
  }

  /**
   * For the disk's own checkpoint, of which no sound frame is replaced.
   *
   * @param known as in {@link Ledger#open}
   */
  void openOwn(List<Listed> known) {
    open(known, _ -> false, flaw -> mend(flaw, known, _ -> true, listener::failed));
  }

  /**
   * For the checkpoint of the first of the peers, and any {@link OlderTicks}. Files that were begun
   * here may be of another feed. So if mending the damage is not enough, that peer's frames replace
   * this node's. Only its holes and those in the older ticks are borne, since any other might hide
   * the place where two feeds meet.
   */
  void openCopy(List<Listed> known, FeedFetch.Fetched fetched) {
    List<Listed> theirs = fetched.checkpoint().files();
    Predicate<Hole> borne =
        hole ->
            fetched.holes().contains(hole)
                || theirs.stream().noneMatch(file -> file.name().equals(hole.name()));
    Salvage alone = new Salvage(env, settings, peers, fetched.checkpoint(), listener);
    open(
        known,
        _ -> false,
        flaw ->
            mend(
                flaw,
                known,
                borne,
                _ -> alone.replaceAll(flaw.files().stream().filter(theirs::contains).toList())));
  }

  private void mend(
      Ledger.FlawedException flaw,
      List<Listed> known,
      Predicate<Hole> borne,
      Consumer<IOException> otherwise) {
    listener.flawed(flaw);
    if (flaw.files().isEmpty()) {
      otherwise.accept(flaw);
    } else {
      mendEach(
          flaw.files(),
          null,
          failure ->
              open(known, borne, left -> otherwise.accept(failure == null ? left : failure)));
    }
  }

  /** A file that cannot be mended is left as it is, and keeps no other from being mended. */
  private void mendEach(
      List<Listed> files, @Nullable IOException failure, Consumer<@Nullable IOException> done) {
    if (files.isEmpty()) {
      done.accept(failure);
      return;
    }
    patch(
        files.subList(0, 1),
        /* ownFirst= */ true,
        failed ->
            mendEach(files.subList(1, files.size()), failed == null ? failure : failed, done));
  }

  /** The damaged files go first, so that a frame which nobody has ends the attempt early. */
  private void replaceAll(List<Listed> damaged) {
    List<Listed> all =
        Stream.concat(damaged.stream(), checkpoint.files().reversed().stream()).distinct().toList();
    patch(
        all,
        /* ownFirst= */ false,
        failure -> {
          if (failure == null) {
            open(List.of(), _ -> false, listener::failed);
          } else {
            listener.failed(failure);
          }
        });
  }

  private void patch(List<Listed> files, boolean ownFirst, Consumer<@Nullable IOException> done) {
    FeedState state;
    try {
      state = checkpoint.readState(settings, 0);
    } catch (MalformedException e) {
      done.accept(new IOException(LogCheckpoint.FILE + " is damaged: " + e.getMessage(), e));
      return;
    }
    var _ = new Patchwork(env, new FrameSources(env, peers, state, ownFirst), files, done);
  }

  private void open(
      List<Listed> known, Predicate<Hole> borne, Consumer<Ledger.FlawedException> flawed) {
    long salt = env.loop().random().nextLong();
    env.loop()
        .offload(
            () -> Ledger.open(env.disk(), settings, salt, checkpoint, known, borne),
            listener::opened,
            cause -> {
              if (cause instanceof Ledger.FlawedException flaw) {
                flawed.accept(flaw);
              } else {
                listener.failed(cause);
              }
            });
  }
}
