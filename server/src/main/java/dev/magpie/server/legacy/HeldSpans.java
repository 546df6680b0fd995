package dev.magpie.server.legacy;

import com.google.common.collect.Iterables;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.TokenLimits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * The events of spans that release 0.5 has saved without counting them, since an outer span might
 * yet take their place. They have a receipt, so the next owner counts them before their window
 * closes. This release holds no further ones. Not thread-safe.
 */
public final class HeldSpans {
  /** The map's entry, its key and value, and the item in a checkpoint, without their text. */
  private static final int BYTES_EACH = 40 + 32 + 160 + 8;

  private static final int SPANS_PER_BATCH = 1000;

  private static final byte[] GONE = {};

  private record Sender(String source, String token) {}

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Held(Sender sender, byte[] span) {
    long bytes() {
      return BYTES_EACH + 2L * span.length + 5L * (sender.source.length() + sender.token.length());
    }
  }

  private final NavigableMap<byte[], Held> byFingerprint = new TreeMap<>(PairedSpans.KEY_ORDER);
  private long bytes;

  /** Takes the changes that were logged with these ids. */
  public void apply(String source, String token, SpanIds logged) {
    Sender sender = new Sender(source, token);
    for (ByteSource in = new ByteSource(logged.holds()); in.hasMore(); ) {
      set(in.sized(), new Held(sender, in.sized()));
    }
  }

  /** Whether the group itself has made this batch, from held spans. Those have no marks. */
  public static boolean isRelease(SpanIds logged) {
    return logged.records() == logged.size() && logged.holds().length > 0;
  }

  /** The batch as if no span had ever been held. A release is then empty. */
  public static BatchHead asSent(BatchHead logged) {
    byte[] changes = logged.spans().holds();
    if (changes.length == 0) {
      return logged;
    }
    int size = logged.size();
    for (ByteSource in = new ByteSource(changes); in.hasMore(); ) {
      in.sized();
      size += in.sized().length > 0 ? 1 : -1;
    }
    SpanIds spans = logged.spans();
    return new BatchHead.Stored(
        logged.id(),
        logged.settledBelow(),
        logged.retryInfo(),
        spans,
        size,
        spans.earliestMs(),
        spans.latestMs());
  }

  private void set(byte[] fingerprint, Held held) {
    Held earlier = byFingerprint.remove(fingerprint);
    bytes -= earlier == null ? 0 : earlier.bytes();
    if (held.span.length > 0) {
      byFingerprint.put(fingerprint, held);
      bytes += held.bytes();
    }
  }

  /** The batches that count the spans of these times, and end their hold. Changes nothing. */
  public List<Batch> releasesOf(LongPredicate isDue) {
    Map<Sender, List<byte[]>> due = new LinkedHashMap<>();
    for (Held held : byFingerprint.values()) {
      if (isDue.test(new ByteSource(held.span).unsigned())) {
        due.computeIfAbsent(held.sender, first -> new ArrayList<>()).add(held.span);
      }
    }
    List<Batch> batches = new ArrayList<>();
    due.forEach(
        (sender, spans) ->
            Iterables.partition(spans, SPANS_PER_BATCH)
                .forEach(some -> batches.add(releaseOf(sender, some))));
    return batches;
  }

  private static Batch releaseOf(Sender sender, List<byte[]> spans) {
    BatchBuilder events = new BatchBuilder();
    ByteSink ids = new ByteSink(spans.size() * SpanIds.BYTES_EACH);
    ByteSink changes = new ByteSink(64);
    for (byte[] span : spans) {
      changes.sized(decode(span, events, ids)).sized(GONE);
    }
    SpanIds logged = SpanIds.withHolds(ids.toBytes(), changes.toBytes());
    return Batch.parse(events.toBytes(Fingerprint.toId(sender.source, logged.fingerprint(0)), 0))
        .sentWith(sender.token, TokenLimits.NONE)
        .withSpans(logged);
  }

  /** Adds a span as 0.5 has stored it to a batch, and returns its fingerprint. */
  public static byte[] decode(byte[] span, BatchBuilder events, ByteSink ids) {
    ByteSource in = new ByteSource(span);
    Event event = new Event(in.unsigned(), in.text(), in.text(), in.unsigned());
    events.add(event);
    events.flagLast((int) in.unsigned() & ~(PairedSpans.OWN_MERCHANT | PairedSpans.OWN_REGION));
    byte[] fingerprint = in.sized();
    SpanIds.write(ids, event.timeMs(), fingerprint);
    return fingerprint;
  }

  public long bytes() {
    return bytes;
  }

  /** Writes each span to the item of a checkpoint that {@code nextItem} begins. */
  public void writeTo(Supplier<ByteSink> nextItem) {
    byFingerprint.forEach(
        (fingerprint, held) ->
            nextItem
                .get()
                .sized(fingerprint)
                .text(held.sender.source)
                .text(held.sender.token)
                .sized(held.span));
  }

  public void load(ByteSource in) {
    set(in.sized(), new Held(new Sender(in.text(), in.text()), in.sized()));
  }
}
