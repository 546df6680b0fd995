package dev.magpie.client;

import dev.magpie.protocol.Reply;

/**
 * The clocks, the timer and the network, as the sending logic sees them. All calls, both ways, come
 * on one thread, and no call to a host leads straight to a call back.
 */
interface Host {
  /** A connection, which may still be opening. */
  interface Link {
    String url();

    void send(byte[] batch);

    /** Whether a batch waits for the network to take earlier ones. Its end wakes the guest. */
    default boolean isBackedUp() {
      return false;
    }

    void close();
  }

  /** Hears from the host, even about a link that it has closed. */
  interface Guest {
    void wake();

    void replied(Link link, Reply reply);

    void broke(Link link, String reason);
  }

  /** Monotonic, and never negative. */
  long nowMs();

  long wallClockMs();

  /** The time before which the application says that it has recorded all its events. */
  default long recordedUntilMs() {
    return Long.MAX_VALUE;
  }

  /** Asks for one {@link Guest#wake}, in place of any that was asked for before. */
  void wakeAt(long timeMs, Guest guest);

  Link connect(String url, Guest guest);
}
