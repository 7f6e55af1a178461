package org.nearwatch.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Answers one link of a node that fetches or offers a copy. */
public abstract class Lender implements LinkHandler {
  /** Each takes time from the feed, and may hold a whole snapshot in the heap. */
  private static final int MAX_UPLOADS = 3;

  /** A node's copies, as its peers may see them. */
  public interface Holdings {
    /** Whether there is state here that is, or may soon become, this copy. */
    boolean mayHave(int id);

    /** Hears that a node has a spare copy, and says whether it may drop it. */
    boolean onOffer(int id, NodeSpec from, long planVersion);

    /** What this node's copy lacks, if the spare may be dropped provided that it lacks that too. */
    default byte @Nullable [] lacks(int id, NodeSpec from, long planVersion) {
      return null;
    }
  }

  /** Sends one copy, a chunk for each credit. It begins with {@link Message#WINDOW_CHUNKS}. */
  public interface Upload {
    void onCredit();

    void cancel();
  }

  /**
   * Counts the uploads of all of a node's links. The callers beyond a few are told to come later.
   */
  public static final class Slots {
    private int taken;
  }

  private final Slots slots;
  private final Holdings holdings;
  private @Nullable Upload upload;
  private boolean hasSlot;
  private boolean takesScars;

  protected Lender(Slots slots, Holdings holdings) {
    this.slots = slots;
    this.holdings = holdings;
  }

  /** Begins to send a copy that is at or past the position, or gives null if there is none. */
  protected abstract @Nullable Upload upload(Link link, int id, long leastPosition);

  /** Takes a request that is neither a fetch nor an offer. */
  protected void onOther(Message kind, Link link, WireReader in) {
    throw new MalformedException(kind + " is out of turn");
  }

  @Override
  public final void onMessage(Link link, WireReader in) {
    Message kind = Message.read(in);
    if (upload != null && kind == Message.MORE) {
      upload.onCredit();
    } else if (hasSlot) {
      throw new MalformedException(kind + " is out of turn");
    } else if (kind == Message.FETCH || kind == Message.FETCH_SCARRED) {
      takesScars = kind == Message.FETCH_SCARRED;
      onFetch(link, in.varint(), in.varlong());
    } else if (kind == Message.OFFER) {
      onOffer(link, NodeSpec.read(in), in.varlong(), in.list(WireReader::varint));
    } else {
      onOther(kind, link, in);
    }
  }

  @Override
  public final void onClosed(Link link) {
    if (upload != null) {
      upload.cancel();
      upload = null;
    }
    freeSlot();
  }

  /** Takes a slot, if one is free, until the link closes. */
  protected final boolean takeSlot() {
    hasSlot = slots.taken < MAX_UPLOADS;
    slots.taken += hasSlot ? 1 : 0;
    return hasSlot;
  }

  protected final boolean hasSlot() {
    return hasSlot;
  }

  protected final boolean takesScars() {
    return takesScars;
  }

  protected final void begin(Upload begun) {
    upload = begun;
  }

  private void freeSlot() {
    slots.taken -= hasSlot ? 1 : 0;
    hasSlot = false;
  }

  private void onFetch(Link link, int id, long leastPosition) {
    upload = takeSlot() ? upload(link, id, leastPosition) : null;
    if (upload == null) {
      freeSlot();
      link.send((holdings.mayHave(id) ? Message.LATER : Message.ABSENT).start());
    }
  }

  private void onOffer(Link link, NodeSpec from, long planVersion, List<Integer> ids) {
    List<Integer> safe =
        ids.stream().filter(id -> holdings.onOffer(id, from, planVersion)).toList();
    WireWriter answer = Message.SAFE.start().list(safe, (id, out) -> out.varint(id));
    for (int id : ids) {
      byte[] lacking = holdings.lacks(id, from, planVersion);
      if (lacking != null) {
        answer.varint(id).bytes(lacking);
      }
    }
    link.send(answer);
  }
}
