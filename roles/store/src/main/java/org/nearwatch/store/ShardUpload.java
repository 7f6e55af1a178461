package org.nearwatch.store;

import java.io.IOException;
import java.util.List;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.replica.Lender;
import org.nearwatch.replica.Message;
import org.nearwatch.store.index.SegmentFile;

/**
 * Sends a checkpoint: its length, its bytes, and then its segments as they are on the disk. It
 * writes nothing, so it works on a full disk.
 */
final class ShardUpload implements Lender.Upload {
  private final Env env;
  private final Link link;
  private final ShardCopy copy;
  private final WireWriter head;
  private final List<SegmentFile> files;
  private int credits = Message.WINDOW_CHUNKS;
  private int headSent;
  private int filesSent;
  private int blocksSent;
  private boolean reading;
  private boolean over;

  ShardUpload(Env env, Link link, ShardCopy copy, ShardCheckpoint checkpoint) {
    this.env = env;
    this.link = link;
    this.copy = copy;
    head = checkpoint.write(new WireWriter());
    files = checkpoint.image().files();
    copy.shelf.hold(files);
    link.send(Message.BEGIN.start().varint(head.size()));
    send();
  }

  @Override
  public void onCredit() {
    credits = Math.min(credits + 1, Message.WINDOW_CHUNKS);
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
    for (; !over && credits > 0 && headSent < head.size(); credits--) {
      int length = Math.min(Message.CHUNK_BYTES, head.size() - headSent);
      link.send(Message.STATE.start().raw(head.array(), headSent, length));
      headSent += length;
    }
    if (over || reading || credits == 0) {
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
    env.loop()
        .offload(
            () -> file.readChunk(env.disk(), first), chunk -> onRead(file, chunk), this::onDamage);
  }

  private void onRead(SegmentFile file, byte[] chunk) {
    reading = false;
    if (over) {
      copy.shelf.release(files);
      return;
    }
    link.send(Message.STATE.start().raw(chunk, 0, chunk.length));
    credits--;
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
