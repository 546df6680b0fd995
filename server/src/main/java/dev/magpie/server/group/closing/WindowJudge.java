package dev.magpie.server.group.closing;

import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.group.closing.ClosingRule.State;
import dev.magpie.server.group.closing.ClosingRule.Verdict;
import dev.magpie.server.group.senders.Awaited;
import dev.magpie.server.group.state.GroupState;
import java.util.function.BooleanSupplier;

/**
 * Puts a group's open windows to the {@link ClosingRule}, oldest first, and says how often to do
 * that. Belongs to the term's loop.
 */
public final class WindowJudge {
  /**
   * The watermarks come just after a window's end. While it awaits them, a group saves and looks at
   * them in such short steps, and not only at each flush.
   */
  public static final long STEP_MS = 10;

  /** The steps grow to this fraction of this owner's wait, so a long one costs few entries. */
  private static final int STEPS_PER_WAIT = 12;

  /** All windows before this one are closed. Unless more is heard, it closes at that time. */
  record FirstOpen(long window, long closesMs) {}

  private final Context context;
  private final Layout layout;
  private final GroupState state;
  private final ClosingRule rule;
  private final TroubleWatch trouble;
  private final AnnouncedBatches announced;
  private final BooleanSupplier marksAreUsed;
  private final long beganMs;
  // Whether a sender without watermarks was live at the last look.
  private boolean unmarked;

  WindowJudge(
      Context context,
      GroupState state,
      ClosingRule rule,
      TroubleWatch trouble,
      AnnouncedBatches announced,
      BooleanSupplier marksAreUsed) {
    this.context = context;
    this.layout = context.layout();
    this.state = state;
    this.rule = rule;
    this.trouble = trouble;
    this.announced = announced;
    this.marksAreUsed = marksAreUsed;
    this.beganMs = context.timeMs();
  }

  /** The longest time until the next look. Beyond the grace, a backlog needs large entries. */
  long pauseMs() {
    long nowMs = context.timeMs();
    long waitedMs = nowMs - Math.max(beganMs, layout.endOf(state.oldestOpen()));
    return waitedMs < 0 || unmarked || nowMs >= rule.dueMs(state.oldestOpen())
        ? TroubleWatch.TICK_MS
        : Math.min(TroubleWatch.TICK_MS, Math.max(STEP_MS, waitedMs / STEPS_PER_WAIT));
  }

  /** See {@link TroubleWatch#lookForStall} for the parameter. */
  FirstOpen firstOpen(long durableMs) {
    long nowMs = context.timeMs();
    trouble.lookForPause();
    trouble.lookForStall(durableMs);
    long window = Math.max(state.oldestOpen(), rule.oldestAllowed(context.timeMs()));
    Verdict verdict = judge(window, nowMs);
    while (verdict.state() == State.CLOSED) {
      verdict = judge(++window, nowMs);
    }
    return new FirstOpen(window, verdict.closesMs());
  }

  private Verdict judge(long window, long nowMs) {
    if (nowMs < layout.endOf(window)) {
      return new Verdict(State.OPEN, layout.endOf(window));
    }
    Awaited awaited = state.senders().awaited(window);
    unmarked = awaited.unmarked();
    boolean awaitsNodes = trouble.lookElsewhere(window, awaited);
    Verdict verdict =
        rule.judge(window, awaited, !awaited.established() && marksAreUsed.getAsBoolean(), nowMs);
    if (verdict.state() != State.CLOSED) {
      return verdict;
    }
    // An exporter that has been idle is unknown to its group, so watermarks do not speak for all.
    if (nowMs < rule.dueMs(window)
        && (context.awaitsExporters()
            || !announced.missingFrom(state.saved(), window, window).isEmpty())) {
      return new Verdict(State.IN_GRACE, rule.dueMs(window));
    }
    if (awaitsNodes) {
      return new Verdict(State.HELD, nowMs + STEP_MS);
    }
    if (awaited.heldUp()) {
      state.senders().giveUpOnSilent(window);
      if (rule.hasWaitedInVain(window, awaited, nowMs)) {
        state.senders().giveUpOnAllBehind(window);
      }
    }
    rule.noteClosed(window, nowMs);
    return verdict;
  }
}
