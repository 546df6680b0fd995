package dev.magpie.server.sim;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.server.Spans;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * An application without watermarks that knows one node, and sends only when it has events. It is
 * always in time, so only a fault can keep an event out of its window.
 */
final class UnevenSender {
  /** It has events for {@code busyMs} of each turn. */
  enum Pace {
    DENSE(6, 20, true, 1000, 1000),
    SPARSE(40, 1000, true, 1000, 1000),
    TICKING(40, 2000, false, 1000, 1000),
    PULSING(6, 10, false, 1000, 5000),
    JOB(6, 2, false, 1000, 40_000);

    final int senders;
    private final long gapMs;
    private final boolean poisson;
    private final long busyMs;
    private final long turnMs;

    Pace(int senders, long gapMs, boolean poisson, long busyMs, long turnMs) {
      this.senders = senders;
      this.gapMs = gapMs;
      this.poisson = poisson;
      this.busyMs = busyMs;
      this.turnMs = turnMs;
    }
  }

  private static final long FLUSH_MS = 200;
  private static final long BACK_OFF_MS = 5000;

  final String name;
  final List<Event> recorded = new ArrayList<>();
  private final Simulation world;
  private final Source source;
  private final Host node;
  private final Pace pace;
  private final boolean exports;
  private final long beganMs;
  private long nextEventMs;

  /**
   * @param exports whether it sends spans, whose batches have no numbers
   */
  UnevenSender(Simulation world, int index, Host node, Pace pace, boolean exports) {
    this.name = "uneven-" + index;
    this.world = world;
    this.node = node;
    this.pace = pace;
    this.exports = exports;
    source = new Source(world, name, "s", 0);
    source.backOffFor(BACK_OFF_MS);
    source.knowOnly(node);
    source.endsWhen(() -> true);
    beganMs = source.clockMs() + world.scheduler.between(0, Math.max(pace.turnMs, pace.gapMs));
    nextEventMs = beganMs;
    world.scheduler.after(world.scheduler.between(1, FLUSH_MS), this::flush);
  }

  private void flush() {
    int sent = recorded.size();
    while (nextEventMs < source.clockMs()) {
      if ((nextEventMs - beganMs) % pace.turnMs < pace.busyMs) {
        recorded.add(new Event(nextEventMs, "m" + recorded.size() % 7, "eu", 1));
      }
      double gaps = pace.poisson ? -Math.log(world.scheduler.between(1, 1 << 20) / 0x1p20) : 1;
      nextEventMs += Math.round(gaps * pace.gapMs);
    }
    List<Event> events = List.copyOf(recorded.subList(sent, recorded.size()));
    if (!events.isEmpty() && exports) {
      Batch batch = Spans.batchOf(name, ((long) name.hashCode() << 20) + sent, events);
      world.model.sendSpans(batch);
      export(batch, new AtomicBoolean());
    } else if (!events.isEmpty()) {
      source.send(events);
    }
    world.scheduler.after(FLUSH_MS, this::flush);
  }

  private void export(Batch batch, AtomicBoolean saved) {
    if (!saved.get()) {
      world.calls.ask(
          node,
          core -> Port.save(node, core, batch, Port.PATIENCE_MS),
          receipt -> saved.set(true),
          refusal -> {});
      world.scheduler.after(BACK_OFF_MS, () -> export(batch, saved));
    }
  }
}
