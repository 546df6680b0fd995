package dev.magpie.cli.e2e;

import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Waits for something that must come true. The limit is for a busy machine; it measures nothing.
 */
final class Eventually {
  static final long LIMIT_MS = 90_000;

  interface Check {
    void run() throws Exception;
  }

  private Eventually() {}

  static void eventually(Check check) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(LIMIT_MS);
    while (true) {
      try {
        check.run();
        return;
      } catch (AssertionError | IOException | Refusal notYet) {
        if (System.nanoTime() > deadline) {
          throw notYet;
        }
        Thread.sleep(100);
      }
    }
  }
}
