package dev.magpie.server.api.otlp;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the spans that one export shows below a server span of their source. Older SDKs set no
 * flags, so nothing else tells that such a span may repeat a request. This never decides whether a
 * span counts, only whether it is doubtful.
 */
final class InnerSpans {
  @SuppressWarnings("ArrayRecordComponent") // Ids are compared only by ORDER.
  private record Id(String source, byte[] trace, byte[] span) {
    static final Comparator<Id> ORDER =
        Comparator.<Id, byte[]>comparing(Id::span, Arrays::compare)
            .thenComparing(Id::trace, Arrays::compare)
            .thenComparing(Id::source);
  }

  private InnerSpans() {}

  /** Sets what the export shows of each span's place. Visits each span once, after its parent. */
  static void mark(List<Span> spans) {
    if (spans.stream().noneMatch(span -> span.mayHaveLocalParent() && !span.hasLocalParent())) {
      return;
    }
    Map<Id, Span> byId = new TreeMap<>(Id.ORDER);
    spans.forEach(span -> byId.putIfAbsent(new Id(span.source, span.traceId, span.spanId), span));
    Deque<Span> path = new ArrayDeque<>();
    List<Span> parentsFirst = new ArrayList<>(spans.size());
    for (Span span : spans) {
      Span above = span;
      for (; above != null && !above.visited; above = parentOf(above, byId)) {
        above.visited = true;
        path.push(above);
      }
      // A circle of parents is cut where it closes.
      for (above = path.contains(above) ? null : above; !path.isEmpty(); above = path.pop()) {
        placeBelow(above, path.element());
        parentsFirst.add(path.element());
      }
    }
    measureNests(parentsFirst);
  }

  private static void placeBelow(@Nullable Span parent, Span span) {
    // A process may call itself through a client span, which begins a second request.
    if (parent != null && !parent.isOutgoing()) {
      span.belowServerSpan = parent.kind == Span.SERVER || parent.belowServerSpan;
      span.outer = counts(parent) ? parent : parent.outer;
    }
  }

  private static boolean counts(Span span) {
    return span.kind == Span.SERVER && span.statedMerchant() != null;
  }

  private static void measureNests(List<Span> parentsFirst) {
    Map<String, Integer> deepest = new HashMap<>();
    for (Span span : Lists.reverse(parentsFirst)) {
      Span outer = span.outer;
      if (outer != null && counts(span) && !span.hasLocalParent()) {
        outer.height = Math.max(outer.height, span.height + 1);
        deepest.merge(outer.process(), outer.height, Math::max);
        deepest.merge(span.process(), outer.height, Math::max);
      }
    }
    if (!deepest.isEmpty()) {
      parentsFirst.forEach(span -> span.deepestNesting = deepest.getOrDefault(span.process(), 0));
    }
  }

  private static @Nullable Span parentOf(Span span, Map<Id, Span> byId) {
    return span.mayHaveLocalParent()
        ? byId.get(new Id(span.source, span.traceId, span.parentId))
        : null;
  }
}
