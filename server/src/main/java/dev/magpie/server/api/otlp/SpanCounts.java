package dev.magpie.server.api.otlp;

import com.google.common.util.concurrent.RateLimiter;
import dev.magpie.server.api.metrics.Page;
import java.net.SocketAddress;
import java.util.EnumMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Counts and logs what becomes of the spans that this node gets. An export succeeds whatever is
 * left out of it, and few exporters show the answer, so this is where a loss is seen. Thread-safe.
 */
public final class SpanCounts {
  private static final Logger LOG = LoggerFactory.getLogger(SpanCounts.class);

  private static final class Tally {
    long spans;
    final RateLimiter logged = RateLimiter.create(1.0 / 60);
  }

  private final Map<Omission, Tally> omitted = new EnumMap<>(Omission.class);
  private long accepted;
  private long ignoredLabels;
  private long withLocalParent;
  private long nestedWithoutFlags;

  /** Takes an export that is answered with success. Any other comes again, or is a refusal. */
  public synchronized void add(ExportReport report, SocketAddress caller) {
    accepted += report.accepted();
    ignoredLabels += report.ignoredLabels();
    withLocalParent += report.withLocalParent();
    nestedWithoutFlags += report.nestedWithoutFlags();
    report.omitted().forEach((reason, some) -> add(reason, some, caller));
  }

  private void add(Omission reason, ExportReport.Omitted some, SocketAddress caller) {
    Tally tally = tallyOf(reason);
    tally.spans += some.spans();
    if (tally.logged.tryAcquire()) {
      LOG.atLevel(reason == Omission.NOT_SERVER ? Level.INFO : Level.WARN)
          .log(
              "{} {} spans from {} ({}, {} so far; logged once a minute): {}",
              reason.isRejection() ? "Rejected" : "Ignored",
              some.spans(),
              caller,
              reason.label(),
              tally.spans,
              some.detail());
    }
  }

  private Tally tallyOf(Omission reason) {
    return omitted.computeIfAbsent(reason, first -> new Tally());
  }

  /** Zeros too, since Prometheus sees no rise in a series that begins with it. */
  public synchronized void writeTo(Page page) {
    page.counter("accepted_spans", "Spans that are saved, those of retries too.", accepted);
    page.counter("ignored_span_labels", "Labels and amounts that spans lost.", ignoredLabels);
    String doubtful = "Server spans that count, though another span may count the same request.";
    page.counter("doubtful_spans", doubtful, withLocalParent, "reason", "local_parent");
    page.counter("doubtful_spans", doubtful, nestedWithoutFlags, "reason", "nested_without_flags");
    for (Omission reason : Omission.values()) {
      page.counter(
          reason.isRejection() ? "rejected_spans" : "ignored_spans",
          reason.isRejection()
              ? "Server spans that are lost."
              : "Spans that were not taken for requests.",
          tallyOf(reason).spans,
          "reason",
          reason.label());
    }
  }
}
