package dev.magpie.server.node.migrate;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.LedgerLogStore;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.node.migrate.Source.Stretch;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes logs again through the ordinary writer, each entry at its old index. It keeps no record of
 * its progress: a takeover says how far a log has come, so it may be ended at any point.
 */
public final class LogMigration {
  private static final Logger LOG = LoggerFactory.getLogger(LogMigration.class);
  private static final String SET_ASIDE = "external/";
  private static final int LOGS_AT_ONCE = 4;
  private static final int BYTES_IN_FLIGHT = 2 << 20;
  private static final int ENTRIES_IN_FLIGHT = 1024;
  private static final long RETRY_MS = 500;

  private record Append(CompletableFuture<Void> durable, int bytes) {}

  private final Source source;
  private final LedgerLogStore target;

  public LogMigration(Source source, LedgerLogStore target) {
    this.source = source;
    this.target = target;
  }

  /**
   * Waits for the cluster's own storage for as long as it takes.
   *
   * @throws ExecutionException if BookKeeper does not give all that a log may hold
   */
  public static void run(String uri, String clusterId, List<String> logs, LedgerLogStore target)
      throws IOException, InterruptedException, ExecutionException {
    ExecutorService threads =
        Executors.newFixedThreadPool(LOGS_AT_ONCE, new DefaultThreadFactory("migrate", true));
    try (ExternalBookKeeper source = new ExternalBookKeeper(uri, clusterId)) {
      LogMigration migration = new LogMigration(source, target);
      CompletionService<String> moves = new ExecutorCompletionService<>(threads);
      for (String log : logs) {
        var unused = moves.submit(() -> migration.move(log));
      }
      for (int done = 1; done <= logs.size(); done++) {
        LOG.info("Moved log {} ({} of {})", moves.take().get(), done, logs.size());
      }
    } finally {
      threads.shutdownNow();
    }
  }

  /** Gives the log's name. */
  public String move(String log) throws IOException, InterruptedException {
    for (String waitedFor = ""; ; Thread.sleep(RETRY_MS)) {
      try {
        Manifest old = setAside(log);
        if (!old.segments().isEmpty()) {
          copy(log, old.epoch(), source.recover(log, old));
        }
        return log;
      } catch (ExecutionException | LogException e) {
        String reason = Futures.messageOf(e.getCause() == null ? e : e.getCause());
        if (!reason.equals(waitedFor)) {
          LOG.info("The migration waits: {}", reason);
        }
        waitedFor = reason;
      }
    }
  }

  /** Keeps the external manifest under another name, and empties the log's own. */
  private Manifest setAside(String log) throws ExecutionException, InterruptedException {
    Manifest found = target.manifests().readLatest(log).get().manifest();
    target.manifests().readLatest(SET_ASIDE + log).get();
    Manifest old =
        target
            .manifests()
            .update(SET_ASIDE + log, saved -> saved.segments().isEmpty() ? found : saved)
            .get();
    target
        .manifests()
        .update(log, now -> now.openLedger() == old.openLedger() ? with(now, List.of()) : now)
        .get();
    return old;
  }

  private void copy(String log, long epoch, List<Stretch> stretches)
      throws IOException, ExecutionException, InterruptedException {
    while (true) {
      LogWriter writer = target.takeOver(log, epoch).get();
      long next = writer.start();
      List<Stretch> rest = stretches.stream().filter(each -> each.end() > next).toList();
      try {
        if (rest.isEmpty()) {
          return;
        }
        if (rest.get(0).first() <= next) {
          appendUpToAGap(log, writer, rest);
          continue;
        }
      } finally {
        writer.close();
      }
      target.manifests().update(log, now -> skipping(now, next, rest.get(0).first())).get();
    }
  }

  private void appendUpToAGap(String log, LogWriter writer, List<Stretch> stretches)
      throws IOException, ExecutionException, InterruptedException {
    Deque<Append> inFlight = new ArrayDeque<>();
    long bytes = 0;
    long next = writer.start();
    for (Stretch stretch : stretches) {
      while (stretch.first() <= next && next < stretch.end()) {
        if (!writer.hasRoom()) {
          throw new LogException("log " + log + ": the storage nodes have no room");
        }
        for (byte[] entry : source.read(log, stretch, next)) {
          while (bytes > BYTES_IN_FLIGHT || inFlight.size() > ENTRIES_IN_FLIGHT) {
            inFlight.element().durable().get();
            bytes -= inFlight.remove().bytes();
          }
          inFlight.add(new Append(writer.append(entry), entry.length));
          bytes += entry.length;
          next++;
        }
      }
    }
    inFlight.getLast().durable().get();
  }

  /**
   * Lets the open segment, which a takeover has just begun and is empty, begin at a later index.
   * What lies between is a gap, or trimmed if no segment comes before.
   */
  private static Manifest skipping(Manifest manifest, long from, long to) {
    List<Segment> segments = new ArrayList<>(manifest.segments());
    Segment open = segments.remove(segments.size() - 1);
    if (open.first() != from) {
      return manifest;
    }
    segments.add(
        new Segment(
            open.ledger(),
            to,
            open.members(),
            open.lostBefore() + to - from,
            open.replaced(),
            open.digestBefore(),
            open.unheardBefore(),
            open.leftOut(),
            open.allThree()));
    return with(manifest, segments);
  }

  private static Manifest with(Manifest manifest, List<Segment> segments) {
    long ledgersFrom = segments.isEmpty() ? 0 : manifest.ledgersFrom();
    return new Manifest(
        manifest.epoch(), segments, manifest.drainsHeeded(), ledgersFrom, manifest.untold());
  }
}
