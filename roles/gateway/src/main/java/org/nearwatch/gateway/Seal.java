package org.nearwatch.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Runs;
import org.nearwatch.gateway.json.JsonOut;

/**
 * Turns a subscription's key into its public id, and back. Safe on any thread.
 *
 * <p>An id is the letter {@code s}, which names this version of the format, and the {@link Wrap} of
 * position:8 lat:4 lon:4 anchor:4 lane:2 tag:2. The <em>tag</em> stands for the {@link Runs run}
 * that gave the position out. It has 11 more bits at the top of the position, and is 0 in the ids
 * from before there were runs.
 */
public final class Seal {
  /**
   * Stands for every subscription of a lost history. A feed begins with a plan, so no subscription
   * has this key, and to unsubscribe it ends none.
   */
  public static final SubscriptionKey LOST = new SubscriptionKey(1, 0, 0, Integer.MIN_VALUE, 0);

  private static final String VERSION = "s";
  private static final int POSITION_BITS = 53;
  private static final int TAGS = 1 << (Long.SIZE - POSITION_BITS + Short.SIZE);

  /** Knows the runs. */
  interface Origins {
    long runAt(long position);

    /** Whether an id is of a lost history. It throws a {@link Problem} if it cannot tell yet. */
    boolean isLost(long position, int tag);
  }

  private static final Origins NO_RUNS =
      new Origins() {
        @Override
        public long runAt(long position) {
          return Runs.UNNAMED;
        }

        @Override
        public boolean isLost(long position, int tag) {
          return false;
        }
      };

  private final Wrap wrap;
  private final Origins origins;

  /** For a feed that has no runs. */
  public Seal(byte[] secret) {
    this(secret, NO_RUNS);
  }

  Seal(byte[] secret, Origins origins) {
    wrap = new Wrap(secret, "nearwatch subscription id");
    this.origins = origins;
  }

  static int tagOf(long run) {
    return run == Runs.UNNAMED ? 0 : 1 + Math.floorMod(run, TAGS - 1);
  }

  /** The log must have answered this gateway from the key's position or later. */
  public String idOf(SubscriptionKey key) {
    return VERSION + wrap.seal(write(key, new WireWriter(Wrap.PLAIN_BYTES)));
  }

  /** The same for many, in a fraction of the time. */
  public Ids idsOf(List<SubscriptionKey> keys) {
    var plain = new WireWriter(keys.size() * Wrap.PLAIN_BYTES);
    keys.forEach(key -> write(key, plain));
    return new Ids(wrap.sealAll(plain));
  }

  /** Some ids, which are taken in turn. */
  public static final class Ids {
    private final byte[] texts;
    private int at;

    private Ids(byte[] texts) {
      this.texts = texts;
    }

    public JsonOut writeNext(JsonOut out) {
      at += Wrap.CHARS;
      return out.raw(VERSION).raw(texts, at - Wrap.CHARS, Wrap.CHARS);
    }
  }

  private WireWriter write(SubscriptionKey key, WireWriter plain) {
    long tag = tagOf(origins.runAt(key.position()));
    plain.i64(key.position() | ((tag >>> Short.SIZE) << POSITION_BITS));
    plain.i32(key.latE7()).i32(key.lonE7()).i32(key.anchor()).u16(key.lane());
    return plain.u16((int) (tag & 0xffff));
  }

  /**
   * The key inside an id, {@link #LOST}, or null if this cluster never issued it.
   *
   * @throws Problem if the log must be asked first; see {@link HistoryGuard#attempt}
   */
  public @Nullable SubscriptionKey open(String id) {
    WireReader in = id.startsWith(VERSION) ? wrap.open(id.substring(VERSION.length())) : null;
    if (in == null) {
      return null;
    }
    long first = in.i64();
    long position = first & ((1L << POSITION_BITS) - 1);
    var key = new SubscriptionKey(position, in.i32(), in.i32(), in.i32(), in.u16());
    int tag = ((int) (first >>> POSITION_BITS) << Short.SIZE) | in.u16();
    return origins.isLost(position, tag) ? LOST : key;
  }
}
