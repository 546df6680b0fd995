package dev.magpie.server.time;

import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time of day that a few reference nodes agree on. It is kept as an offset from this node's
 * elapsed time, so it runs on while they are out of reach and ignores jumps of the local clock.
 *
 * <p>A sealed window never opens again, so a leap forward would spoil every window up to it. Hence
 * a majority of clocks may only nudge the time; to make it leap takes all of them.
 */
public final class ClusterClock {
  /** Asks a node what time it is. */
  public record TimeQuery() implements Peers.Request<Times> {}

  /** A node's own clock, and the cluster's time if it knows it. */
  public record Times(long wallMs, @Nullable Long agreedMs) {}

  /** A node's {@link Times}, as offsets from this node's elapsed time. */
  private record Sample(long wall, @Nullable Long belief) {}

  private static final long TOLERANCE_MS = 1000;
  private static final long MAX_ROUND_TRIP_MS = 500;
  private static final long POLL_MS = 250;

  /** How long a node that starts waits to hear from one that knows the time, before it guesses. */
  private static final long PATIENCE_MS = 3000;

  private final Loop loop;
  private final Peers peers;
  private final Supplier<List<String>> references;
  private final Map<String, Sample> samples = new HashMap<>();
  private final CompletableFuture<Void> agreed = new CompletableFuture<>();
  private long startMs;
  private volatile long offsetMs;
  private int ticksToPoll;

  /**
   * Starts at once.
   *
   * @param references the peer addresses of an odd number of nodes, the same on every node
   * @param stretch by how much to lengthen the pause between polls
   */
  public ClusterClock(
      Loop loop,
      Peers peers,
      InstantSource wall,
      Supplier<List<String>> references,
      IntSupplier stretch) {
    this.loop = loop;
    this.peers = peers;
    this.references = references;
    this.startMs = loop.nowMs();
    peers.serve(
        TimeQuery.class,
        query ->
            CompletableFuture.completedFuture(
                new Times(wall.millis(), agreed.isDone() ? timeMs() : null)));
    loop.repeat(
        POLL_MS,
        () -> {
          if (references.get().isEmpty()) {
            // Patience counts from the first poll.
            startMs = loop.nowMs();
          } else if (--ticksToPoll <= 0) {
            ticksToPoll = stretch.getAsInt() / (agreed.isDone() ? 1 : 4);
            references.get().forEach(this::poll);
          }
        });
  }

  /** Completes once {@link #timeMs} means something. */
  public CompletableFuture<Void> whenAgreed() {
    return agreed.copy();
  }

  public long timeMs() {
    return loop.nowMs() + offsetMs;
  }

  private void poll(String reference) {
    long sentMs = loop.nowMs();
    loop.after(
        peers.ask(reference, new TimeQuery(), MAX_ROUND_TRIP_MS),
        times -> {
          // The reply was read before now, so this errs by up to half a round trip either way.
          long midwayMs = (sentMs + loop.nowMs()) / 2;
          if (loop.nowMs() - sentMs <= MAX_ROUND_TRIP_MS) {
            Long belief = times.agreedMs() == null ? null : times.agreedMs() - midwayMs;
            samples.put(reference, new Sample(times.wallMs() - midwayMs, belief));
            adjust();
          }
        },
        unreachable -> {});
  }

  private void adjust() {
    List<String> current = references.get();
    samples.keySet().retainAll(current);
    long[] walls = samples.values().stream().mapToLong(Sample::wall).sorted().toArray();
    long[] beliefs =
        samples.values().stream()
            .flatMap(sample -> Stream.ofNullable(sample.belief()))
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    OptionalLong time = consensus(walls, current.size());
    if (time.isEmpty()) {
      time =
          agreed.isDone()
              ? correction(walls, beliefs, current.size() / 2 + 1)
              : firstTime(walls, beliefs, current.size());
    }
    if (time.isPresent()) {
      offsetMs = time.getAsLong();
      agreed.complete(null);
    }
  }

  private OptionalLong correction(long[] walls, long[] beliefs, int majority) {
    OptionalLong believed = consensus(beliefs, majority);
    if (believed.isEmpty()) {
      return believed;
    }
    long[] nearWalls = near(walls, believed.getAsLong());
    if (nearWalls.length >= majority) {
      return OptionalLong.of(median(nearWalls));
    }
    // Following beliefs that follow ours would let errors of measurement pile up.
    return Math.abs(believed.getAsLong() - offsetMs) > TOLERANCE_MS
        ? believed
        : OptionalLong.empty();
  }

  /** One node that has kept the time is worth more than any majority of clocks. */
  private OptionalLong firstTime(long[] walls, long[] beliefs, int references) {
    if (beliefs.length > 0) {
      return OptionalLong.of(median(beliefs));
    }
    if (walls.length == references && references > 0) {
      return OptionalLong.of(median(walls));
    }
    return loop.nowMs() - startMs < PATIENCE_MS
        ? OptionalLong.empty()
        : consensus(walls, references / 2 + 1);
  }

  /** The median of the first run of at least {@code needed} offsets that are near one of them. */
  private static OptionalLong consensus(long[] sorted, int needed) {
    return Arrays.stream(sorted)
        .mapToObj(offset -> near(sorted, offset))
        .filter(run -> run.length >= needed)
        .mapToLong(ClusterClock::median)
        .findFirst();
  }

  private static long[] near(long[] offsets, long centre) {
    return Arrays.stream(offsets)
        .filter(offset -> Math.abs(offset - centre) <= TOLERANCE_MS)
        .toArray();
  }

  /** The lower of two, since sealing late does less harm than sealing early. */
  private static long median(long[] sorted) {
    return sorted[(sorted.length - 1) / 2];
  }
}
