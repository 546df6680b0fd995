package dev.magpie.server;

import dev.magpie.protocol.Layout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each step between a window's end and its result, for {@code scripts/scaling/phases}. That is
 * some twenty lines a window on each node, so it is off unless {@code -Dmagpie.timeline=debug} is
 * given. Turn it on to learn why results are late (journal/measurements/where-the-time-goes.md).
 */
public final class Steps {
  private static final Logger LOG = LoggerFactory.getLogger(Steps.class);

  private Steps() {}

  public static boolean areLogged() {
    return LOG.isDebugEnabled();
  }

  /** For a step of a takeover, which is put down to the window whose end is nearest. */
  public static void note(Context context, String step, Object subject) {
    if (LOG.isDebugEnabled()) {
      Layout layout = context.layout();
      note(context, layout.windowOf(context.timeMs() - layout.windowMs() / 2), step, subject);
    }
  }

  /** {@code subject} is the log or the groups that have taken the step. Thread-safe. */
  public static void note(Context context, long window, String step, Object subject) {
    if (LOG.isDebugEnabled()) {
      long ms = context.timeMs() - context.layout().endOf(window);
      LOG.debug("Window {} at {} ms: {} {}", window, ms, step, subject);
    }
  }
}
