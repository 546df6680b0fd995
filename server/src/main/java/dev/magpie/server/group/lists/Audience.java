package dev.magpie.server.group.lists;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.NameList;

/** Watches how well the list of one audience does, and says when to try for a better one. */
final class Audience {
  /** With fewer events in a window, an audience gets no list. */
  private static final int LEAST_EVENTS = 2_000;

  /** One event in so many is looked up in the list. */
  private static final int PROBE_STRIDE = 64;

  // See Coverage.worth. Only a good list shows by its loss that the traffic has changed.
  private static final double GOOD_WORTH = 0.5;
  private static final double LOSS_FOR_TRIAL = 0.10;

  private static final int GROWTH_FOR_TRIAL = 4;

  // In windows. A short outage must not cost a list.
  private static final int USELESS_WINDOWS = 3;
  private static final int TRIAL_PAUSE = 30;
  private static final int POOR_TRIAL_PAUSE = 6;

  final String name;
  private final int settlingWindows;
  private Coverage probe = new Coverage(NameList.NONE);
  private long events;
  private long lastEvents;
  private long triedEvents;
  private double bestWorth;
  private int windowsToTrial;
  private int poorTrials;
  private int uselessWindows;
  private boolean tried;
  private boolean settling;

  /** At most {@code settlingWindows} pass before a rough or inherited list is put to a trial. */
  Audience(String name, int settlingWindows) {
    this.name = name;
    this.settlingWindows = settlingWindows;
  }

  NameList list() {
    return probe.list;
  }

  void use(NameList list) {
    probe = list.id() == probe.list.id() ? probe : new Coverage(list);
    if (!tried && list.id() != NameList.NO_ID) {
      // An earlier owner has tried it, and a new one has a backlog to save.
      tried = true;
      settle();
    }
  }

  /** A backlog says nothing of the usual traffic, so no growth ends this pause. */
  private void settle() {
    triedEvents = Long.MAX_VALUE / GROWTH_FOR_TRIAL;
    windowsToTrial = settlingWindows;
    settling = true;
  }

  /** Whether no list has been made for it yet. */
  boolean isUntried() {
    return !tried;
  }

  void note(Batch batch) {
    events += batch.size();
    if (probe.events * PROBE_STRIDE < events) {
      probe.add(batch);
    }
  }

  /** In this window or the last. */
  long events() {
    return Math.max(events, lastEvents);
  }

  boolean wantsTrial() {
    return windowsToTrial <= 0 && events() >= LEAST_EVENTS;
  }

  /** The worth is that of the list with which the trial has left it. */
  void noteTrial(double worth, long eventsInWindow, boolean rough) {
    tried = true;
    settling = false;
    bestWorth = worth;
    triedEvents = eventsInWindow;
    uselessWindows = isUseful(worth) ? 0 : uselessWindows;
    // The traffic may have shifted between the sample and the test, so the first pauses are short.
    windowsToTrial = worth > GOOD_WORTH ? TRIAL_PAUSE : Math.min(++poorTrials, POOR_TRIAL_PAUSE);
    if (rough) {
      settle();
    }
  }

  private boolean isUseful(double worth) {
    return worth > probe.price(0) / 2;
  }

  /**
   * Returns whether its list is still worth having.
   *
   * @param closedPromptly which shows that the group has no backlog, and so has room for a trial
   */
  boolean endWindow(boolean closedPromptly) {
    double worth = probe.worth(events);
    bestWorth = Math.max(bestWorth, worth);
    uselessWindows = isUseful(worth) ? 0 : uselessWindows + 1;
    boolean changed = worth < bestWorth - LOSS_FOR_TRIAL || events > GROWTH_FOR_TRIAL * triedEvents;
    poorTrials = changed ? 0 : poorTrials;
    windowsToTrial = changed || (settling && closedPromptly) ? 0 : windowsToTrial - 1;
    probe = new Coverage(probe.list);
    lastEvents = events;
    events = 0;
    return uselessWindows <= USELESS_WINDOWS;
  }
}
