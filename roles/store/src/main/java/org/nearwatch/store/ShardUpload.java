package org.nearwatch.store;

import java.io.IOException;
import java.util.List;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.replica.ChunkSender;
import org.nearwatch.replica.Lender;
import org.nearwatch.replica.Message;
import org.nearwatch.store.index.Scar;
import org.nearwatch.store.index.SegmentFile;

/**
 * Sends a checkpoint: its length and the positions of any scars, its bytes, and then its segments
 * as they are on the disk. It writes nothing, so it works on a full disk.
 */
final class ShardUpload implements Lender.Upload {
  private final Env env;
  private final Link link;
  private final ChunkSender chunks;
  private final ShardCopy copy;
  private final List<SegmentFile> files;
  private final List<Scar> scars;
  private int filesSent;
  private int blocksSent;
  private boolean reading;
  private boolean over;

  ShardUpload(Env env, Link link, ShardCopy copy, ShardCheckpoint checkpoint) {
    this.env = env;
    this.link = link;
    this.copy = copy;
    WireWriter head = checkpoint.writeAll(new WireWriter());
    chunks = new ChunkSender(link, head.array(), head.size());
    files = checkpoint.image().files();
    scars = copy.scars();
    copy.shelf.hold(files);
    WireWriter begin = Message.BEGIN.start().varint(head.size());
    if (!scars.isEmpty()) {
      Scar.positionsOf(scars).write(begin);
    }
    link.send(begin);
    send();
  }

  @Override
  public void onCredit() {
    chunks.onCredit();
    send();
  }

  @Override
  public void cancel() {
    if (!over && !reading) {
      copy.shelf.release(files);
    }
    over = true;
  }

  private void send() {

    if (over || !chunks.sendState() || reading) {
      return;
    }
    if (filesSent == files.size()) {
      link.send(Message.END.start());
      cancel();
      return;
    }
    SegmentFile file = files.get(filesSent);
    int first = blocksSent;
    reading = true;
    env.loop().offload(() -> read(file, first), chunk -> onRead(file, chunk), this::onDamage);
  }

  /** It blocks. */
  private byte[] read(SegmentFile file, int first) throws IOException {
    for (Scar scar : scars) {
      if (scar.file().equals(file)) {
        return scar.readChunk(env.disk(), first);
      }
    }
    return file.readChunk(env.disk(), first);
  }

  private void onRead(SegmentFile file, byte[] chunk) {
    reading = false;
    if (over) {
      copy.shelf.release(files);
      return;
    }
    chunks.send(Message.STATE.start().raw(chunk, 0, chunk.length));
    blocksSent += SegmentFile.CHUNK_BLOCKS;
    if (blocksSent >= file.blocks()) {
      blocksSent = 0;
      filesSent++;
    }
    send();
  }

  private void onDamage(IOException cause) {
    over = true;
    copy.shelf.release(files);
    copy.onDamage(cause);
    link.send(Message.LATER.start());
  }
}
