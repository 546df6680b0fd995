package dev.magpie.server.api.port;

import dev.magpie.server.api.Limits;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/**
 * Bounds what the connections of one event loop keep between two reads: input that waits for its
 * turn, requests that have arrived in part, and the beginning of an unread answer.
 *
 * <p>Beyond the limit, it closes the connections that cost the most, in bytes times the time for
 * which they have held them. An ordinary caller holds little, or not for long, so it is not shut
 * out by a few that hold much, nor by many that stall. Only the token that holds the most loses
 * any.
 */
final class HeldBytes {
  /** A handler in a connection's pipeline that may keep input. */
  interface Holder {
    int heldBytes();
  }

  /** A connection. */
  interface Owner {
    /** The name of the token with which its caller last got in. */
    String token();

    /** Closes it. If it is at work, its handlers are in the middle of a call. */
    void evict(boolean atWork);
  }

  private record Holding(Owner connection, long bytes, long sinceNanos) {
    /** A millisecond is added, or one that has only just taken megabytes would cost nothing. */
    double costAt(long nowNanos) {
      return bytes * (nowNanos - sinceNanos + 1e6);
    }
  }

  private final long limit;
  // Invariant: their bytes are positive, and add up to total.
  private final Map<Owner, Holding> holdings = new HashMap<>();
  private long total;

  HeldBytes(long limit) {
    this.limit = limit;
  }

  /** A slice keeps all of the buffer alive from which it was cut. */
  static int of(ByteBuf buffer) {
    return (buffer.unwrap() == null ? buffer : buffer.unwrap()).capacity();
  }

  void set(Owner connection, long bytes) {
    long excess = Math.max(0, bytes - Limits.FREE_HELD_BYTES);
    if (excess == 0 && holdings.isEmpty()) {
      return;
    }
    Holding before = holdings.remove(connection);
    total += excess - (before == null ? 0 : before.bytes);
    if (excess > 0) {
      long sinceNanos = before == null ? System.nanoTime() : before.sinceNanos;
      holdings.put(connection, new Holding(connection, excess, sinceNanos));
    }
    if (total > limit) {
      evictDearest(connection);
    }
  }

  /** Frees a quarter of the limit, so that one sort serves many evictions. */
  private void evictDearest(Owner atWork) {
    long nowNanos = System.nanoTime();
    List<Holding> dearestFirst = new ArrayList<>(holdings.values());
    dearestFirst.sort(Comparator.comparingDouble(holding -> -holding.costAt(nowNanos)));
    Map<String, Queue<Holding>> byToken = new HashMap<>();
    Map<String, Long> heldByToken = new HashMap<>();
    for (Holding holding : dearestFirst) {
      String token = holding.connection.token();
      byToken.computeIfAbsent(token, first -> new ArrayDeque<>()).add(holding);
      heldByToken.merge(token, holding.bytes, Long::sum);
    }
    List<Owner> victims = new ArrayList<>();
    while (total > limit / 4 * 3) {
      String heaviest =
          Collections.max(heldByToken.entrySet(), Map.Entry.comparingByValue()).getKey();
      Holding holding = Objects.requireNonNull(byToken.get(heaviest)).remove();
      heldByToken.merge(heaviest, -holding.bytes, Long::sum);
      holdings.remove(holding.connection);
      total -= holding.bytes;
      victims.add(holding.connection);
    }
    victims.forEach(victim -> victim.evict(victim.equals(atWork)));
  }
}
