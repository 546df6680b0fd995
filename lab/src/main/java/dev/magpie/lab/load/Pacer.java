package dev.magpie.lab.load;

import dev.magpie.client.MagpieClient;
import dev.magpie.lab.load.Punctuality.SenderClock;
import dev.magpie.lab.traffic.Incident;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records generated events on a fixed schedule. The loop is open: an event carries the time at
 * which it was due, and a thread that falls behind catches up without leaving any out.
 */
public final class Pacer implements AutoCloseable {
  public static final String THREAD_NAME = "magpie-load";

  /** The events of each stretch of this length are recorded at its end. */
  static final int TICK_MS = 10;

  // More than a pause to collect garbage, and a fifth of the usual window.
  private static final long MAX_LAG_MS = 2_000;

  private static final long RATE_PER_THREAD = 1_000_000;

  private static final class Source {
    final int index;
    final MagpieClient client;
    final SenderClock clock;
    // By its own clock. Its client reads this, so as to affirm no time that is yet to be recorded.
    final AtomicLong recordedUntilMs;
    final Traffic.Generator events;
    final SplittableRandom luck;
    final double eventsPerTick;
    // The fraction of an event that earlier ticks left over.
    double owed;
    long sent;
    // How many ticks a stall has kept it from recording.
    int stalledTicks;

    Source(
        int index,
        MagpieClient client,
        SenderClock clock,
        AtomicLong recordedUntilMs,
        Traffic traffic,
        long rate) {
      this.recordedUntilMs = recordedUntilMs;
      this.clock = clock;
      this.index = index;
      this.client = client;
      // A stream for each source, so that its events depend on neither parts nor threads.
      events = traffic.generator(index);
      luck = new SplittableRandom(index).split();
      eventsPerTick = rate * traffic.sourceShare(index) * TICK_MS / 1000;
      // Staggered by the golden ratio, or at low rates all would be silent at first.
      owed = index * 0.6180339887 % 1;
    }

    /** There is a newcomer during a surge. */
    int tick(
        long startMs,
        double share,
        @Nullable String newcomer,
        List<Incident> incidents,
        boolean last) {
      if (clock.stalledForMs(startMs + TICK_MS) > 0 && !last) {
        stalledTicks++;
        return 0;
      }
      int count = 0;
      for (; stalledTicks > 0; stalledTicks--) {
        count += record(startMs - (long) stalledTicks * TICK_MS, share, newcomer, incidents);
      }
      count += record(startMs, share, newcomer, incidents);
      recordedUntilMs.setRelease(startMs + TICK_MS + clock.errorMs());
      return count;
    }

    private int record(
        long startMs, double share, @Nullable String newcomer, List<Incident> incidents) {
      owed += share * eventsPerTick * (newcomer == null ? 1 : Surges.FACTOR);
      int count = (int) owed;
      owed -= count;
      int recorded = count;
      for (long i = 0; i < count; i++) {
        events.next(index);
        long timeMs = startMs + clock.errorMs() + (2 * i + 1) * TICK_MS / (2L * count);
        String merchant =
            newcomer != null && Surges.isNewcomers(sent++) ? newcomer : events.merchant();
        if (!incidents.isEmpty()) {
          recorded -= recordStruck(events.event(timeMs, merchant), incidents) ? 0 : 1;
        } else if (events.amount() == Traffic.NO_AMOUNT) {
          client.record(
              timeMs,
              merchant,
              events.region(),
              events.latencyUs(),
              events.failed(),
              events.labels());
        } else {
          client.record(
              timeMs,
              merchant,
              events.region(),
              events.latencyUs(),
              events.failed(),
              events.labels(),
              events.amount(),
              events.unit());
        }
      }
      return recorded;
    }

    /** False if an incident keeps the event from happening. */
    private boolean recordStruck(Event drawn, List<Incident> incidents) {
      Event event = drawn;
      for (Incident incident : incidents) {
        event = incident.strike(event, events, luck.nextInt(Integer.MAX_VALUE));
        if (event == null) {
          return false;
        }
      }
      client.record(event);
      return true;
    }
  }

  private final List<Source> sources = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final Traffic traffic;
  private final Surges surges;
  private final List<Incident> incidents;
  private final int threadCount;
  private final LongAdder generated = new LongAdder();
  private final AtomicLong lagMs = new AtomicLong();
  private volatile boolean stopped;

