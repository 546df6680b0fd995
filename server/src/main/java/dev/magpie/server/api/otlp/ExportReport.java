package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Refusal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What became of one export's spans, for its sender and for {@link SpanCounts}. Thread-safe. */
public final class ExportReport {
  private static final int MAX_DETAIL_CHARS = 300;

  /** The spans that were left out for one reason, and what was wrong with the first. */
  record Omitted(int spans, String detail) {}

  private final Map<Omission, Omitted> omitted = new LinkedHashMap<>();
  private int accepted;
  private int sampled;
  private int withLocalParent;
  private int nestedWithoutFlags;
  // Labels and amounts without which spans count, and what was wrong with the first.
  private int ignoredLabels;
  private String labelFault = "";

  synchronized void accept(Span span) {
    accepted++;
    sampled += span.sampled ? 1 : 0;
    withLocalParent += span.hasLocalParent() ? 1 : 0;
    nestedWithoutFlags += span.isInner() && !span.hasLocalParent() ? 1 : 0;
  }

  /** The doubtful spans whose flags state a local parent. */
  synchronized int withLocalParent() {
    return withLocalParent;
  }

  /** The doubtful spans that have no flags, and lie below a server span of this export. */
  synchronized int nestedWithoutFlags() {
    return nestedWithoutFlags;
  }

  synchronized void omit(Omission reason, int spans, String detail) {
    Omitted earlier = omitted.get(reason);
    omitted.put(
        reason,
        earlier == null
            ? new Omitted(spans, printable(detail))
            : new Omitted(earlier.spans + spans, earlier.detail));
  }

  void ignore(Refusal fault) {
    ignore(1, fault.detail());
  }

  synchronized void ignore(int labels, String detail) {
    ignoredLabels += labels;
    labelFault = labelFault.isEmpty() ? printable(detail) : labelFault;
  }

  synchronized int ignoredLabels() {
    return ignoredLabels;
  }

  /** Notes spans that could be read, but that the cluster will never save. */
  public synchronized void refuse(Omission reason, int spans, String detail) {
    accepted -= spans;
    omit(reason, spans, detail);
  }

  synchronized int accepted() {
    return accepted;
  }

  synchronized Map<Omission, Omitted> omitted() {
    return new LinkedHashMap<>(omitted);
  }

  public synchronized int rejected() {
    return omitted.entrySet().stream()
        .filter(entry -> entry.getKey().isRejection())
        .mapToInt(entry -> entry.getValue().spans)
        .sum();
  }

  /** All that the sender should know, or nothing. Spans of other kinds are usual, and no news. */
  public synchronized String message() {
    List<String> parts = new ArrayList<>();
    omitted.forEach(
        (reason, some) -> {
          if (reason.isRejection()) {
            parts.add(some.spans + " rejected: " + some.detail);
          } else if (reason == Omission.NESTED) {
            parts.add(some.spans + " ignored: " + some.detail);
          } else if (reason == Omission.UNKNOWN_FIELDS) {
            parts.add(some.detail);
          }
        });
    if (withLocalParent + nestedWithoutFlags > 0) {
      parts.add(
          (withLocalParent + nestedWithoutFlags)
              + " doubtful: a server span lies below another span of its process, so its request"
              + " may count twice. Name the merchant only on the span by which a request enters");
    }
    if (!labelFault.isEmpty()) {
      parts.add(ignoredLabels + " labels or amounts left out: " + labelFault);
    }
    if (sampled > 0) {
      parts.add(
          sampled
              + " sampled: each counts as one request, so counts are too low and no merchant is"
              + " certain. Set OTEL_TRACES_SAMPLER=always_on, and do not sample on the way");
    }
    return String.join("; ", parts);
  }

  /** A detail may quote the sender, with lone surrogates or a forged line for the log. */
  static String printable(String detail) {
    String start = detail.substring(0, Math.min(MAX_DETAIL_CHARS, detail.length()));
    return new String(start.getBytes(UTF_8), UTF_8).replaceAll("\\p{C}", "?");
  }
}
