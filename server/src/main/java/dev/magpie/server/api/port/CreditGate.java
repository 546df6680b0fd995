package dev.magpie.server.api.port;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.http.Problems;
import dev.magpie.server.ingest.credit.Claim;
import dev.magpie.server.ingest.credit.Credit;
import dev.magpie.server.ingest.credit.GroupLoad;
import io.netty.channel.Channel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rest of a connection's request in its socket until the request has credit. It belongs
 * to the channel's event loop.
 *
 * <p>A sender that stalls or trickles loses the credit again. Its request then goes on arriving in
 * the port's buffer, where it is charged only for the bytes that came, and must ask anew.
 */
final class CreditGate implements Ticker.Listener {
  /** So much of a request is read before it asks, which is enough to show whose it is. */
  static final int HEAD_BYTES = 1024;

  /** A request keeps its credit while so much more of it comes in each tick. */
  private static final int LEAST_BYTES_PER_TICK = 64 << 10;

  /** Such a read fits into what a connection may keep for free. */
  private static final int SMALL_READ_BYTES = 2048;

  private static final int USUAL_READ_BYTES = 32 << 10;
  private static final int LARGE_READ_BYTES = 64 << 10;

  private final Channel channel;
  private final Backend backend;
  private final RequestBuffer buffer;
  private final Ticker.Subscription ticks;
  private final Consumer<@Nullable Refusal> resume;

  // Of the request that is arriving.
  private @Nullable Credit credit;
  private int length;
  private boolean waiting;
  // How much had come at the last tick, or -1 if there has been none since the grant.
  private int tickedBytes;
  // Of the latest request. A connection usually keeps to one source, and so to one group.
  private @Nullable GroupLoad group;

  /**
   * @param resume hears that a wait has ended, or that the request is refused and cannot go on
   */
  CreditGate(
      Channel channel,
      Backend backend,
      RequestBuffer buffer,
      Ticker ticker,
      Consumer<@Nullable Refusal> resume) {
    this.channel = channel;
    this.backend = backend;
    this.buffer = buffer;
    this.ticks = ticker.subscribe(this);
    this.resume = resume;
  }

  /** For the request in the buffer, of which either the head or all has come. */
  void ask(Claim claim, int requestBytes, long patienceMs) {
    Credit asked = backend.credits().ask(claim, buffer.chargedBytes(), patienceMs);
    credit = asked;
    group = asked.group();
    length = requestBytes;
    waiting = !asked.granted().isDone() || asked.granted().isCompletedExceptionally();
    if (waiting) {
      asked
          .granted()
          .whenCompleteAsync((same, failure) -> end(asked, failure), channel.eventLoop());
    } else {
      admit();
    }
  }

  private void end(Credit asked, @Nullable Throwable failure) {
    if (!asked.equals(credit)) {
      return;
    }
    waiting = false;
    if (failure == null) {
      admit();
      resume.accept(null);
    } else {
      credit = null;
      resume.accept(Problems.refusalOf(failure));
    }
  }

  private void admit() {
    if (buffer.size() < length) {
      buffer.prepay(length);
      tickedBytes = -1;
      ticks.start();
    }
  }

  /** Tells the windows of a request with events that the port has no room to read. */
  void noteUnread(String token, int requestBytes, Refusal refusal) {
    try {
      backend.credits().noteUnread(token, requestBytes, refusal);
    } catch (Refusal notJoined) {
      // The groups allow for the senders of a node that is away.
    }
  }

  boolean isWaiting() {
    return waiting;
  }

  boolean hasCredit() {
    return credit != null && !waiting;
  }

  /** Hands over the credit of a request that has arrived whole, if it has any. */
  @Nullable Credit take() {
    Credit taken = credit;
    credit = null;
    return taken;
  }

  void cancel() {
    waiting = false;
    Credit unused = take();
    if (unused != null) {
      unused.cancel();
    }
  }

  /** Whether the group of the latest request is answering this node. */
  boolean groupAnswers() {
    return group != null && !group.hasStalled();
  }

  /**
   * How much to read from the socket, so that little of a request comes in before its credit.
   *
   * @param expectsEvents whether a request that needs credit is known to be coming
   */
  int readSize(boolean expectsEvents) {
    if (hasCredit()) {
      return Math.min(LARGE_READ_BYTES, length - buffer.size() + SMALL_READ_BYTES / 2);
    }
    if (buffer.size() > HEAD_BYTES && !waiting) {
      return LARGE_READ_BYTES;
    }
    boolean mayWait = group == null ? expectsEvents : group.isCongested();
    return mayWait ? SMALL_READ_BYTES : USUAL_READ_BYTES;
  }

  @Override
  public boolean tick() {
    if (!hasCredit()) {
      return false;
    }
    if (tickedBytes < 0 || buffer.size() - tickedBytes >= LEAST_BYTES_PER_TICK) {
      tickedBytes = buffer.size();
      return true;
    }
    cancel();
    try {
      buffer.endPrepayment();
    } catch (Refusal noRoom) {
      resume.accept(noRoom);
    }
    return false;
  }
}
