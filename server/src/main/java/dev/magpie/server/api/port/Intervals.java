package dev.magpie.server.api.port;

import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time between batches that a node asks of its senders. A batch's packets and system calls cost
 * the same at any size, so a node that is short of room asks for half as many, before it falls
 * behind. See journal/decisions/ingest/asking-in-time.md.
 */
public final class Intervals {
  /**
   * What was in use since the last look, each as a share from 0 to 1.
   *
   * @param busy of the processors that the node may use, by anyone
   * @param computing the part of that which the node's own code took. The rest is mostly packets
   * @param portThread of one processor, by the busiest thread of the port
   */
  public record Use(double busy, double computing, double portThread) {
    /** From 1 on, the node is short of room in a way that fewer batches would relieve. */
    double pressure() {
      double ofMachine = Math.min(busy / MOST_BUSY, (busy - computing) / MOST_FOR_PACKETS);
      return Math.max(ofMachine, portThread / MOST_OF_A_THREAD);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Intervals.class);

  /** The clients' default, which is never asked for. */
  private static final int USUAL_MS = 500;

  /** A sender that is killed loses what it has not sent. */
  private static final int LONGEST_MS = 4000;

  /** So few batches a second, for each thread of the port, are not worth halving. */
  private static final int CHEAP_BATCHES = 800;

  /** Beyond this interval, closes and the backlogs of a takeover grow. It takes a real crowd. */
  private static final int LONG_MS = 2000;

  private static final int CROWD_BATCHES = 4000;

  /** A window's close and a takeover need the rest. */
  private static final double MOST_BUSY = 0.4;

  private static final double MOST_FOR_PACKETS = 0.2;
  private static final double MOST_OF_A_THREAD = 0.7;

  /** Below this pressure there is room for twice the batches. */
  private static final double RELAXED = 0.6;

  /** The excess or lack of pressure, times its duration, that changes the interval. */
  private static final double STEP_MS = 2000;

  /** No look counts for longer, so that one pause or one window's close is not enough. */
  public static final long LOOK_MS = 1000;

  private final IntSupplier connectionsPerThread;
  private volatile int intervalMs = USUAL_MS;
  private double excessMs;
  private double lackMs;

  Intervals(IntSupplier connectionsPerThread) {
    this.connectionsPerThread = connectionsPerThread;
  }

  /** For a receipt: 0 if the sender may choose. Thread-safe. */
  public int askedMs() {
    int ms = intervalMs;
    return ms == USUAL_MS ? 0 : ms;
  }

  /** To be called every {@link #LOOK_MS}, by one thread. */
  public void look(Use use) {
    excessMs = Math.max(0, Math.min(STEP_MS, excessMs + (use.pressure() - 1) * LOOK_MS));
    lackMs = Math.max(0, Math.min(STEP_MS, lackMs + (RELAXED - use.pressure()) * LOOK_MS));
    if (excessMs >= STEP_MS && intervalMs < LONGEST_MS && isWorthDoubling()) {
      ask(2 * intervalMs, use);
    } else if (intervalMs > USUAL_MS && lackMs >= STEP_MS) {
      ask(intervalMs / 2, use);
    }
  }

  private boolean isWorthDoubling() {
    long batches = connectionsPerThread.getAsInt() * 1000L / intervalMs;
    return batches > (intervalMs < LONG_MS ? CHEAP_BATCHES : CROWD_BATCHES);
  }

  private void ask(int ms, Use use) {
    intervalMs = ms;
    excessMs = 0;
    lackMs = 0;
    LOG.info(
        "Asking senders for a batch every {} ms. The processors are {}% busy, {}% with this node's code",
        ms, Math.round(100 * use.busy), Math.round(100 * use.computing));
  }
}
