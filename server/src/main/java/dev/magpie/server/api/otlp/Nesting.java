package dev.magpie.server.api.otlp;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the server spans that lie within another one of their process. Two libraries often trace
 * the same request, as a web server and a framework do, and only the outermost span may count.
 *
 * <p>A span's ancestors end after it, and can come in a later export. {@link NestingMarks} goes on
 * from where a chain of parents leaves the export.
 */
final class Nesting {
  @SuppressWarnings("ArrayRecordComponent") // Ids are compared only by ORDER.
  private record Id(String source, byte[] trace, byte[] span) {
    static final Comparator<Id> ORDER =
        Comparator.<Id, byte[]>comparing(Id::span, Arrays::compare)
            .thenComparing(Id::trace, Arrays::compare)
            .thenComparing(Id::source);
  }

  /** If so many requests of a process come at once, they show whether it nests its spans. */
  private static final int MANY_REQUESTS = 32;

  private Nesting() {}

  /** Visits each span once, after its parent. */
  static void mark(List<Span> spans) {
    Map<Id, Span> byId = new TreeMap<>(Id.ORDER);
    if (spans.stream().anyMatch(Span::mayHaveLocalParent)) {
      spans.forEach(span -> byId.putIfAbsent(new Id(span.source, span.traceId, span.spanId), span));
    }
    Deque<Span> path = new ArrayDeque<>();
    for (Span span : spans) {
      Span above = span;
      for (; above != null && !above.visited; above = parentOf(above, byId)) {
        above.visited = true;
        path.push(above);
      }
      // A circle of parents is cut where it closes.
      for (above = path.contains(above) ? null : above; !path.isEmpty(); above = path.pop()) {
        place(path.element(), above);
      }
    }
    spans.forEach(Span::lendToOutermost);
    spans.stream()
        .filter(span -> span.equals(span.outermost) && !span.statesIfParentIsRemote())
        .collect(Collectors.groupingBy(Span::process))
        .values()
        .forEach(Nesting::markPossiblyInner);
  }

  /** Without flags, each caller's id looks like an outer span's, and there is no room for all. */
  private static void markPossiblyInner(List<Span> requests) {
    boolean nests = requests.stream().anyMatch(Nesting::surroundsAServerSpan);
    for (Span span : requests) {
      span.mayBeInner = requests.size() < MANY_REQUESTS || (nests && !surroundsAServerSpan(span));
    }
  }

  private static boolean surroundsAServerSpan(Span span) {
    return span.below.stream().anyMatch(Span::isNested);
  }

  /** Without a source, other attributes may mean another process, unless the SDK rules it out. */
  private static @Nullable Span parentOf(Span span, Map<Id, Span> byId) {
    Span parent =
        span.mayHaveLocalParent()
            ? byId.get(new Id(span.source, span.traceId, span.parentId))
            : null;
    return parent == null || span.hasLocalParent() || span.process().equals(parent.process())
        ? parent
        : null;
  }

  private static void place(Span span, @Nullable Span parent) {
    if (parent == null || parent.isOutgoing()) {
      // A process may call itself, which is a second request.
      span.top = (parent == null ? span.mayHaveLocalParent() : span.hasLocalParent()) ? span : null;
    } else {
      span.outermost = parent.outermost;
      span.top = parent.kind == Span.SERVER ? span : parent.top;
    }
    if (span.canCount() && !span.isNested()) {
      span.outermost = span;
    } else if (span.outermost != null && !span.isOutgoing() && span.hasId()) {
      span.outermost.below.add(span);
    }
  }
}
