package dev.magpie.server.node;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.placement.Processors;
import dev.magpie.server.failover.takeover.FailoverController;
import dev.magpie.server.failover.takeover.LogState;
import dev.magpie.server.pipeline.shard.WindowPart;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Once there is real traffic, a node replays a window of one group a few times, and makes a result
 * of it. The code that reads, replays and publishes is then compiled for real entries before the
 * first takeover needs it. Nothing is stored or published. Belongs to the control loop.
 */
final class TakeoverWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(TakeoverWarmUp.class);

  /** The first round makes the JIT throw code away, and the second has it compiled again. */
  private static final int ROUNDS = 2;

  /** With fewer, a replay is quick even if its code is cold. */
  private static final long MIN_EVENTS = 2_000_000;

  /** Another node's events are not counted here. This is ten seconds of a busy group. */
  private static final long MIN_ENTRIES = 200;

  private static final long LOOK_MS = 500;
  private static final int MAX_PART_BYTES = 4 << 20;

  private final Core core;
  private final Context context;
  private final Loop loop;
  private final Processors processors;
  private int rounds;

  private TakeoverWarmUp(Core core, Loop loop, Processors processors) {
    this.core = core;
    this.context = core.context();
    this.loop = loop;
    this.processors = processors;
  }

  static void beginIfUseful(Core core, Loop loop, Processors processors) {
    if (processors.needsWarmUp() && core.failover() != null) {
      new TakeoverWarmUp(core, loop, processors).lookLater();
    }
  }

  private void lookLater() {
    if (rounds < ROUNDS) {
      loop.atNextTick(LOOK_MS, this::look);
    }
  }

  private void look() {
    LogState log = busyGroup().orElse(null);
    DurableMark mark = log == null ? null : log.mark();
    if (log == null || mark == null || !hasTimeToSpare()) {
      lookLater();
      return;
    }
    rounds++;
    int group = Context.logsOf(context.layout()).indexOf(log.log());
    long beganMs = loop.nowMs();
    loop.after(
        core.groups().rehearseReplay(group, mark).thenAcceptAsync(this::publish, context.compute()),
        done -> LOG.info("Rehearsed a takeover in {} ms", loop.nowMs() - beganMs),
        failure -> LOG.debug("Could not rehearse a takeover", failure));
    loop.schedule(context.layout().windowMs() / 4, this::lookLater);
  }

  private Optional<LogState> busyGroup() {
    FailoverController failover = Objects.requireNonNull(core.failover());
    List<LogState> own = failover.states();
    if (own.isEmpty()) {
      // The voters' leader may own no log, and yet be the heir of some.
      return groupsAmong(failover.watchedStates())
          .filter(log -> log.mark() != null && log.mark().end() >= MIN_ENTRIES)
          .findFirst();
    }
    return core.events() >= MIN_EVENTS && own.stream().allMatch(LogState::serving)
        ? groupsAmong(own).findFirst()
        : Optional.empty();
  }

  private static Stream<LogState> groupsAmong(List<LogState> logs) {
    return logs.stream().filter(log -> log.serving() && !log.log().equals(Context.RESULTS_LOG));
  }

  /** The last result is out, and the next close is far off. */
  private boolean hasTimeToSpare() {
    long window = context.currentWindow();
    return core.feed().latest() == window - 1
        && context.layout().endOf(window) - context.timeMs() > context.layout().windowMs() / 2
        && processors.isWarm()
        && !processors.areFull();
  }

  private void publish(WindowPart part) {
    if (part.summaries().heapBytes() <= MAX_PART_BYTES) {
      List<WindowPart> sent = List.of(WindowPart.fromBytes(part.toBytes()));
      WarmUp.publish(
          context.layout(),
          WindowPart.root(sent, context.foldSettings(), MAX_PART_BYTES, Runnable::run));
    }
  }
}
