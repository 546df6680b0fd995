package dev.magpie.server.storage.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.server.log.LogException;
import dev.magpie.server.metadata.BookieRegistrations;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Threads;
import dev.magpie.server.storage.fleet.Bookies.Knows;
import dev.magpie.server.storage.manifest.Manifest;
import dev.magpie.server.storage.manifest.Segment;
import dev.magpie.server.storage.manifest.WriteOffs;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.meta.LedgerIdGenerator;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.meta.zk.ZKMetadataDriverBase;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bookies of an external BookKeeper. Each ledger is also entered in its metadata, so that its
 * own recovery, repair and garbage collection work as they do for any client.
 */
public final class ExternalFleet implements Fleet {
  private static final Logger LOG = LoggerFactory.getLogger(ExternalFleet.class);
  private static final byte[] PASSWORD = "magpie".getBytes(UTF_8);
  private static final String OWNER = "magpie-log";
  // Followed by a member, it names the run of that bookie in which the ledger was made.
  private static final String RUN_OF = "magpie-run-";
  private static final long RESERVE_BYTES = 64 << 20;
  private static final long TIMEOUT_MS = 5000;

  private final String clusterId;
  private final BookKeeper bookKeeper;
  private final LedgerIdGenerator ids;
  private final BookieConnections bookies;
  private final BookieRegistrations registrations;
  private final Loop loop;
  private final AtomicLong newestLedger = new AtomicLong(-1);
  // By bookie, the first of this node's ledgers since it last registered. Writers leave the others.
  private final Map<String, Long> trustedFrom = new ConcurrentHashMap<>();
  private final Set<String> known = ConcurrentHashMap.newKeySet();
  private volatile Set<String> writable = Set.of();
  // BookKeeper's calls may block, and none of ours may.
  private final ScheduledExecutorService calls = Threads.scheduler("log-external");
  private final ScheduledExecutorService chores = Threads.scheduler("log-chores");
  private final Map<String, Manifest> untidy = new ConcurrentHashMap<>();
  // The ledgers of this cluster that are known to exist, by log, and those known to be closed.
  private final Map<Long, String> ours = new ConcurrentHashMap<>();
  private final Set<Long> closed = new HashSet<>();
  private long scannedAt = System.nanoTime() - Duration.ofDays(1).toNanos();

