package dev.magpie.server.api.otlp;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.SpanIds;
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

  private static final int TIME_BITS = TIME_BYTES * Byte.SIZE;
  private static final long TIME_MASK = (1L << TIME_BITS) - 1;

  /** No mark is remembered for this long, so spans that end further apart cannot be paired. */
  private static final long MAX_GAP_MS = 3_600_000;

  /** Some SDKs round a start to the millisecond, and read the end from another clock. */
  private static final long CLOCK_SLACK_MS = 100;

  // What a mark says. Marks are stored, so these numbers must not change.
  private static final int COUNTED_BELOW = 0;
  private static final int COUNTED_ABOVE = 1;
  private static final int INNER_ENDED = 2;
  private static final int ROOT_ENDED = 3;

  private final Hasher hasher;
  private final String source;
  private final String process;
  private final Span span;
  // The other span of its request ends no sooner than this.
  private final long partnerFromMs;
  private final long endMs;
  private final ByteSink out;

  private NestingMarks(String source, Resource resource, Span span, Hasher hasher, ByteSink out) {
    this.hasher = hasher;
    this.partnerFromMs = Math.max(0, span.startNanos / 1_000_000 - CLOCK_SLACK_MS);
    this.source = source;
    this.process = source.equals(Resource.UNNAMED) ? "\n" + resource.hash() : source;
    this.span = span;
    this.endMs = span.endNanos / 1_000_000;
    this.out = out;
  }

  /** Takes a span that no other server span of its export surrounds. */
  static void write(String source, Resource resource, Span span, Hasher hasher, ByteSink out) {
    NestingMarks marks = new NestingMarks(source, resource, span, hasher, out);
    if (source.equals(Resource.UNNAMED)) {
      marks.add(Use.TRACE, 0, hasher.digestOf(hasher.content().sized(span.traceId)));
    }
    marks.writeAsOuter();
    if (span.top.mayHaveLocalParent()) {
      marks.writeAsInner();
    }
  }

  /** Every request leaves such a mark, and it is needed only if exports overtake each other. */
  private void writeAsOuter() {
    addForAnyInner(Use.SEEK_INNER, partnerFromMs, COUNTED_BELOW, span.spanId);
    span.below.forEach(
        each -> addForAnyInner(Use.SEEK_INNER, partnerFromMs, COUNTED_BELOW, each.spanId));
    boolean isRoot = !span.mayHaveLocalParent();
    // One that has its inner span with it must not take that of a concurrent request for its own.
    boolean byTime = isRoot && !span.surroundsServer;
    if (byTime) {
      seek(INNER_ENDED, Math.max(span.startNanos / 1_000_000, endMs - MAX_GAP_MS), endMs, 0);
      add(Use.KEEP_END_BRIEFLY, endMs, keyOf(ROOT_ENDED, endMs));
    }
    if (!byTime || !span.statesIfParentIsRemote()) {
      addForAnyInner(Use.KEEP_BRIEFLY, isRoot ? endMs : 0, COUNTED_ABOVE, span.spanId);
    } else {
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
    add(Use.SEEK_OUTER, partnerFromMs, keyOf(COUNTED_ABOVE, scope, missing));
    add(Use.PASS_ON, 0, countedBelow);
    addForAnyInner(Use.PASS_ON, 0, COUNTED_ABOVE, span.spanId);
    add(span.top.hasLocalParent() ? Use.KEEP : Use.KEEP_INNER_BRIEFLY, 0, countedBelow);
    if (span.top.hasLocalParent()) {
      // An inner span may also outlast its root.
      seek(ROOT_ENDED, Math.min(span.startNanos / 1_000_000 + 1, endMs), endMs + MAX_GAP_MS, endMs);
      add(Use.KEEP, 0, keyOf(INNER_ENDED, endMs));
    }
  }

  private void seek(int meaning, long fromMs, long toMs, long doubtMs) {
    for (long atMs = fromMs; atMs <= toMs; atMs = (atMs | TIME_MASK) + 1) {
      byte[] key = keyOf(meaning, atMs);
      add(Use.SEEK_FROM, doubtMs, key);
      add(Use.SEEK_TO, 0, endingWith(Math.min(toMs, atMs | TIME_MASK), key));
    }
  }

  /** An outer span cannot tell whether an inner one will state that its parent is local. */
  private void addForAnyInner(Use use, long timeMs, int meaning, byte[] id) {
    add(use, timeMs, keyOf(meaning, source, id));
    if (!process.equals(source)) {
      add(use, timeMs, keyOf(meaning, process, id));
    }
  }

  private void add(Use use, long timeMs, byte[] key) {
    new Mark(use, timeMs, key).writeTo(out);
  }

  private byte[] keyOf(int meaning, long timeMs) {
    ByteSink content = contentOf(meaning, process).unsigned(timeMs >>> TIME_BITS);
    return endingWith(timeMs, hasher.digestOf(content));
  }

  private static byte[] endingWith(long timeMs, byte[] key) {
    // A group sorts keys by signed bytes.
    int sortable = (int) timeMs ^ 0x808080;
    ByteBuffer.wrap(key).putInt(SpanIds.PREFIX_BYTES, sortable << (Integer.SIZE - TIME_BITS));
    return key;
  }

  private byte[] keyOf(int meaning, String scope, byte[] subject) {
    return hasher.digestOf(contentOf(meaning, scope).sized(subject));
  }

  private ByteSink contentOf(int meaning, String scope) {
    return hasher.content().unsigned(meaning).text(scope).sized(span.traceId);
  }
}
