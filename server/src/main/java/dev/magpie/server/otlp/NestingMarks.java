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
 *
 * <p>Without a source, a process is known only by its resource, which a Collector may change. So an
 * id that is stated to be local pairs spans of any resources. All else needs equal resources, or it
 * could be a call from one process to another.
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

  private final String source;
  private final String process;
  private final Span span;
  private final long endMs;
  private final ByteSink out;

  private NestingMarks(String source, Resource resource, Span span, ByteSink out) {
    this.source = source;
    this.process = source.equals(Resource.UNNAMED) ? "\n" + resource.hash() : source;
    this.span = span;
    this.endMs = span.endNanos / 1_000_000;
    this.out = out;
  }

  /** Takes a span that no other server span of its export surrounds. */
  static void write(String source, Resource resource, Span span, ByteSink out) {
    NestingMarks marks = new NestingMarks(source, resource, span, out);
    marks.writeAsOuter();
    if (span.top.mayHaveLocalParent()) {
      marks.writeAsInner();
    }
  }

  /** Every request leaves such a mark, and it is needed only if exports overtake each other. */
  private void writeAsOuter() {
    addForAnyInner(Use.SEEK, 0, COUNTED_BELOW, span.spanId);
    span.below.forEach(each -> addForAnyInner(Use.SEEK, 0, COUNTED_BELOW, each.spanId));
    boolean isRoot = !span.mayHaveLocalParent();
    // One that has its inner span with it must not take that of a concurrent request for its own.
    boolean byTime = isRoot && !span.surroundsServer;
    if (byTime) {
      seek(INNER_ENDED, Math.max(span.startNanos / 1_000_000, endMs - MAX_GAP_MS), endMs, 0);
      add(Use.KEEP_BRIEFLY, endMs, keyOf(ROOT_ENDED, endMs));
    }
    if (!byTime || !span.statesIfParentIsRemote()) {
      addForAnyInner(Use.KEEP_BRIEFLY, isRoot ? endMs : 0, COUNTED_ABOVE, span.spanId);
    } else if (!process.equals(source)) {
      add(Use.KEEP_BRIEFLY, endMs, keyOf(COUNTED_ABOVE, source, span.spanId));
    }
    for (Span each : span.below) {
      if (each.surroundsServer) {
        addForAnyInner(Use.KEEP_BRIEFLY, 0, COUNTED_ABOVE, each.spanId);
      } else if (!process.equals(source) && !span.surroundsServer) {
        // Times would do for an inner span with the same resource.
        add(Use.KEEP_BRIEFLY, 0, keyOf(COUNTED_ABOVE, source, each.spanId));
      }
    }
  }

  /** Where an SDK does not state where a parent is, every request with a caller comes here. */
  private void writeAsInner() {
    byte[] missing = span.top.parentId;
    String scope = span.top.hasLocalParent() ? source : process;
    byte[] countedBelow = keyOf(COUNTED_BELOW, scope, missing);
    add(Use.SEEK, 0, keyOf(COUNTED_ABOVE, scope, missing));
    add(Use.PASS_ON, 0, countedBelow);
    addForAnyInner(Use.PASS_ON, 0, COUNTED_ABOVE, span.spanId);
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

  /** An outer span cannot tell whether an inner one will state that its parent is local. */
  private void addForAnyInner(Use use, long timeMs, String meaning, byte[] id) {
    add(use, timeMs, keyOf(meaning, source, id));
    if (!process.equals(source)) {
      add(use, timeMs, keyOf(meaning, process, id));
    }
  }

  private void add(Use use, long timeMs, byte[] key) {
    new Mark(use, timeMs, key).writeTo(out);
  }

  private byte[] keyOf(String meaning, long timeMs) {
    byte[] key = keyOf(meaning, process, new ByteSink(8).unsigned(timeMs >>> TIME_BITS).toBytes());
    // A group sorts keys by signed bytes.
    int sortable = (int) timeMs ^ 0x808080;
    ByteBuffer.wrap(key).putInt(TIME_OFFSET, sortable << (Integer.SIZE - TIME_BITS));
    return key;
  }

  private byte[] keyOf(String meaning, String scope, byte[] subject) {
    ByteSink all = new ByteSink(128).text(meaning).text(scope).sized(span.traceId).sized(subject);
    return Hashing.sha256().hashBytes(all.array(), 0, all.size()).asBytes();
  }
}
