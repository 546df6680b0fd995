package dev.magpie.server.history.rollup;

import java.util.Objects;
import java.util.Set;

/**
 * A reader's question, in a form that can be sent to another node. Both ends are included.
 *
 * @param skipped so many of the first windows are read only because they share a summary with
 *     others
 */
record Asked(
    Kind kind,
    long from,
    long to,
    Step step,
    LatencyQuestion latencies,
    String merchant,
    int top,
    long skipped,
    Set<String> sources) {
  /** A node of 0.6 names no sources. */
  Asked {
    sources = Objects.requireNonNullElse(sources, Set.of());
  }

  enum Kind {
    ROLLUP,
    MERCHANT,
    SERIES,
    BUCKETS,
    REPORT,
    CSV_REPORT,
    SUMMARY,
    FACTS,
    /** The facts with the late events of unpublished windows. Since format 12. */
    SAVED_FACTS
  }

  Asked(Kind kind, long from, long to, LatencyQuestion latencies) {
    this(kind, from, to, Step.ofWindows(1), latencies, "", 0);
  }

  Asked(
      Kind kind,
      long from,
      long to,
      Step step,
      LatencyQuestion latencies,
      String merchant,
      int top) {
    this(kind, from, to, step, latencies, merchant, top, 0, Set.of());
  }

  /** If not, the windows after its range are not read. */
  boolean tellsOfLateEvents() {
    return kind != Kind.BUCKETS && kind != Kind.SUMMARY;
  }

  /** If not, the windows before its range are not read. */
  boolean isForFacts() {
    return kind == Kind.FACTS || kind == Kind.SAVED_FACTS;
  }

  Question about(WindowRuns span) {
    return switch (kind) {
      case ROLLUP -> new RangeQuestion(span, latencies);
      case MERCHANT -> new MerchantQuestion(span, merchant, step);
      case SERIES -> new SeriesQuestion(span, step, latencies);
      case BUCKETS -> new LatencyBuckets.Of(span);
      case REPORT, CSV_REPORT -> new ReportQuestion(span, step, top, kind == Kind.CSV_REPORT);
      case SUMMARY -> new SummaryQuestion(span);
      case FACTS, SAVED_FACTS -> new FactsQuestion(span, from + skipped, step, merchant, sources);
    };
  }
}
