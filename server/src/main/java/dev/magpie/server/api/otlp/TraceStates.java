package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;

/**
 * Decides whether a trace state's sign of sampling is the exporting process's own. It is inherited,
 * so a caller may have written it. But a process that keeps everything also has requests without
 * it. So the sign is believed unless this node has lately seen such a request of that process. See
 * journal/bug-caller-sets-sampled.md. Thread-safe.
 */
public final class TraceStates {
  private static final int MANY_TRACES = 16;
  private static final long COUNT_MASK = 31;
  private static final int SLOT_BITS = 15;

  // Each has a process's hash, and in the low bits how many traces had the sign since one lacked
  // it.
  private final AtomicLongArray slots;
  private final String token;

  public TraceStates() {
    this(new AtomicLongArray(1 << SLOT_BITS), "");
  }

  private TraceStates(AtomicLongArray slots, String token) {
    this.slots = slots;
    this.token = token;
  }

  /** A view in which no other token's exports speak for a process. */
  public TraceStates of(String sendersToken) {
    return new TraceStates(slots, sendersToken);
  }

  /** A sign on a trace's first span is no caller's. */
  void judge(List<Span> servers, List<Span> all) {
    Set<ByteBuffer> begunHere =
        all.stream()
            .filter(span -> span.sampledByState && !span.hasParent())
            .map(TraceStates::traceOf)
            .collect(Collectors.toSet());
    // A health check passes no gateway, and so says nothing of how requests are sampled.
    Map<String, List<Span>> byProcess =
        servers.stream()
            .filter(span -> span.sampledByState || span.statedMerchant() != null)
            .collect(Collectors.groupingBy(Span::process));
    for (List<Span> own : byProcess.values()) {
      boolean maySample = note(own) == MANY_TRACES;
      for (Span span : own) {
        span.sampled |= span.sampledByState && (maySample || begunHere.contains(traceOf(span)));
      }
    }
  }

  /** Takes the server spans of one process, and returns its count. */
  private long note(List<Span> own) {
    long hash = Hashing.sha256().hashString(token + '\n' + own.get(0).process(), UTF_8).asLong();
    int slot = (int) (hash >>> (Long.SIZE - SLOT_BITS));
    long name = hash & ~COUNT_MASK;
    if (!own.stream().allMatch(span -> span.sampledByState)) {
      slots.set(slot, name);
      return 0;
    }
    long traces = own.stream().map(TraceStates::traceOf).distinct().count();
    long noted =
        slots.updateAndGet(
            slot,
            old ->
                (old & ~COUNT_MASK) == name
                    ? name | Math.min(MANY_TRACES, (old & COUNT_MASK) + traces)
                    : old);
    return (noted & ~COUNT_MASK) == name ? noted & COUNT_MASK : MANY_TRACES;
  }

  private static ByteBuffer traceOf(Span span) {
    return ByteBuffer.wrap(span.traceId);
  }
}