  public ExternalFleet(EventLoopGroup sockets, String metadataUri, String clusterId, Loop loop)
      throws IOException {
    this.clusterId = clusterId;
    this.loop = loop;
    ClientConfiguration conf = BookieConnections.configuration();
    conf.setMetadataServiceUri(metadataUri);
    conf.setNumWorkerThreads(1);
    conf.setDelayEnsembleChange(true);
    conf.setEnableParallelRecoveryRead(true);
    try {
      byte[] key = DigestManager.generateMasterKey(PASSWORD);
      bookKeeper = new BookKeeper(conf);
      ids = bookKeeper.getLedgerManagerFactory().newLedgerIdGenerator();
      bookies =
          new BookieConnections(
              sockets,
              bookKeeper.getBookieAddressResolver(),
              node -> node,
              node -> key,
              (node, ledger) -> ledger);
    } catch (BKException | NoSuchAlgorithmException e) {
      throw new IOException("cannot use the BookKeeper at " + metadataUri, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
    if (!(bookKeeper.getMetadataClientDriver() instanceof ZKMetadataDriverBase driver)) {
      throw new IOException(
          "the BookKeeper at " + metadataUri + " must keep its metadata in ZooKeeper");
    }
    registrations =
        new BookieRegistrations(
            driver.getZk(), ZKMetadataDriverBase.resolveZkLedgersRootPath(conf));
    RegistrationClient registry = bookKeeper.getMetadataClientDriver().getRegistrationClient();
    registry.watchWritableBookies(
        registered -> {
          Set<String> now =
              registered.getValue().stream().map(BookieId::getId).collect(Collectors.toSet());
          now.stream()
              .filter(node -> !writable.contains(node))
              .forEach(node -> trustedFrom.put(node, newestLedger.get() + 1));
          writable = now;
          known.addAll(writable);
        });
    chores.scheduleWithFixedDelay(this::tidy, 1, 1, SECONDS);
  }

  @Override
  public Bookies bookies() {
    return bookies;
  }

  /** BookKeeper does not say which bookies share a machine, so each counts as its own. */
  @Override
  public List<Site> sites() {
    return known.stream()
        .sorted()
        .map(node -> new Site(node, node, null, false, !writable.contains(node), false))
        .toList();
  }

  @Override
  public CompletableFuture<Report> probe(String node) {
    return bookies
        .freeBytes(node)
        .thenCompose(
            free ->
                free < 0
                    ? LogException.failed(node + " does not answer")
                    : completedFuture(
                        new Report(
                            trustedFrom.getOrDefault(node, 0L),
                            free > RESERVE_BYTES && writable.contains(node),
                            Long.MAX_VALUE)));
  }

  @Override
  public CompletableFuture<Long> create(String log, List<String> members, boolean rollOver) {
    CompletableFuture<Long> id = new CompletableFuture<>();
    calls.execute(
        () ->
            ids.generateLedgerId(
                (code, ledger) -> {
                  if (code == BKException.Code.OK) {
                    id.complete(ledger);
                  } else {
                    id.completeExceptionally(BKException.create(code));
                  }
                }));
    CompletableFuture<List<Long>> runs =
        Futures.valuesOf(members.stream().map(registrations::runOf).toList());
    return inTime(
        id.thenCompose(
            ledger -> {
              ours.put(ledger, log);
              newestLedger.accumulateAndGet(ledger, Math::max);
              return runs.thenCompose(
                      theirs ->
                          bookKeeper
                              .getLedgerManager()
                              .createLedgerMetadata(
                                  ledger, metadataOf(ledger, log, members, theirs)))
                  .thenApply(unused -> ledger);
            }));
  }

  /**
   * BookKeeper's recovery believes a bookie whose disk has gone back in time. So ours comes first,
   * and puts every entry that may have been acknowledged on two bookies again.
   */
  @Override
  public CompletableFuture<End> recover(Segment open) {
    return inTime(bookKeeper.getLedgerMetadata(open.ledger()))
        .thenCompose(
            metadata ->
                metadata.isClosed()
                    ? completedFuture(End.at(open.first()))
                    : new Recovery(
                            bookies,
                            loop,
                            open,
                            WriteOffs.Listing.NONE,
                            (node, claim) -> weigh(node, claim, metadata))
                        .run())
        .thenCompose(
            end ->
                closeLedger(open.ledger())
                    .thenCompose(
                        entries ->
                            entries > 0
                                ? completedFuture(end.atLeast(open.indexOf(entries)))
                                : LogException.failed(
                                    "every copy of the entries from "
                                        + open.first()
                                        + " on is lost")));
  }

  /** Only the run in which the ledger was made can know that it never had an entry. */
  private CompletableFuture<Knows> weigh(String node, Knows claim, LedgerMetadata ledger) {
    byte[] first = ledger.getCustomMetadata().get(RUN_OF + node);
    if (claim != Knows.NEVER_HAD_IT) {
      return completedFuture(claim);
    }
    return registrations
        .runOf(node)
        .thenApply(
            run ->
                run != BookieRegistrations.UNKNOWN && Arrays.equals(first, bytesOf(run))
                    ? Knows.NEVER_HAD_IT
                    : Knows.MAY_HAVE_LOST_IT);
  }

  private static byte[] bytesOf(long run) {
    return Long.toString(run).getBytes(UTF_8);
  }

  @Override
  public CompletableFuture<List<String>> holders(Segment segment) {
    if (writable.containsAll(segment.members())) {
      return completedFuture(segment.members());
    }
    return presentHolders(segment);
  }

  /** Auto-recovery moves copies, and records that in BookKeeper's metadata alone. */
  @Override
  public CompletableFuture<List<String>> presentHolders(Segment segment) {
    return inTime(bookKeeper.getLedgerMetadata(segment.ledger()))
        .thenApply(
            metadata ->
                metadata.getAllEnsembles().values().stream()
                    .flatMap(List::stream)
                    .map(BookieId::getId)
                    .distinct()
                    .toList())
        .exceptionally(failure -> segment.members());
  }

  @Override
  public void changed(String log, Manifest manifest) {
    untidy.put(log, manifest);
  }

  @Override
  public void close() {
    calls.shutdownNow();
    chores.shutdownNow();
    bookies.close();
    try {
      bookKeeper.close();
    } catch (BKException e) {
      LOG.debug("Could not close the BookKeeper client", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private LedgerMetadata metadataOf(
      long ledger, String log, List<String> members, List<Long> runs) {
    Map<String, byte[]> custom = new HashMap<>();
    custom.put(OWNER, (clusterId + "/" + log).getBytes(UTF_8));
    for (int i = 0; i < members.size(); i++) {
      custom.put(RUN_OF + members.get(i), bytesOf(runs.get(i)));
    }
    return LedgerMetadataBuilder.create()
        .withId(ledger)
        .withEnsembleSize(members.size())
        .withWriteQuorumSize(members.size())
        .withAckQuorumSize(Segment.quorumOf(members.size()))
        .withDigestType(DigestType.CRC32C)
        .withPassword(PASSWORD)
        .withCustomMetadata(custom)
        .newEnsembleEntry(0, members.stream().map(BookieId::parse).toList())
        .build();
  }

  /** Fences and closes it with BookKeeper's own recovery, and gives the number of its entries. */
  private CompletableFuture<Long> closeLedger(long ledger) {
    return inTime(
        bookKeeper
            .newOpenLedgerOp()
            .withLedgerId(ledger)
            .withPassword(PASSWORD)
            .withDigestType(DigestType.CRC32C)
            .withRecovery(true)
            .execute()
            .thenApply(
                handle -> {
                  handle.closeAsync();
                  return handle.getLastAddConfirmed() + 1;
                }));
  }

  private void tidy() {
    try {
      for (Map.Entry<String, Manifest> change : Map.copyOf(untidy).entrySet()) {
        tidy(change.getKey(), change.getValue());
        untidy.remove(change.getKey(), change.getValue());
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Will try again to close and delete old ledgers", e);
    }
  }

  private void tidy(String log, Manifest manifest) throws IOException {
    if (Futures.millisSince(scannedAt) > Duration.ofHours(1).toMillis()) {
      scan();
      scannedAt = System.nanoTime();
    }
    manifest.segments().forEach(segment -> ours.put(segment.ledger(), log));
    LongPredicate garbage = manifest.garbage();
    List<Long> old =
        ours.keySet().stream()
            .filter(ledger -> ledger < manifest.openLedger() && log.equals(ours.get(ledger)))
            .sorted()
            .toList();
    for (long ledger : old) {
      if (garbage.test(ledger)) {
        inTime(bookKeeper.newDeleteLedgerOp().withLedgerId(ledger).execute()).join();
        ours.remove(ledger);
        closed.remove(ledger);
      } else if (!closed.contains(ledger)) {
        closeLedger(ledger).join();
        closed.add(ledger);
      }
    }
  }

  /** Finds the ledgers that a crashed node made or trimmed, and did not live to delete. */
  private void scan() throws IOException {
    LedgerManager.LedgerRangeIterator ranges =
        bookKeeper.getLedgerManager().getLedgerRanges(TIMEOUT_MS);
    while (ranges.hasNext()) {
      for (long ledger : ranges.next().getLedgers()) {
        String owner =
            inTime(bookKeeper.getLedgerMetadata(ledger))
                .thenApply(metadata -> new String(metadata.getCustomMetadata().get(OWNER), UTF_8))
                .exceptionally(notOurs -> "")
                .join();
        if (owner.startsWith(clusterId + "/")) {
          ours.put(ledger, owner.substring(clusterId.length() + 1));
        }
      }
    }
  }

  private static <T> CompletableFuture<T> inTime(CompletableFuture<T> call) {
    return LogException.unlessWithin(TIMEOUT_MS, call, "waiting for the external BookKeeper");
  }
}
