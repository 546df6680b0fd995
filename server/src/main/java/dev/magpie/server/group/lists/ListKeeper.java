package dev.magpie.server.group.lists;

import static java.util.Comparator.comparingLong;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.server.Context;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.entry.LiveList;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.group.state.GroupState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which lists a group has. An audience is offered its newest, and the one before stays
 * until its senders have left it. Only the lists are logged, so a new owner measures afresh.
 * Belongs to the term's loop.
 */
public final class ListKeeper {
  private static final int MAX_AUDIENCES = 4;

  /**
   * A trial costs more than counting does, so in the long run it gets about this part of the time.
   */
  private static final int TRIAL_SHARE = 16;

  private static final int ALLOWANCE_PER_TRIAL = 16;

  // In windows.
  private static final int LEAST_SETTLING = 2;
  private static final int SETTLING_CHOICES = 3;

  /** A close is prompt if it takes less than this part of a window. */
  private static final int PROMPT_CLOSES_IN_WINDOW = 25;

  private final Context context;
  private final OwnerTerm term;
  private final GroupState state;
  private final LongSupplier allowanceBytes;
  private final long windowMs;
  private final Map<String, Audience> audiences = new HashMap<>();
  private final Set<Long> usedIds = new HashSet<>();
  private @Nullable ListTrial trial;
  private long restedMs = Long.MIN_VALUE;
  private long window;
  private LiveLists seen = LiveLists.NONE;
  private volatile List<LiveList> offered = List.of();

  public ListKeeper(
      Context context, OwnerTerm term, GroupState state, LongSupplier allowanceBytes) {
    this.context = context;
    this.term = term;
    this.state = state;
    this.allowanceBytes = allowanceBytes;
    this.windowMs = context.layout().windowMs();
    this.window = context.currentWindow();
  }

  /** At most one for each audience, and only what is durable. Thread-safe. */
  public List<LiveList> offered() {
    return offered;
  }

  /** For each new batch, which must be bound to its list. */
  public void note(Batch batch) {
    Audience audience = audienceOf(batch.limits().audience());
    audience.note(batch);
    if (batch.listId() != audience.list().id()) {
      usedIds.add(batch.listId());
    }
    if (trial != null && trial.audience.equals(audience)) {
      trial.add(batch);
    }
  }

  private Audience audienceOf(String name) {
    return audiences.computeIfAbsent(name, first -> new Audience(name, settlingWindows()));
  }

  /** It differs by group, so that a node does not make and ship all its lists in one window. */
  private int settlingWindows() {
    return LEAST_SETTLING + Math.floorMod(Layout.hashOf(term.log()), SETTLING_CHOICES);
  }

  /** Call it several times in each window. It does little while a result may be waiting. */
  public void look() {
    followTheLog();
    boolean closing =
        state.oldestOpen() < context.currentWindow()
            && Math.floorMod(context.timeMs(), windowMs) < windowMs / 2;
    if (closing || !state.canLog(LiveLists.NONE)) {
      return;
    }
    List<LiveList> next = new ArrayList<>(seen.all());
    if (context.currentWindow() > window) {
      window = context.currentWindow();
      endWindow(next);
    }
    advanceTrial(next, term.loop().nowMs());
    if (!next.equals(seen.all()) && term.hasRoom() && state.canLog(new LiveLists(next))) {
      term.append(state.changeLists(new LiveLists(next)).toBytes(), () -> {});
      followTheLog();
    }
  }

  /** Lists also come from an earlier owner, and lapse when the disks are full. */
  private void followTheLog() {
    if (!seen.equals(state.lists())) {
      seen = state.lists();
      seen.all().forEach(live -> audienceOf(live.audience()));
      audiences.values().forEach(audience -> audience.use(seen.newestOf(audience.name)));
      // Their senders get a window to show that they still use them.
      seen.all().forEach(live -> usedIds.add(live.list().id()));
      List<LiveList> newest = seen.all().stream().filter(this::isNewest).toList();
      term.afterAppends(() -> offered = newest);
    }
  }

  private boolean isNewest(LiveList live) {
    return live.list().id() == audienceOf(live.audience()).list().id();
  }

  private void endWindow(List<LiveList> next) {
    next.removeIf(live -> !isNewest(live) && !usedIds.contains(live.list().id()));
    usedIds.clear();
    boolean closedPromptly =
        state.oldestOpen() >= window
            && context.timeMs() - context.layout().startOf(window)
                < windowMs / PROMPT_CLOSES_IN_WINDOW;
    for (Audience audience : audiences.values()) {
      if (!audience.endWindow(closedPromptly)) {
        next.removeIf(live -> live.audience().equals(audience.name));
      }
    }
    audiences.values().removeIf(audience -> audience.events() == 0 && !hasList(audience));
  }

  private static boolean hasList(Audience audience) {
    return audience.list().id() != NameList.NO_ID;
  }

  /** The audience that would have to give way to one more. */
  private @Nullable Audience leastOfAFullHouse() {
    List<Audience> served = audiences.values().stream().filter(ListKeeper::hasList).toList();
    return served.size() < MAX_AUDIENCES
        ? null
        : Collections.min(served, comparingLong(Audience::events));
  }

  private void advanceTrial(List<LiveList> next, long nowMs) {
    ListTrial ending = trial;
    if (ending == null) {
      trial = nowMs < restedMs ? null : nextTrial(nowMs);
      return;
    }
    Coverage candidate = ending.advance(nowMs, List.of(term.log(), term.epoch(), term.nextIndex()));
    if (candidate == null) {
      return;
    }
    trial = null;
    // The credit is enough for each audience's first trial.
    long creditMs = MAX_AUDIENCES * TRIAL_SHARE * windowMs;
    restedMs =
        Math.max(restedMs, nowMs - creditMs)
            + TRIAL_SHARE * Math.min(windowMs, nowMs - ending.beganMs);
    Audience audience = ending.audience;
    long events = ending.eventsInWindow(nowMs);
    double worth = Math.max(0, ending.present.worth(events));
    if (candidate.worth(events) >= worth + candidate.price(worth)) {
      worth = candidate.worth(events);
      Audience ousted = hasList(audience) ? null : leastOfAFullHouse();
      next.removeIf(live -> ousted != null && live.audience().equals(ousted.name));
      next.removeIf(live -> live.audience().equals(audience.name) && !isNewest(live));
      next.add(new LiveList(audience.name, candidate.list));
    }
    audience.noteTrial(worth, events, ending.isRough());
  }

  /** For the busiest audience that wants one. To oust another, it must be twice as busy. */
  private @Nullable ListTrial nextTrial(long nowMs) {
    Audience least = leastOfAFullHouse();
    long roomBytes = allowanceBytes.getAsLong() / ALLOWANCE_PER_TRIAL;
    return audiences.values().stream()
        .filter(Audience::wantsTrial)
        .filter(one -> least == null || hasList(one) || one.events() > 2 * least.events())
        .max(comparingLong(Audience::events))
        .map(one -> new ListTrial(one, nowMs, windowMs, roomBytes))
        .orElse(null);
  }

  /** Without the live lists, which are the state's. */
  public long heapBytes() {
    return trial == null ? 0 : trial.heapBytes();
  }
}
