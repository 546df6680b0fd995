package dev.magpie.server.api.port;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import java.util.TreeMap;

/**
 * The TLS handshakes that wait for one event loop, to which it belongs. Each costs as much as fifty
 * batches, and a client that gets no greeting in time calls again, so a crowd of callers must not
 * be served in the order in which they came:
 *
 * <ul>
 *   <li>The newest caller goes first. Under overload the oldest is about to give up, and a node
 *       that served those would greet nobody, for good.
 *   <li>Handshakes begin after the loop has read its sockets, so one whose caller has already hung
 *       up costs nothing.
 *   <li>They get a third of a busy loop. Late receipts would make yet more clients call.
 * </ul>
 */
final class Handshakes {
  private static final long MIN_TURN_NANOS = 5_000_000;

  private final EventExecutor loop;
  // By order of arrival. HandshakeLimiter bounds their number, and how long they wait.
  private final TreeMap<Long, Runnable> waiting = new TreeMap<>();
  private long arrivals;
  private boolean turnDue;

  Handshakes(EventExecutor loop) {
    this.loop = loop;
  }

  /** Runs {@code begin} in its turn, unless the channel closes before. */
  void enqueue(Channel channel, Runnable begin) {
    long arrival = arrivals++;
    waiting.put(arrival, begin);
    channel.closeFuture().addListener(closed -> waiting.remove(arrival));
    askForTurn();
  }

  private void askForTurn() {
    if (!turnDue && !waiting.isEmpty()) {
      turnDue = true;
      long askedNanos = System.nanoTime();
      // Unlike a plain task, a timer lets the loop read its sockets between two turns.
      loop.schedule(() -> takeTurn(System.nanoTime() - askedNanos), 0, NANOSECONDS);
    }
  }

  private void takeTurn(long othersNanos) {
    long endNanos = System.nanoTime() + Math.max(MIN_TURN_NANOS, othersNanos / 2);
    try {
      while (!waiting.isEmpty() && System.nanoTime() - endNanos < 0) {
        waiting.pollLastEntry().getValue().run();
      }
    } finally {
      turnDue = false;
      askForTurn();
    }
  }
}
