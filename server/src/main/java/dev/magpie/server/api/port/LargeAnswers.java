package dev.magpie.server.api.port;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.magpie.protocol.Refusal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the large answers that wait for their readers. An array that many read counts once. The
 * largest does not count at all, so that any result can be read from a node of any size. When room
 * is short, slow readers give way to a new one, and so do those of a token that has more.
 * Thread-safe.
 */
final class LargeAnswers {
  private static final int SLICE_BYTES = 64 << 10;

  /** Smaller parts are the lines around the results, which are not worth counting. */
  private static final int COUNTED_BYTES = 256;

  /** One reader's way through some arrays. */
  final class Reading {
    private final long beganNanos = nanos.getAsLong();
    private final String token;
    private final Queue<byte[]> unsent;
    private int offset;
    private boolean evicted;

    private Reading(String token, List<byte[]> parts) {
      this.token = token;
      unsent = new ArrayDeque<>(parts);
    }

    boolean isDone() {
      synchronized (LargeAnswers.this) {
        return unsent.isEmpty() && !evicted;
      }
    }

    /** Throws a {@link Refusal} if the reading has had to give way. */
    byte[] nextSlice() {
      synchronized (LargeAnswers.this) {
        if (evicted) {
          throw Refusal.overloaded("the reader is too slow");
        }
        byte[] part = unsent.element();
        byte[] slice =
            Arrays.copyOfRange(part, offset, Math.min(part.length, offset + SLICE_BYTES));
        offset += slice.length;
        if (offset == part.length) {
          offset = 0;
          release(unsent.remove());
        }
        if (unsent.isEmpty()) {
          readings.remove(this);
        }
        return slice;
      }
    }

    void end() {
      synchronized (LargeAnswers.this) {
        evicted = true;
        unsent.forEach(LargeAnswers.this::release);
        unsent.clear();
        readings.remove(this);
      }
    }
  }

  private final long limit;
  private final long slowNanos;
  private final LongSupplier nanos;
  // Oldest first.
  private final Set<Reading> readings = new LinkedHashSet<>();
  // Invariant: the counts are positive, and the arrays' lengths add up to total.
  private final IdentityHashMap<byte[], Integer> readers = new IdentityHashMap<>();
  private long total;

  /** A reader counts as slow once it has taken {@code slowNanos}. */
  LargeAnswers(long limit, long slowNanos, LongSupplier nanos) {
    this.limit = limit;
    this.slowNanos = slowNanos;
    this.nanos = nanos;
  }

  /** Throws a {@link Refusal} if readers that are not slow have all the room. */
  synchronized Reading begin(String token, List<byte[]> parts) {
    Reading reading = new Reading(token, parts);
    long before = total;
    parts.forEach(this::hold);
    boolean adds = total > before;
    readings.add(reading);
    while (adds && readings.size() > 1 && total > limit && total - largest() > limit) {
      Reading oldest = oldestThatYieldsTo(reading);
      if (oldest == null) {
        reading.end();
        throw Refusal.overloaded("too many large answers wait for their readers");
      }
      oldest.end();
    }
    return reading;
  }

  private @Nullable Reading oldestThatYieldsTo(Reading fresh) {
    Multiset<String> tokens = HashMultiset.create();
    readings.forEach(reading -> tokens.add(reading.token));
    int own = tokens.count(fresh.token);
    for (Reading other : readings) {
      boolean slow = fresh.beganNanos - other.beganNanos >= slowNanos;
      if (!other.equals(fresh) && tokens.count(other.token) >= (slow ? own : own + 1)) {
        return other;
      }
    }
    return null;
  }

  private void hold(byte[] part) {
    if (part.length > COUNTED_BYTES && readers.merge(part, 1, Integer::sum) == 1) {
      total += part.length;
    }
  }

  private void release(byte[] part) {
    if (part.length > COUNTED_BYTES
        && readers.computeIfPresent(part, (same, count) -> count == 1 ? null : count - 1) == null) {
      total -= part.length;
    }
  }

  private int largest() {
    return readers.keySet().stream().mapToInt(part -> part.length).max().orElse(0);
  }
}
