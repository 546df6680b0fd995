package dev.magpie.server.api.otlp;

import com.google.common.primitives.Longs;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import dev.magpie.server.pipeline.shard.session.Lineage;
import java.nio.ByteBuffer;

/**
 * Writes a span's {@link Lineage}, by which its group joins it to those of other exports. A server
 * span says of its own id, and of those below it, that a request counts at or above them. Of its
 * missing ancestor's id it says that one counts below. It seeks the opposite of each.
 *
 * <p>Without a source, a process is known only by its resource, which a Collector may change. So an
 * id that is stated to be local pairs spans of any resources. All else needs equal resources, or it
 * could be a call from one process to another.
 */
record NestingMarks(Span span, Hasher hasher, ByteSink out) {
  /** So that a span fits a batch. The further spans below it become links. */
  static final int MAX_BELOW = 1024;

  // What a key means. Keys are stored, so these numbers must not change.
  private static final int COUNTED_BELOW = 0;
  private static final int COUNTED_ABOVE = 1;
  private static final int TRACE = 4;

  /** For a server span that no other of its export surrounds. */
  void writeAsRequest() {
    if (span.source.equals(Resource.UNNAMED)) {
      add(Use.TRACE, 0, hasher.digestOf(hasher.content().sized(span.traceId)));
    }
    Span top = span.top;
    int place = top == null ? Lineage.ROOT : top.hasLocalParent() ? Lineage.LOCAL : 0;
    writeDetails(
        place
            | (place == 0 && span.mayBeInner ? Lineage.MAYBE_LOCAL : 0)
            | (span.below.isEmpty() ? 0 : Lineage.SURROUNDS)
            | (span.merchant == null && span.innerMerchant == null ? 0 : Lineage.OWN_MERCHANT)
            | (span.region == null && span.innerRegion == null ? 0 : Lineage.OWN_REGION)
            | (span.eventFlags() << Lineage.FLAGS_SHIFT));
    writeAsAbove(span);
    span.below.stream().limit(MAX_BELOW).forEach(this::writeAsAbove);
    long fromMs = span.times().partnerFromMs();
    if (top != null) {
      add(Use.SEEK_OUTER, fromMs, keyOfParent(COUNTED_ABOVE, top));
      add(top.hasLocalParent() ? Use.KEEP : Use.KEEP_UNSTATED, 0, keyOfParent(COUNTED_BELOW, top));
    }
    if (span.lender != null) {
      // Another try may have borrowed other names, and so have another fingerprint.
      add(Use.SEEK_OUTER, fromMs, keyOf(COUNTED_ABOVE, span.source, span.spanId));
    }
  }

  /**
   * For a span that is no request. It leads to the parent of the other, which is at or above it.
   */
  void writeAsLink(Span top) {
    writeDetails(Lineage.LINK);
    addInverted(keyOf(COUNTED_ABOVE, scopeOf(top), span.spanId));
    addInverted(keyOfParent(COUNTED_ABOVE, top));
    addInverted(keyOfParent(COUNTED_BELOW, top));
    addInverted(keyOf(COUNTED_BELOW, scopeOf(top), span.spanId));
  }

  private void writeDetails(int traits) {
    long trace = Longs.fromByteArray(keyOf(TRACE, span.source, new byte[0]));
    Lineage.writeDetails(out, trace, traits, span.times());
  }

  /** An outer span cannot tell whether an inner one will state that its parent is local. */
  private void writeAsAbove(Span below) {
    writeAsAbove(span.source, below.spanId);
    if (span.source.equals(Resource.UNNAMED)) {
      writeAsAbove(span.process(), below.spanId);
    }
  }

  private void writeAsAbove(String scope, byte[] id) {
    add(Use.SEEK_INNER, span.times().partnerFromMs(), keyOf(COUNTED_BELOW, scope, id));
    add(Use.KEEP_OUTER, 0, keyOf(COUNTED_ABOVE, scope, id));
  }

  /** Or a node of 0.4 would take the key for the mark of a span that has counted. */
  private void addInverted(byte[] key) {
    add(Use.DETAIL, 0, ByteBuffer.wrap(key).putLong(~Longs.fromByteArray(key)).array());
  }

  private void add(Use use, long timeMs, byte[] key) {
    new Mark(use, timeMs, key).writeTo(out);
  }

  private static String scopeOf(Span child) {
    return child.hasLocalParent() ? child.source : child.process();
  }

  private byte[] keyOfParent(int meaning, Span child) {
    return keyOf(meaning, scopeOf(child), child.parentId);
  }

  private byte[] keyOf(int meaning, String scope, byte[] id) {
    return hasher.digestOf(
        hasher.content().unsigned(meaning).text(scope).sized(span.traceId).sized(id));
  }
}
