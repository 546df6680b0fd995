package dev.magpie.server.security;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the administrative acts that are done through this node. Thread-safe. */
public final class AuditLog {
  public enum Outcome {
    DONE,
    REFUSED,
    /** It failed or ran out of time, and may have taken effect all the same. */
    UNKNOWN;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** {@code act} is the kind of act, of which there are few, such as a method and a route. */
  public record Series(String act, Outcome outcome) {}

  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int MAX_CHARS = 500;

  private final Map<Series, LongAdder> counts = new ConcurrentHashMap<>();

  /** Begins an act's counts at zero, since Prometheus sees no rise in a series that is new. */
  public void declare(String act) {
    for (Outcome outcome : Outcome.values()) {
      countOf(act, outcome);
    }
  }

  /** Leaves a trace even if the node does not live to see the outcome. */
  public void began(String who, String what) {
    LOG.info("{} asks: {}", printable(who), printable(what));
  }

  public void ended(String act, String who, String what, Outcome outcome, String detail) {
    countOf(act, outcome).increment();
    LOG.info(
        "{} asked: {}; outcome: {} ({})",
        printable(who),
        printable(what),
        outcome.label(),
        printable(detail));
  }

  public void forEachCount(ObjLongConsumer<Series> reader) {
    counts.forEach((series, count) -> reader.accept(series, count.sum()));
  }

  private LongAdder countOf(String act, Outcome outcome) {
    return counts.computeIfAbsent(new Series(act, outcome), first -> new LongAdder());
  }

  /** The text may quote the caller, who must not be able to forge a line of the log. */
  private static String printable(String text) {
    String head = text.length() > MAX_CHARS ? text.substring(0, MAX_CHARS) + "..." : text;
    return head.replaceAll("\\p{C}", "?");
  }
}
