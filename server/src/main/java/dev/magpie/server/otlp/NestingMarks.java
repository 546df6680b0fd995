package dev.magpie.server.otlp;

import com.google.common.hash.Hashing;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import java.nio.ByteBuffer;

/**
 * Writes the marks by which a group pairs nested server spans that come in separate exports. The
 * first to come counts and leaves marks, and the other finds one of them.
 *
 * <p>Ids pair them where one of the two exports has all the spans between them. Otherwise times do,
 * within one trace and process, and only if the inner span's export states that its missing
 * ancestor is local. The group remembers no span of another kind. See
 * journal/bug-nested-spans-apart.md.
 */
final class NestingMarks {
  /** A key by time ends with so many bytes of it, so that a group can search a range of times. */
  private static final int TIME_BYTES = 3;

  private static final int TIME_OFFSET = 6;
  private static final int TIME_BITS = TIME_BYTES * Byte.SIZE;
  private static final long TIME_MASK = (1L << TIME_BITS) - 1;

  /** No mark is remembered for this long, so spans that end further apart cannot be paired. */
  private static final long MAX_GAP_MS = 3_600_000;

  // What a mark says. Marks are stored, so these texts must not change.
  private static final String COUNTED_BELOW = "counted below this id";
  private static final String COUNTED_ABOVE = "counted at or above this id";
  private static final String INNER_ENDED = "an inner span ended";
  private static final String ROOT_ENDED = "a local root ended";

  private final String process;
  private final Span span;
  private final long endMs;
  private final ByteSink out;

  private NestingMarks(String process, Span span, ByteSink out) {
    this.process = process;
    this.span = span;
    this.endMs = span.endNanos / 1_000_000;
    this.out = out;
  }

  /** Takes a span that no other server span of its export surrounds. */
  static void write(String process, Span span, ByteSink out) {
    NestingMarks marks = new NestingMarks(process, span, out);
    marks.writeAsOuter();
    if (span.top.mayHaveLocalParent()) {
      marks.writeAsInner();
    }
  }

  /** Every request leaves such a mark, and it is needed only if exports overtake each other. */
  private void writeAsOuter() {
    add(Use.SEEK, 0, keyOf(COUNTED_BELOW, span.spanId));
    span.below.forEach(each -> add(Use.SEEK, 0, keyOf(COUNTED_BELOW, each.spanId)));
    boolean isRoot = !span.mayHaveLocalParent();
    // One that has its inner span with it must not take that of a concurrent request for its own.
    boolean byTime = isRoot && !span.surroundsServer;
    if (byTime) {
      seek(INNER_ENDED, Math.max(span.startNanos / 1_000_000, endMs - MAX_GAP_MS), endMs, 0);
      add(Use.KEEP_BRIEFLY, endMs, keyOf(ROOT_ENDED, endMs));
    }
    if (!byTime || !span.statesIfParentIsRemote()) {
      add(Use.KEEP_BRIEFLY, isRoot ? endMs : 0, keyOf(COUNTED_ABOVE, span.spanId));
    }
    for (Span each : span.below) {
      if (each.surroundsServer) {
        add(Use.KEEP_BRIEFLY, 0, keyOf(COUNTED_ABOVE, each.spanId));
      }
    }
  }

  /** Where an SDK does not state where a parent is, every request with a caller comes here. */
  private void writeAsInner() {
    byte[] missing = span.top.parentId;
    byte[] countedBelow = keyOf(COUNTED_BELOW, missing);
    add(Use.SEEK, 0, keyOf(COUNTED_ABOVE, missing));
    add(Use.PASS_ON, 0, countedBelow);
    add(Use.PASS_ON, 0, keyOf(COUNTED_ABOVE, span.spanId));
    add(span.top.hasLocalParent() ? Use.KEEP : Use.KEEP_BRIEFLY, 0, countedBelow);
    if (span.top.hasLocalParent()) {
      // An inner span may also outlast its root.
      seek(ROOT_ENDED, Math.min(span.startNanos / 1_000_000 + 1, endMs), endMs + MAX_GAP_MS, endMs);
      add(Use.KEEP, 0, keyOf(INNER_ENDED, endMs));
    }
  }

  private void seek(String meaning, long fromMs, long toMs, long doubtMs) {
    for (long atMs = fromMs; atMs <= toMs; atMs = (atMs | TIME_MASK) + 1) {
      add(Use.SEEK_FROM, doubtMs, keyOf(meaning, atMs));
      add(Use.SEEK_TO, 0, keyOf(meaning, Math.min(toMs, atMs | TIME_MASK)));
    }
  }

  private void add(Use use, long timeMs, byte[] key) {
    new Mark(use, timeMs, key).writeTo(out);
  }

  private byte[] keyOf(String meaning, long timeMs) {
    byte[] key = keyOf(meaning, new ByteSink(8).unsigned(timeMs >>> TIME_BITS).toBytes());
    ByteBuffer.wrap(key).putInt(TIME_OFFSET, (int) timeMs << (Integer.SIZE - TIME_BITS));
    return key;
  }

  private byte[] keyOf(String meaning, byte[] subject) {
    ByteSink all = new ByteSink(128).text(meaning).text(process).sized(span.traceId).sized(subject);
    return Hashing.sha256().hashBytes(all.array(), 0, all.size()).asBytes();
  }
}
