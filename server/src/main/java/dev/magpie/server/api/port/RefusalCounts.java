package dev.magpie.server.api.port;

import com.google.common.util.concurrent.RateLimiter;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.server.api.metrics.Page;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Counts and logs what the port turns down, in either protocol. Thread-safe. */
final class RefusalCounts {
  /** Further tokens share one name, so that the series and the log's lines stay bounded. */
  static final int MAX_TOKENS = 100;

  private static final String OTHER_TOKENS = "(other)";
  private static final Logger LOG = LoggerFactory.getLogger(RefusalCounts.class);
  private static final int MAX_DETAIL_CHARS = 400;

  private record Kind(Reason reason, String token) {}

  private record Tally(LongAdder count, RateLimiter logged) {}

  private final Set<String> namedTokens = ConcurrentHashMap.newKeySet();
  private final Map<Kind, Tally> reasons = new ConcurrentHashMap<>();
  private final Map<Integer, LongAdder> requests = new ConcurrentHashMap<>();
  private final LongAdder connections = new LongAdder();

  RefusalCounts() {
    // Prometheus sees no rise in a series that begins with it.
    List.of(400, 401, 403, 404, 409, 413, 429, 503)
        .forEach(status -> requests.put(status, new LongAdder()));
    for (Reason reason : Reason.values()) {
      tallyOf(reason, RetryInfo.NO_TOKEN);
    }
  }

  void ofRequest(int status) {
    requests.computeIfAbsent(status, first -> new LongAdder()).increment();
  }

  /** Logs the first refusal of each kind, and then one a minute. */
  void ofReason(Refusal refusal, String token, SocketAddress caller) {
    Reason reason = refusal.reason();
    Tally tally = tallyOf(reason, token);
    tally.count.increment();
    // Readers are told "not found" all day, as they wait for the next window.
    if (reason != Reason.NOT_FOUND && tally.logged.tryAcquire()) {
      boolean passing = reason == Reason.UNAVAILABLE || reason == Reason.OVERLOADED;
      LOG.atLevel(passing ? Level.INFO : Level.WARN)
          .log(
              "Refused {}{} with {} ({}, {} so far; logged once a minute): {}",
              caller,
              token.isEmpty() ? "" : ", token " + token + ",",
              refusal.status(),
              reason.label(),
              tally.count.sum(),
              printable(refusal.detail()));
    }
  }

  private Tally tallyOf(Reason reason, String token) {
    if (namedTokens.size() < MAX_TOKENS) {
      namedTokens.add(token);
    }
    return reasons.computeIfAbsent(
        new Kind(reason, namedTokens.contains(token) ? token : OTHER_TOKENS),
        first -> new Tally(new LongAdder(), RateLimiter.create(1.0 / 60)));
  }

  /** A detail may quote the caller, who must not be able to forge a line of the log. */
  private static String printable(String detail) {
    return detail
        .substring(0, Math.min(MAX_DETAIL_CHARS, detail.length()))
        .replaceAll("\\p{C}", "?");
  }

  void ofConnection() {
    connections.increment();
  }

  void writeTo(Page page) {
    requests.forEach(
        (status, count) ->
            page.counter(
                "refusals",
                "Requests and batches that were refused.",
                count.sum(),
                "status",
                status.toString()));
    reasons.forEach(
        (kind, tally) ->
            page.counter(
                "refusal_reasons",
                "The same refusals, by their reason and the name of the caller's token.",
                tally.count.sum(),
                "reason",
                kind.reason.label(),
                "token",
                kind.token));
    page.counter(
        "refused_connections", "Connections that were closed for lack of room.", connections.sum());
  }
}
