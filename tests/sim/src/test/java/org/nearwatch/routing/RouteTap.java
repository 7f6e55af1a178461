package org.nearwatch.routing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.TermSample;
import org.nearwatch.routing.RouteProtocol.Reply;
import org.nearwatch.routing.RouteProtocol.Request;
import org.nearwatch.testkit.SimNetwork;
import org.nearwatch.testkit.SimWorld;

/** Reads what passes between a matcher and a router, and lets a planted bug change parts of it. */
public abstract class RouteTap implements SimNetwork.Tap {
  private final Map<Long, List<Integer>> groupsByAsk = new HashMap<>();

  public static void plant(SimWorld world, Supplier<RouteTap> forEachLink) {
    world.network().tap(RouteProtocol.SERVICE.name(), forEachLink::get);
  }

  protected void opens(String matcher, int group) {}

  protected long narrowed(long box) {
    return box;
  }

  protected byte[] phrase(byte[] phrase) {
    return phrase;
  }

  /** Whether the group's share of the tick that ends here is to have no posts. */
  protected boolean losesPosts(int group, long end) {
    return false;
  }

  /** For how many positions past its tick a share says that it leaves its copy inexact. */
  protected long inexactFor(long positions) {
    return positions;
  }

  @Override
  public final byte[] pass(Address from, Address to, byte[] message) {
    WireReader in = new WireReader(message);
    if (!from.host().startsWith(Role.MATCHER.label())) {
      return in.oneOf(Reply.values()) == Reply.DELIVERY ? delivery(in) : message;
    }
    WireWriter out = new WireWriter();
    while (in.hasMore()) {
      Request kind = in.oneOf(Request.values());
      out.u8(kind.ordinal());
      switch (kind) {
        case OPEN -> {
          opens(from.host(), (int) copyNumber(in, out));
          copyNumber(in, out);
          out.i32(in.i32());
        }
        case CLOSE, CANCEL, SOUND -> copyNumber(in, out);
        case SLEEPERS -> {
          copyNumber(in, out);
          TermSample.read(in).write(out);
        }
        case STANDING -> out.bool(in.bool()).bool(in.bool());
        case ASK -> copyAsks(in, out);
        case SUMMARY_PHRASE -> out.varint(in.varlong()).bytes(phrase(in.bytes()));
        case SUMMARY_END -> out.varint(in.varlong()).varint(in.varlong()).varint(in.varlong());
        case SUMMARY_BOXES -> {
          copyNumber(in, out);
          Boxes boxes = new Boxes().read(in, RouteProtocol.DISCS);
          boxes.write(out, 0, boxes.size());
        }
        case NARROW -> {
          out.varint(in.varlong()).varint(in.varlong()).varint(in.varlong()).varint(in.varint());
          for (long left = copyNumber(in, out); left > 0; left--) {
            out.i32(in.i32()).i64(narrowed(in.i64()));
          }
        }
      }
    }
    return out.toBytes();
  }

  private void copyAsks(WireReader in, WireWriter out) {
    out.varint(in.varlong()).varint(in.varlong());
    List<Integer> groups = in.list(WireReader::varint);
    out.list(groups, (group, _) -> out.varint(group));
    for (long left = copyNumber(in, out); left > 0; left--) {
      groupsByAsk.put(copyNumber(in, out), groups);
      out.varint(in.varlong()).bool(in.bool());
    }
  }

  private static long copyNumber(WireReader in, WireWriter out) {
    long number = in.varlong();
    out.varint(number);
    return number;
  }

  private byte[] delivery(WireReader in) {
    TickMessage whole = new TickMessage(new WireReader(in.array(), in.offset(), in.remaining()));
    List<Boolean> arePosts = readAsFarAsShares(in);
    WireWriter out = new WireWriter().raw(in.array(), 0, in.offset());
    copyNumber(in, out);
    for (int group : groupsByAsk.getOrDefault(whole.askId, List.of())) {
      out.varint(inexactFor(in.varlong()));
      List<Integer> gaps = new ArrayList<>();
      for (int left = in.varint(), item = -1, kept = -1; left > 0; left--) {
        item += in.varint();
        if (!(arePosts.get(item) && losesPosts(group, whole.end))) {
          gaps.add(item - kept);
          kept = item;
        }
      }
      out.list(gaps, (gap, _) -> out.varint(gap));
    }
    return out.raw(in.array(), in.offset(), in.remaining()).toBytes();
  }

  /** Says of each item whether it is a post's. */
  private static List<Boolean> readAsFarAsShares(WireReader in) {
    skipNumbers(in, 6);
    in.skip(2 * Integer.BYTES + Long.BYTES);
    var _ = in.list(Step::read);
    List<Boolean> arePosts = new ArrayList<>();
    for (int items = in.varint(); arePosts.size() < items; ) {
      skipNumbers(in, 1);
      boolean post = Records.isPostOrRemove(in.bytes(), 0);
      for (int left = post ? in.varint() : 1; left > 0; left--) {
        skipNumbers(in, post ? 2 : 0);
        arePosts.add(post);
      }
    }
    return arePosts;
  }

  public static void skipNumbers(WireReader in, int count) {
    for (int i = 0; i < count; i++) {
      var _ = in.varlong();
    }
  }
}
