package dev.magpie.server.engine.storage.manifest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hands out ledger ids from a counter in the metadata store, so that an id asked for after another
 * was handed out is higher. An id's last five digits number its log.
 *
 * <p>The counter also holds each node's current run, so whoever takes an id learns in the same step
 * which bookies may hold that ledger. Thread-safe.
 */
public final class LedgerIds {
  private static final String NAME = "storage/ledger-ids";
  private static final int MAX_LOGS = 100_000;
  private static final int MAX_JUMP = 1 << 24;
  // After half a million jumps. As many ids again are left for ledgers.
  private static final long JUMPS_END = 4_500_000_000_000L;
  private static final int QUICK_TRIES = 6;
  private static final int BACK_OFF_GROWTH = 2;
  private static final int MAX_BACK_OFF_MS = 1000;

  /**
   * The stored counter.
   *
   * @param logs in the order of their numbers
   * @param runs by node, the boundary at which its bookie last started
   * @param rollOvers by log, the last id that was taken for a roll-over
   */
  public record Counter(
      long next, List<String> logs, Map<String, Long> runs, Map<String, Long> rollOvers) {
    static final Counter FIRST = new Counter(1, List.of(), Map.of(), Map.of());

    static Counter parse(Document document) {
      return document.parse(Counter.class, FIRST);
    }
  }

  private record Request(
      @Nullable String log,
      boolean rollOver,
      @Nullable String starting,
      long above,
      CompletableFuture<Long> id) {
    boolean isOfATakeover() {
      return log != null && !rollOver;
    }
  }

  private final Documents documents;
  private final Loop loop;
  private final Random random;
  private volatile Counter newest = Counter.FIRST;
  // One write serves all who are waiting: a node takes over many logs at once.
  private final List<Request> waiting = new ArrayList<>();
  private boolean writing;

  public LedgerIds(Documents documents, Loop loop, Random random) {
    this.documents = documents;
    this.loop = loop;
    this.random = random;
  }

  public static int logNumberOf(long ledger) {
    return Math.floorMod(ledger, MAX_LOGS);
  }

  public CompletableFuture<Long> next(String log, boolean rollOver) {
    return ask(log, rollOver, null, 0);
  }

  /** A number above every id handed out before the call, and below every id asked for after it. */
  public CompletableFuture<Long> boundary() {
    return ask(null, false, null, 0);
  }

  /**
   * A boundary that is recorded as this node's current run.
   *
   * @param known an id that is in use, in case an operator has put the metadata back in time
   */
  public CompletableFuture<Long> beginRun(String node, long known) {
    return ask(null, false, node, known);
  }

  /**
   * An id some random way ahead of the counter. A cluster and its copy that each jump so do not
   * give their ledgers the same ids, and neither takes the other's for its own.
   */
  public CompletableFuture<Long> randomIdAhead() {
    return read(false)
        .thenApply(
            counter ->
                counter.next() > JUMPS_END
                    ? 0
                    : (counter.next() + random.nextInt(MAX_JUMP)) * MAX_LOGS);
  }

  /** The logs that are known here, in the order of their numbers. */
  public List<String> knownLogs() {
    return newest.logs();
  }

  /** Gives these logs their numbers back, and lifts the counter above this id. */
  public CompletableFuture<Void> restore(List<String> logs, long above) {
    return documents
        .readLatest(NAME)
        .thenCompose(
            document -> {
              Counter old = Counter.parse(document);
              Counter restored =
                  new Counter(
                      Math.max(old.next(), above / MAX_LOGS) + 1,
                      Stream.concat(logs.stream(), old.logs().stream()).distinct().toList(),
                      old.runs(),
                      old.rollOvers());
              return documents.write(NAME, Json.toBytes(restored), document.version());
            })
        .thenCompose(written -> written ? completedFuture(null) : restore(logs, above));
  }

  /** The node's latest run that is known here, or 0. */
  public long runOf(String node) {
    return newest.runs().getOrDefault(node, 0L);
  }

  /** Completes once every run that began before this id was handed out is known here. */
  public CompletableFuture<?> learnRunsBefore(long ledger) {
    return ledger / MAX_LOGS < newest.next() ? completedFuture(null) : read(true);
  }

