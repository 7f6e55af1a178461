package org.nearwatch.matcher.transfer;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.replica.Message;

/** Asks one matcher for the bodies that are missing here, a few at a time, until none is left. */
public final class Loan implements LinkHandler {
  /** The most positions that one request may have. */
  public static final int BODIES = Message.SINGLE_BODIES;

  /** Says what to ask for, and hears the answers. */
  public interface Borrower {
    /** The next positions. None ends the loan. */
    long[] next();

    /** A record is null if the source could not read it. */
    void onRecords(long[] positions, byte[] @Nullable [] records);

    /** How far a source whose last run is this one is known to have the borrower's feed. */
    long sharedWith(long run);

    /** Called once, when all has been asked for or the link has closed. */
    void onEnd();
  }

  private final Borrower borrower;
  private long[] asked = new long[0];

  private Loan(Borrower borrower) {
    this.borrower = borrower;
  }

  /** A link that stays silent closes by itself. */
  public static void start(Env env, Address source, Borrower borrower) {
    env.network().connect(source, Message.SERVICE, new Loan(borrower));
  }

  @Override
  public void onOpen(Link link) {
    ask(link, borrower.next());
  }

  private void ask(Link link, long[] positions) {
    asked = positions;
    if (asked.length == 0) {
      link.close();
      borrower.onEnd();
      return;
    }
    WireWriter request = Message.BORROW.start().varint(asked.length);
    Arrays.stream(asked).forEach(request::varint);
    link.send(request);
  }

  @Override
  public void onMessage(Link link, WireReader in) {
    if (Message.read(in) != Message.LENT) {
      throw new MalformedException("a request for bodies got no answer of its kind");
    }
    long shared = borrower.sharedWith(in.i64());
    boolean doubted = false;
    byte[] @Nullable [] records = new byte[asked.length][];
    for (int i = 0; i < asked.length; i++) {
      byte[] record = in.bytes();
      records[i] = record.length == 0 || asked[i] > shared ? null : record;
      doubted |= record.length > 0 && asked[i] > shared;
    }
    borrower.onRecords(asked, records);
    // The loan is left unfinished, or the source would count as lacking the body.
    ask(link, doubted ? new long[0] : borrower.next());
  }

  @Override
  public void onClosed(Link link) {
    borrower.onEnd();
  }
}
