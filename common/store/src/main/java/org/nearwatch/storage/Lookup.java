package org.nearwatch.storage;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Asks for the live posts of some ids of one shard. An id of 30 bytes may have 448 KiB, so the
 * answer ends before the first whose posts would bring it over so many bytes. From format level 3
 * an id may be a {@link SubscriptionKey#asId key}, whose answer is the latest version of that
 * subscription, if it is live.
 *
 * @param needsFirst whether the first id is answered whatever it has
 * @param takesStandIns for posts that no node can read, as an edit does; it needs their level
 */
public record Lookup(List<byte[]> ids, int mostBytes, boolean needsFirst, boolean takesStandIns) {
  /** They take a store's loop a few milliseconds. */
  public static final int MAX_IDS = 4096;

  /** Gives an id's live posts. */
  public interface Source<E extends Exception> {
    List<Stored> postsOf(byte[] id) throws E;
  }

  public Lookup {
    if (ids.isEmpty() || ids.size() > MAX_IDS) {
      throw new MalformedException("a lookup cannot have " + ids.size() + " ids");
    }
  }

  public Lookup(List<byte[]> ids, int mostBytes, boolean needsFirst) {
    this(ids, mostBytes, needsFirst, /* takesStandIns= */ false);
  }

  WireWriter toAsk() {
    WireWriter out = new WireWriter().u8(StoreProtocol.Call.LOOK_UP.ordinal());
    out.list(ids, (id, _) -> out.bytes(id)).varint(mostBytes).bool(needsFirst);
    return takesStandIns ? out.bool(true) : out;
  }

  public static Lookup read(WireReader in) {
    return new Lookup(
        in.list(WireReader::bytes), in.varint(), in.bool(), in.hasMore() && in.bool());
  }

  public <E extends Exception> List<List<Stored>> answer(Source<E> source) throws E {
    List<List<Stored>> each = new ArrayList<>(ids.size());
    long bytes = 0;
    for (byte[] id : ids) {
      List<Stored> live = source.postsOf(id);
      bytes += Stored.bytes(live);
      if (bytes > mostBytes && !(needsFirst && each.isEmpty())) {
        break;
      }
      each.add(live);
    }
    return each;
  }

  List<List<Stored>> readAnswer(WireReader in) {
    List<List<Stored>> each = new ArrayList<>();
    while (each.size() < ids.size() && (in.hasMore() || (needsFirst && each.isEmpty()))) {
      each.add(in.list(Stored::read));
    }
    return each;
  }
}