  public CompletableFuture<Counter> read(boolean latest) {
    return (latest ? documents.readLatest(NAME) : documents.read(NAME))
        .thenApply(document -> learn(Counter.parse(document)));
  }

  private synchronized Counter learn(Counter seen) {
    if (seen.next() > newest.next()) {
      newest = seen;
    }
    return seen;
  }

  private CompletableFuture<Long> ask(
      @Nullable String log, boolean rollOver, @Nullable String starting, long above) {
    Request request = new Request(log, rollOver, starting, above, new CompletableFuture<>());
    synchronized (this) {
      waiting.add(request);
      if (writing) {
        return request.id();
      }
      writing = true;
    }
    serveWaiting();
    return request.id();
  }

  private void serveWaiting() {
    List<Request> requests = new ArrayList<>();
    synchronized (this) {
      admitWaiting(requests);
      writing = !requests.isEmpty();
      if (!writing) {
        return;
      }
    }
    serve(requests, 1)
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                requests.forEach(request -> request.id().completeExceptionally(failure));
              }
              serveWaiting();
            });
  }

  private synchronized void admitWaiting(List<Request> requests) {
    requests.addAll(waiting);
    waiting.clear();
  }

  private CompletableFuture<Void> serve(List<Request> requests, int attempt) {
    return documents.read(NAME).thenCompose(document -> advance(document, requests, attempt));
  }

  private CompletableFuture<Void> advance(Document document, List<Request> requests, int attempt) {
    // It is the write that orders the ids, so whoever has asked before it sets out may share it.
    admitWaiting(requests);
    Counter old = Counter.parse(document);
    List<String> logs = new ArrayList<>(old.logs());
    Map<String, Long> runs = new TreeMap<>(old.runs());
    Map<String, Long> rollOvers = new TreeMap<>(old.rollOvers());
    // No id that is known here is handed out again, even if the counter has gone back.
    long next = Math.max(old.next(), newest.next());
    long[] ids = new long[requests.size()];
    for (int i = 0; i < ids.length; i++) {
      String log = requests.get(i).log();
      if (log != null && !logs.contains(log)) {
        logs.add(log);
      }
      next = Math.max(next, requests.get(i).above() / MAX_LOGS + 1);
      ids[i] = next++ * MAX_LOGS + (log == null ? 0 : logs.indexOf(log));
      if (log != null && requests.get(i).rollOver()) {
        rollOvers.put(log, ids[i]);
      }
      String starting = requests.get(i).starting();
      if (starting != null) {
        runs.put(starting, ids[i]);
      }
    }
    if (logs.size() > MAX_LOGS) {
      return LogException.failed("a cluster can have " + MAX_LOGS + " logs at most");
    }
    Counter advanced = new Counter(next, logs, runs, rollOvers);
    CompletableFuture<Boolean> write =
        documents.write(NAME, Json.toBytes(advanced), document.version());
    // When a node fails, its heirs compete with each other and with every log that had a copy on
    // it. So a takeover reads the counter for its next try right behind this one, and is a round
    // trip ahead of the roll-overs. If that read is stale, the next write merely fails too.
    CompletableFuture<Document> behind =
        attempt <= QUICK_TRIES && requests.stream().anyMatch(Request::isOfATakeover)
            ? documents.read(NAME)
            : null;
    return write.thenCompose(
        written -> {
          if (!written && behind != null) {
            return behind.thenCompose(newer -> advance(newer, requests, attempt + 1));
          }
          if (!written) {
            // Hundreds may be trying at once, and each lost try costs the store a vote.
            int longestMs = (int) Math.min(MAX_BACK_OFF_MS, Math.pow(BACK_OFF_GROWTH, attempt) + 1);
            return Futures.after(loop, random.nextInt(longestMs))
                .thenCompose(unused -> serve(requests, attempt + 1));
          }
          learn(advanced);
          for (int i = 0; i < ids.length; i++) {
            requests.get(i).id().complete(ids[i]);
          }
          return completedFuture(null);
        });
  }
}
