package dev.magpie.server.api.otlp;

import com.google.common.primitives.Longs;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import dev.magpie.server.legacy.PairedSpans;

/**
 * Writes the marks that 0.5 gave a span which came alone. That release saved nested server spans as
 * one event. By these marks {@link PairedSpans} knows a part of such an event when it is retried.
 * This class goes when folders of format 10 no longer open.
 */
record PairingMarks(Span span, Hasher hasher, ByteSink out) {
  // What a key means. Keys are stored, so these numbers must not change.
  private static final int COUNTED_BELOW = 0;
  private static final int COUNTED_ABOVE = 1;
  private static final int TRACE = 4;

  void write() {
    boolean local = span.hasLocalParent();
    int traits =
        (!span.mayHaveLocalParent() ? PairedSpans.ROOT : local ? PairedSpans.LOCAL : 0)
            | (span.merchant == null ? 0 : PairedSpans.OWN_MERCHANT)
            | (span.region == null ? 0 : PairedSpans.OWN_REGION)
            | (span.eventFlags() << PairedSpans.FLAGS_SHIFT);
    long trace = Longs.fromByteArray(keyOf(TRACE, span.source, new byte[0]));
    long endUs = span.endNanos / 1000;
    PairedSpans.writeDetails(out, trace, traits, endUs - span.latencyUs(), endUs);

    long fromMs = Math.max(0, endUs - span.latencyUs() - PairedSpans.SLACK_US) / 1000;
    boolean unnamed = span.source.equals(Resource.UNNAMED);
    String process = span.process();
    writeOwnId(span.source, fromMs);
    if (unnamed) {
      writeOwnId(process, fromMs);
    }
    if (span.mayHaveLocalParent()) {
      String scope = local ? span.source : process;
      add(Use.SEEK_OUTER, fromMs, keyOf(COUNTED_ABOVE, scope, span.parentId));
      add(local ? Use.KEEP : Use.KEEP_UNSTATED, 0, keyOf(COUNTED_BELOW, scope, span.parentId));
    }
  }

  private void writeOwnId(String scope, long fromMs) {
    add(Use.SEEK_INNER, fromMs, keyOf(COUNTED_BELOW, scope, span.spanId));
    add(Use.KEEP_OUTER, 0, keyOf(COUNTED_ABOVE, scope, span.spanId));
  }

  private void add(Use use, long timeMs, byte[] key) {
    new Mark(use, timeMs, key).writeTo(out);
  }

  private byte[] keyOf(int meaning, String scope, byte[] id) {
    return hasher.digestOf(
        hasher.content().unsigned(meaning).text(scope).sized(span.traceId).sized(id));
  }
}
