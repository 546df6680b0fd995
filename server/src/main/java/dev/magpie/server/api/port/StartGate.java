package dev.magpie.server.api.port;

import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a crowd of senders in the listener's queue while their node starts. To refuse each of them
 * again and again would take the processors from the work that they wait for, and have them back
 * off. A few callers, such as an operator who asks why the node waits, are never held. Thread-safe.
 */
public final class StartGate {
  static final int CROWD = 200;

  private int accepted;
  private boolean open;
  private @Nullable Channel held;

  /** Whether so many connections came before the gate opened. */
  public synchronized boolean hasMetACrowd() {
    return accepted >= CROWD;
  }

  public synchronized boolean isOpen() {
    return open;
  }

  /** For good. */
  public synchronized void open() {
    open = true;
    if (held != null) {
      held.config().setAutoRead(true);
      held = null;
    }
  }

  synchronized void noteAccepted(Channel listener) {
    if (!open && ++accepted == CROWD) {
      held = listener;
      listener.config().setAutoRead(false);
    }
  }
}