  /** Adds the plan's sources to the fleet, and waits for them to connect. */
  public Pacer(LoadPlan plan, SourceClients fleet, long windowMs) throws InterruptedException {
    traffic = new Traffic(plan.mix(), plan.seed());
    surges = plan.surges();
    incidents = plan.incidents().stream().map(incident -> incident.in(traffic)).toList();
    int[] mine = IntStream.range(0, plan.mix().sources()).filter(plan.part()::has).toArray();
    double share = IntStream.of(mine).mapToDouble(traffic::sourceShare).sum();
    for (int i : mine) {
      SenderClock clock = plan.punctuality().clockOf(i, plan.seed(), windowMs);
      AtomicLong recordedUntilMs = new AtomicLong(Long.MAX_VALUE);
      MagpieClient client =
          fleet.add(
              traffic.sourceName(i), traffic.sourceShare(i) / share, clock, recordedUntilMs::get);
      sources.add(new Source(i, client, clock, recordedUntilMs, traffic, plan.rate()));
    }
    long peakRate = plan.rate() * (surges.equals(Surges.NONE) ? 1 : Surges.FACTOR);
    int most = Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 4);
    threadCount = (int) Math.min(most, 1 + (long) (peakRate * share) / RATE_PER_THREAD);
    fleet.awaitConnected();
  }

  /** Generates the events of {@code [startMs, endMs)}, by the wall clock, in the background. */
  public void start(long startMs, long endMs) {
    start(startMs, endMs, timeMs -> 1);
  }

  /** Likewise, with the share of the plan's rate that is due at each time. */
  public void start(long startMs, long endMs, LongToDoubleFunction share) {
    sources.forEach(source -> source.recordedUntilMs.set(startMs + source.clock.errorMs()));
    for (int i = 0; i < threadCount; i++) {
      List<Source> slice =
          sources.subList(sources.size() * i / threadCount, sources.size() * (i + 1) / threadCount);
      Thread thread = new Thread(() -> run(slice, startMs, endMs, share), THREAD_NAME + "-" + i);
      thread.setDaemon(true);
      threads.add(thread);
      thread.start();
    }
  }

  /** Returns whether the last event has been generated. */
  boolean awaitEnd(long timeoutMs) throws InterruptedException {
    for (Thread thread : threads) {
      thread.join(timeoutMs);
      if (thread.isAlive()) {
        return false;
      }
    }
    return true;
  }

  public long generated() {
    return generated.sum();
  }

  /** In words, if the events came so late that they were not the load that was asked for. */
  public static Optional<String> lagProblem(long lagMs) {
    return lagMs <= MAX_LAG_MS
        ? Optional.empty()
        : Optional.of(
            "the generator fell %s behind, so the load was not the one asked for; give it more cores, or lower the rate"
                .formatted(Durations.roughly(lagMs)));
  }

  /** The most by which a thread was behind the schedule since the last call. */
  public long takeLagMs() {
    return lagMs.getAndSet(0);
  }

  /** Stops early, and returns once no more events will be recorded. */
  public void stop() throws InterruptedException {
    close();
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Override
  public void close() {
    stopped = true;
    threads.forEach(Thread::interrupt);
  }

  private void run(List<Source> slice, long startMs, long endMs, LongToDoubleFunction share) {
    try {
      for (long tickMs = startMs; tickMs < endMs && !stopped; tickMs += TICK_MS) {
        lagMs.accumulateAndGet(WallClock.sleepUntil(tickMs + TICK_MS), Math::max);
        String newcomer =
            surges.isOnAt(tickMs) ? traffic.merchantName(surges.newcomerRankAt(tickMs)) : null;
        long elapsedMs = tickMs - startMs;
        List<Incident> underWay =
            incidents.stream().filter(incident -> incident.isOnAfter(elapsedMs)).toList();
        long count = 0;
        double due = share.applyAsDouble(tickMs);
        for (Source source : slice) {
          count += source.tick(tickMs, due, newcomer, underWay, tickMs + TICK_MS >= endMs);
        }
        generated.add(count);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    } finally {
      slice.forEach(source -> source.recordedUntilMs.set(Long.MAX_VALUE));
    }
  }
}
