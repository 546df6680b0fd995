package dev.magpie.cli.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.reflect.Reflection;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.log.LostEntries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A cluster's logs and documents in memory. Thread-safe. */
final class MemoryStores {
  private static final class Log {
    final List<byte[]> entries = new ArrayList<>();
    final RangeSet<Long> lost = TreeRangeSet.create();
    final Map<Long, Refusal> refused = new HashMap<>();
    long trimmedBelow;
    long epoch;
    long room = Long.MAX_VALUE;
  }

  final LogStore logs =
      Reflection.newProxy(
          LogStore.class, (self, method, given) -> callLogs(method.getName(), given));
  final Documents documents =
      Reflection.newProxy(
          Documents.class, (self, method, given) -> callDocuments(method.getName(), given));

  volatile boolean hasVoters = true;

  private final Map<String, Log> byName = new HashMap<>();
  private final Map<String, Document> written = new HashMap<>();

  private long lastEpoch;

  synchronized long nextEpoch() {
    return ++lastEpoch;
  }

  /** That of the last writer, or 0. */
  synchronized long epochOf(String log) {
    return logOf(log).epoch;
  }

  /** With so many entries, the log's disks are full. */
  synchronized void limit(String log, long entries) {
    logOf(log).room = entries;
  }

  synchronized void refuse(String log, long index, Refusal refusal) {
    logOf(log).refused.put(index, refusal);
  }

  /** Of any size. */
  synchronized void add(String log, byte[] entry) {
    logOf(log).entries.add(entry);
  }

  synchronized void replace(String log, Predicate<byte[]> which, byte[] other) {
    logOf(log).entries.replaceAll(entry -> which.test(entry) ? other : entry);
  }

  synchronized void lose(String log, long from, long end) {
    logOf(log).lost.add(Range.closedOpen(from, end));
  }

  synchronized void bringBack() {
    byName.values().forEach(log -> log.lost.clear());
  }

  private Log logOf(String name) {
    return byName.computeIfAbsent(name, first -> new Log());
  }

  private synchronized Object callDocuments(String method, Object[] given) {
    if (!hasVoters) {
      return failedFuture(new IOException("the voters are away"));
    }
    Document now = written.getOrDefault((String) given[0], Document.NONE);
    if (!method.equals("write")) {
      return completedFuture(now);
    }
    boolean current = now.version() == (int) given[2];
    if (current) {
      written.put((String) given[0], new Document((byte[]) given[1], now.version() + 1));
    }
    return completedFuture(current);
  }

  private synchronized Object callLogs(String method, Object[] given) {
    String name = (String) given[0];
    Log log = logOf(name);
    return switch (method) {
      case "takeOver" -> takeOver(log, (long) given[1]);
      case "read" -> read(name, (long) given[1]);
      case "exists" -> completedFuture(log.epoch > 0);
      case "isWithinReach" -> true;
      case "firstIndex" -> completedFuture(log.trimmedBelow);
      case "trim" -> {
        log.trimmedBelow = Math.max(log.trimmedBelow, (long) given[1]);
        yield completedFuture(null);
      }
      default -> throw new UnsupportedOperationException(method);
    };
  }

  private CompletableFuture<LogWriter> takeOver(Log log, long epoch) {
    if (epoch < log.epoch) {
      return LogException.failed("fenced");
    }
    log.epoch = epoch;
    return completedFuture(
        Reflection.newProxy(
            LogWriter.class,
            (self, method, given) -> callWriter(log, epoch, method.getName(), given)));
  }

  private CompletableFuture<List<byte[]>> read(String name, long index) {
    Log log = logOf(name);
    Range<Long> lost = log.lost.rangeContaining(index);
    if (index < log.trimmedBelow) {
      return LogException.failed("trimmed");
    }
    if (log.refused.containsKey(index)) {
      return failedFuture(log.refused.get(index));
    }
    return lost == null
        ? completedFuture(List.of(log.entries.get((int) index)))
        : failedFuture(new LostEntries(name, index, lost.upperEndpoint()));
  }

  private synchronized Object callWriter(Log log, long epoch, String method, Object[] given) {
    if (epoch < log.epoch && (method.equals("append") || method.equals("confirmEnd"))) {
      return LogException.failed("fenced");
    }
    return switch (method) {
      case "start" -> (long) log.entries.size();
      case "copies" -> 3;
      case "confirmEnd" -> completedFuture((long) log.entries.size());
      case "hasRoom" -> log.entries.size() - log.trimmedBelow < log.room;
      case "append" ->
          ((byte[]) given[0]).length > LogStore.MAX_ENTRY_BYTES
              ? LogException.failed("too large")
              : completedFuture((byte[]) given[0]).thenAccept(log.entries::add);
      default -> false;
    };
  }
}
