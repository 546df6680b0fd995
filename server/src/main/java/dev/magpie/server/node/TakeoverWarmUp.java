package dev.magpie.server.node;

import dev.magpie.server.Context;
import dev.magpie.server.log.DurableMark;
import dev.magpie.server.placement.Processors;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.shard.WindowPart;
import dev.magpie.server.takeover.LogState;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Once a node has had real traffic, it replays a window of one of its own logs a few times, and
 * makes a result of it. The code that reads, replays and publishes is then compiled for real
 * entries before the first takeover needs it. Nothing is stored or sent. Belongs to its loop.
 */
final class TakeoverWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(TakeoverWarmUp.class);

  /** The first round makes the JIT throw code away, and the second has it compiled again. */
  private static final int ROUNDS = 2;

  /** With fewer, a replay is quick even if its code is cold. */
  private static final long MIN_EVENTS = 2_000_000;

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
    if (processors.needsWarmUp()) {
      new TakeoverWarmUp(core, loop, processors).lookLater();
    }
  }

  private void lookLater() {
    if (rounds < ROUNDS) {
      loop.atNextTick(LOOK_MS, this::look);
    }
  }

  private void look() {
    List<LogState> groups =
        core.ownedLogs().stream().filter(own -> !own.log().equals(Context.RESULTS_LOG)).toList();
    DurableMark mark = groups.isEmpty() ? null : groups.get(0).mark();
    if (mark == null
        || core.events() < MIN_EVENTS
        || !groups.stream().allMatch(LogState::serving)
        || !hasTimeToSpare()) {
      lookLater();
      return;
    }
    rounds++;
    int group = Context.logsOf(context.layout()).indexOf(groups.get(0).log());
    long beganMs = loop.nowMs();
    loop.after(
        core.groups().rehearseReplay(group, mark).thenAcceptAsync(this::publish, context.compute()),
        done -> LOG.info("Rehearsed a takeover in {} ms", loop.nowMs() - beganMs),
        failure -> LOG.debug("Could not rehearse a takeover", failure));
    loop.schedule(context.layout().windowMs() / 4, this::lookLater);
  }

  /** The last result is out, and the next close is far off. */
  private boolean hasTimeToSpare() {
    long window = context.currentWindow();
    return core.feed().latest() == window - 1
        && context.layout().endOf(window) - context.timeMs() > context.layout().windowMs() / 2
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
