package dev.magpie.server.sim;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Senders that behave like the Java client. Each has events at a steady pace, sends them every half
 * second and just after each window's end, and has a clock that is wrong by up to 10 ms.
 */
final class Fleet {
  private static final long INTERVAL_MS = 500;

  final class Sender {
    final Source source;
    long gapMs;
    private long nextEventMs;

    /** For how long it is held up at each window's end. */
    long stallMs;

    boolean dead;

    // If not negative, its place in the interval. Otherwise all send together.
    private long phaseMs = -1;

    private Sender(String name, long gapMs) {
      this.gapMs = gapMs;
      source = new Source(world, name, "fleet", scheduler.between(0, 20) - 10);
      source.retryWithin(200);
      source.endsWhen(() -> dead);
      nextEventMs = source.clockMs() + scheduler.between(0, gapMs);
      world.sources.add(source);
      scheduler.after(scheduler.between(0, INTERVAL_MS), this::cut);
    }

    private void cut() {
      if (dead) {
        return;
      }
      long nowMs = source.clockMs();
      List<Event> events = new ArrayList<>();
      for (; nextEventMs < nowMs; nextEventMs += gapMs) {
        events.add(new Event(nextEventMs, "m" + scheduler.upTo(20), "eu", scheduler.upTo(1000)));
      }
      source.send(events);
      long untilEndMs = layout.endOf(layout.windowOf(nowMs)) - nowMs;
      long lateMs = stallMs + scheduler.between(10, 30);
      long pauseMs = INTERVAL_MS - (phaseMs < 0 ? 0 : Math.floorMod(nowMs - phaseMs, INTERVAL_MS));
      scheduler.after(untilEndMs <= pauseMs ? untilEndMs + lateMs : pauseMs, this::cut);
    }
  }

  final List<Sender> senders = new ArrayList<>();
  private final Simulation world;
  private final Scheduler scheduler;
  private final Layout layout;

  Fleet(Simulation world) {
    this.world = world;
    this.scheduler = world.scheduler;
    this.layout = world.plan.layout();
  }

  /** Adds a sender that has an event in every so many ms. */
  Sender add(long gapMs, boolean watermarks) {
    return add("fleet-" + senders.size(), gapMs, watermarks);
  }

  /** Adds one with watermarks and a rhythm of its own, whose row begins in this group. */
  Sender addTo(int group, long gapMs) {
    String name =
        Stream.iterate(0, i -> i + 1)
            .map(i -> "fleet-" + world.sources.size() + "-" + i)
            .filter(each -> layout.groupOf(layout.rowStartOf(each)) == group)
            .findFirst()
            .orElseThrow();
    Sender sender = add(name, gapMs, true);
    sender.phaseMs = scheduler.between(0, INTERVAL_MS - 1);
    sender.source.saysWhatIsSettled();
    return sender;
  }

  private Sender add(String name, long gapMs, boolean watermarks) {
    Sender sender = new Sender(name, gapMs);
    if (watermarks) {
      sender.source.sendWatermarks(0);
    }
    senders.add(sender);
    return sender;
  }
}
