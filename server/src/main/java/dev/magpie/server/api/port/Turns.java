package dev.magpie.server.api.port;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The connections of one event loop that have more requests than fit into one turn. The loop reads
 * its other sockets and runs its tasks after every few of them, so a caller that asks for little
 * does not wait behind all who ask for much. It belongs to that loop.
 */
final class Turns {
  private static final int TURNS_PER_ROUND = 64;

  private final EventExecutor loop;
  // At most one for each connection that holds a slot.
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private boolean roundDue;

  Turns(EventExecutor loop) {
    this.loop = loop;
  }

  void enqueue(Runnable turn) {
    waiting.add(turn);
    askForRound();
  }

  private void askForRound() {
    if (!roundDue && !waiting.isEmpty()) {
      roundDue = true;
      // Unlike a plain task, a timer lets the loop read its sockets between two rounds.
      loop.schedule(this::giveTurns, 0, NANOSECONDS);
    }
  }

  private void giveTurns() {
    try {
      for (int i = 0; i < TURNS_PER_ROUND && !waiting.isEmpty(); i++) {
        waiting.remove().run();
      }
    } finally {
      roundDue = false;
      askForRound();
    }
  }
}
