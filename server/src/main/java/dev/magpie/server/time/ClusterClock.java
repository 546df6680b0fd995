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
import java.util.function.Supplier;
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
  public record TimeQuery() implements Peers.Request<Times> {
    @Override
    public Class<Times> replyType() {
      return Times.class;
    }
  }

  /** A node's own clock, and the cluster's time if it knows it. */
  public record Times(long wallMs, @Nullable Long agreedMs) {}

  /**
   * Both as offsets from this node's elapsed time. A node that knows no better believes its wall.
   */
  private record Sample(long wall, long belief) {}

  private static final long TOLERANCE_MS = 1000;
  private static final long MAX_ROUND_TRIP_MS = 500;
  private static final long POLL_MS = 250;

  private final Loop loop;
  private final Peers peers;
  private final Supplier<List<String>> references;
  private final Map<String, Sample> samples = new HashMap<>();
  private final CompletableFuture<Void> agreed = new CompletableFuture<>();
  private volatile long offsetMs;

  /** The references are the peer addresses of an odd number of nodes, the same on every node. */
  public ClusterClock(
      Loop loop, Peers peers, InstantSource wall, Supplier<List<String>> references) {
    this.loop = loop;
    this.peers = peers;
    this.references = references;
    peers.serve(
        TimeQuery.class,
        query ->
            CompletableFuture.completedFuture(
                new Times(wall.millis(), agreed.isDone() ? timeMs() : null)));
    loop.repeat(POLL_MS, () -> references.get().forEach(this::poll));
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
            long beliefMs = times.agreedMs() == null ? times.wallMs() : times.agreedMs();
            samples.put(reference, new Sample(times.wallMs() - midwayMs, beliefMs - midwayMs));
            adjust();
          }
        },
        unreachable -> {});
  }

  private void adjust() {
    List<String> current = references.get();
    samples.keySet().retainAll(current);
    int majority = current.size() / 2 + 1;
    long[] walls = samples.values().stream().mapToLong(Sample::wall).sorted().toArray();
    long[] beliefs = samples.values().stream().mapToLong(Sample::belief).sorted().toArray();

    OptionalLong time = consensus(walls, current.size());
    if (time.isEmpty()) {
      time = consensus(beliefs, majority);
      if (time.isPresent()) {
        long[] nearWalls = near(walls, time.getAsLong());
        if (nearWalls.length >= majority) {
          time = OptionalLong.of(median(nearWalls));
        } else if (agreed.isDone() && Math.abs(time.getAsLong() - offsetMs) <= TOLERANCE_MS) {
          // Following beliefs that follow ours would let errors of measurement pile up.
          return;
        }
      } else if (!agreed.isDone() && beliefs.length == current.size() && beliefs.length > 0) {
        time = OptionalLong.of(median(beliefs));
      }
    }
    if (time.isPresent()) {
      offsetMs = time.getAsLong();
      agreed.complete(null);
    }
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
