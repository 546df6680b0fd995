package dev.magpie.server.api.otlp;

import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the server spans that lie within another one of their process. Two libraries often trace
 * the same request, as a web server and a framework do, and only the outermost span may count.
 *
 * <p>A span's ancestors end after it, and can come in a later export. {@link NestingMarks} goes on
 * from where a chain of parents leaves the export.
 */
final class Nesting {
  /** It also ends a circle of parents. */
  private static final int MAX_DEPTH = 32;

  /** Bounds what a span takes on its way to its group. Times can pair those that are beyond it. */
  private static final int MAX_BELOW = 32;

  @SuppressWarnings("ArrayRecordComponent") // Ids are compared only by ORDER.
  private record Id(byte[] trace, byte[] span) {
    static final Comparator<Id> ORDER =
        Comparator.<Id, byte[]>comparing(Id::span, Arrays::compare)
            .thenComparing(Id::trace, Arrays::compare);
  }

  private Nesting() {}

  /** Takes the spans that one resource has in an export. */
  static void mark(List<Span> servers, List<Span> others) {
    if (others.isEmpty() && servers.stream().noneMatch(Span::mayHaveLocalParent)) {
      return;
    }
    Map<Id, Span> byId = new TreeMap<>(Id.ORDER);
    for (List<Span> spans : List.of(others, servers)) {
      spans.forEach(span -> byId.put(new Id(span.traceId, span.spanId), span));
    }
    IdentityHashMap<Span, @Nullable Span> parents = new IdentityHashMap<>();
    for (List<Span> spans : List.of(others, servers)) {
      spans.forEach(span -> parents.put(span, byId.get(new Id(span.traceId, span.parentId))));
    }
    servers.forEach(span -> mark(span, parents));
    others.stream().filter(span -> !span.isOutgoing()).forEach(span -> mark(span, parents));
  }

  private static void mark(Span span, IdentityHashMap<Span, @Nullable Span> parents) {
    Span below = span;
    for (int depth = 0; depth < MAX_DEPTH && below.mayHaveLocalParent(); depth++) {
      Span parent = parents.get(below);
      if (parent == null || parent.equals(span)) {
        return;
      }
      // A process may call itself, which is a second request.
      if (parent.isOutgoing() && !below.hasLocalParent()) {
        below.noteRemoteParent();
        return;
      }
      if (parent.kind == Span.SERVER && parent.below.size() < MAX_BELOW) {
        parent.below.add(span);
      }
      if (span.kind == Span.SERVER) {
        noteAncestor(span, parent);
      }
      below = parent;
    }
  }

  private static void noteAncestor(Span server, Span ancestor) {
    server.top = ancestor;
    ancestor.surroundsServer = true;
    if (ancestor.kind == Span.SERVER) {
      server.nested = true;
      // A handler sets its attributes on the current span, which is the innermost.
      ancestor.innerMerchant =
          ancestor.innerMerchant == null ? server.merchant : ancestor.innerMerchant;
      ancestor.innerRegion = ancestor.innerRegion == null ? server.region : ancestor.innerRegion;
      ancestor.sampled |= server.sampled;
    }
  }
}
