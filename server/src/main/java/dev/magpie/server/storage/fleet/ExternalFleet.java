package dev.magpie.server.storage.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.magpie.server.cluster.Documents;
import dev.magpie.server.log.LogException;
import dev.magpie.server.metadata.BookieRegistrations;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Threads;
import dev.magpie.server.storage.fleet.Bookies.Knows;
import dev.magpie.server.storage.manifest.Manifest;
import dev.magpie.server.storage.manifest.Manifests;
import dev.magpie.server.storage.manifest.Segment;
import dev.magpie.server.storage.manifest.WriteOffs;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
import org.apache.bookkeeper.versioning.Versioned;
import org.jspecify.annotations.Nullable;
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
  // On a ledger that was entered again, after BookKeeper had forgotten it.
  private static final String FOUND = "magpie-found";
  private static final long RESERVE_BYTES = 64 << 20;
  private static final long TIMEOUT_MS = 5000;
  private static final long RETRY_MS = 50;
  // Far above what BookKeeper's counter gives its other users, and below the anchors.
  private static final long FIRST_LEDGER = 1L << 61;
  private static final int RANDOM_BITS = 24;
  private static final long CHECK_AGAIN_SECONDS = 10;

  /**
   * A node, and the cluster that it takes itself to be part of.
   *
   * @param address at which the other nodes reach this one
   * @param members gives the same for each member
   */
  public record Tenant(String clusterId, String address, Supplier<Set<String>> members) {}

  private final String clusterId;
  private final Documents documents;
  private final BookKeeper bookKeeper;
  private final LedgerIdGenerator ids;
  private final ExternalBookies bookies;
  private final BookieRegistrations registrations;
  private final ExternalLedgers ledgers;
  private final Roster roster;
  private final ExternalTails tails;
  private final Signposts signposts;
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
  // The last manifest of each log whose open segment was made here.
  private final Map<String, Manifest> watched = new ConcurrentHashMap<>();
  // The calls of deliverTail that are under way, by their logs.
  private final Multiset<String> deliveries = ConcurrentHashMultiset.create();
  // The ledgers of this cluster that are known to exist, by log.
  private final Map<Long, String> ours = new ConcurrentHashMap<>();
  // Those known to be closed, each with the ledger that its signpost names.
  private final Map<Long, Long> closed = new ConcurrentHashMap<>();
  private long scannedAt = System.nanoTime() - Duration.ofDays(1).toNanos();

  public ExternalFleet(
      EventLoopGroup sockets, String metadataUri, Tenant tenant, Documents documents, Loop loop)
      throws IOException {
    this.clusterId = tenant.clusterId();
    this.documents = documents;
    this.loop = loop;
    ClientConfiguration conf = BookieConnections.configuration();
    conf.setMetadataServiceUri(metadataUri);
    conf.setNumWorkerThreads(1);
    conf.setDelayEnsembleChange(true);
    conf.setEnableParallelRecoveryRead(true);
    byte[] key;
    try {
      key = DigestManager.generateMasterKey(PASSWORD);
      bookKeeper = new BookKeeper(conf);
      ids = bookKeeper.getLedgerManagerFactory().newLedgerIdGenerator();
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
    bookies =
        new ExternalBookies(sockets, bookKeeper.getBookieAddressResolver(), key, registrations);
    ledgers = new ExternalLedgers(bookKeeper.getLedgerManager(), PASSWORD);
    roster = new Roster(ledgers, clusterId, tenant.address(), tenant.members(), () -> writable);
    tails = new ExternalTails(ledgers, clusterId);
    signposts = new Signposts(bookies, registrations::isDecommissioned);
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
    chores.scheduleWithFixedDelay(
        this::checkAgain, CHECK_AGAIN_SECONDS, CHECK_AGAIN_SECONDS, SECONDS);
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
    if (rollOver && deliveries.contains(log)) {
      return LogException.failed("the open segment is not in the anchor yet");
    }
    CompletableFuture<Long> id = new CompletableFuture<>();
    calls.execute(
        () ->
            ids.generateLedgerId(
                (code, number) -> {
                  if (code == BKException.Code.OK) {
                    id.complete(ledgerOf(number));
                  } else {
                    id.completeExceptionally(BKException.create(code));
                  }
                }));
    Map<String, CompletableFuture<Long>> asked = new HashMap<>();
    members.forEach(node -> asked.put(node, registrations.runOf(node)));
    return inTime(
        id.thenCompose(
            ledger -> {
              ours.put(ledger, log);
              newestLedger.accumulateAndGet(ledger, Math::max);
              return Futures.all(List.copyOf(asked.values()))
                  .thenCompose(
                      answered -> {
                        Map<String, Long> runs = new HashMap<>();
                        asked.forEach((node, run) -> runs.put(node, run.join()));
                        bookies.noteMade(ledger, runs);
                        return bookKeeper
                            .getLedgerManager()
                            .createLedgerMetadata(ledger, metadataOf(ledger, log, members, runs));
                      })
                  .thenApply(unused -> ledger);
            }));
  }

  /**
   * If BookKeeper's metadata goes back, its counter repeats itself while the bookies still hold the
   * entries of the ledgers that it has forgotten. So each id ends in random bits, and lies above
   * those that this node has met.
   */
  private long ledgerOf(long number) {
    return Math.max(FIRST_LEDGER + (number << RANDOM_BITS), newestLedger.get() + 1)
        + ThreadLocalRandom.current().nextLong(1L << RANDOM_BITS);
  }

  @Override
  public CompletableFuture<Void> checkMetadata() {
    return inTime(roster.admit());
  }

  @Override
  public CompletableFuture<Void> deliverTail(
      String log, Manifest manifest, @Nullable Segment former) {
    CompletableFuture<Void> recorded = new CompletableFuture<>();
    deliveries.add(log);
    recorded.whenComplete((done, cancelled) -> deliveries.remove(log));
    recordTail(log, manifest, recorded);
    return recorded;
  }

  /** A writer whose segment has been succeeded or forgotten is never told that it may go on. */
  private void recordTail(String log, Manifest manifest, CompletableFuture<Void> recorded) {
    if (!recorded.isDone()) {
      loop.after(
          inTime(
              supplyAsync(() -> record(log, manifest), calls)
                  .thenCompose(call -> call)
                  .thenCompose(
                      isNewest -> isNewest ? isStillOpen(log, manifest) : completedFuture(false))),
          mayGoOn -> {
            if (mayGoOn) {
              recorded.complete(null);
            }
          },
          failure -> loop.schedule(RETRY_MS, () -> recordTail(log, manifest, recorded)));
    }
  }

  /**
   * A writer asks this after it has written the anchor, and a takeover reads the anchor after the
   * manifest. So if our metadata forgets the segment, one of the two finds out. What this node has
   * seen of the manifest must not count, since that may be what was forgotten.
   */
  private CompletableFuture<Boolean> isStillOpen(String log, Manifest manifest) {
    return new Manifests(documents)
        .readLatest(log)
        .thenApply(latest -> latest.manifest().openLedger() == manifest.openLedger());
  }

  /**
   * Brings the anchor up to this manifest, and says whether that is the newest.
   *
   * <p>Invariant: each segment before the anchor's has its signpost. It holds because no segment is
   * continued, by a takeover or a roll-over, until it is in the anchor.
   */
  private CompletableFuture<Boolean> record(String log, Manifest manifest) {
    return tails.record(
        log,
        manifest,
        former -> {
          long recorded = former.map(Segment::ledger).orElse(-1L);
          List<Segment> later =
              manifest.segments().stream().filter(each -> each.ledger() > recorded).toList();
          return Futures.all(later.stream().map(each -> enterIfForgotten(log, each)).toList())
              .thenCompose(
                  done ->
                      former.isEmpty() ? completedFuture(null) : sign(former.get(), later.get(0)));
        });
  }

  /** BookKeeper can never close a ledger that has lost two bookies, so the log does not wait. */
  private CompletableFuture<Void> sign(Segment former, Segment next) {
    long entries = former.entryOf(Signposts.endOf(former, next));
    return closeLedger(former.ledger(), entries)
        .exceptionally(notClosed -> entries)
        .thenCompose(known -> signposts.put(former, known, next));
  }

  /** The bookies delete a ledger that BookKeeper's metadata does not list. */
  private CompletableFuture<?> enterIfForgotten(String log, Segment segment) {
    return ledgers
        .read(segment.ledger())
        .thenCompose(
            stored -> {
              if (stored.isPresent()) {
                return completedFuture(stored.get());
              }
              LOG.error(
                  "BookKeeper had forgotten ledger {} of log {}, which is entered again",
                  segment.ledger(),
                  log);
              closed.remove(segment.ledger());
              LedgerMetadata bare = metadataOf(segment.ledger(), log, segment.members(), Map.of());
              Map<String, byte[]> custom = new HashMap<>(bare.getCustomMetadata());
              custom.put(FOUND, new byte[0]);
              return bookKeeper
                  .getLedgerManager()
                  .createLedgerMetadata(
                      segment.ledger(),
                      LedgerMetadataBuilder.from(bare).withCustomMetadata(custom).build());
            });
  }

  /** Corrects a manifest that is behind, and fails, so that the takeover begins again. */
  @Override
  public CompletableFuture<End> recover(
      String log, Manifest manifest, Manifests manifests, Health health) {
    newestLedger.accumulateAndGet(manifest.openLedger(), Math::max);
    Segment open = manifest.open();
    return inTime(registrations.sync().thenCompose(synced -> tails.correctionOf(log, manifest)))
        .thenCompose(
            correction -> {
              if (correction.isPresent()) {
                return correct(log, correction.get(), manifests).thenCompose(done -> changed());
              }
              return open == null
                  ? completedFuture(End.at(0))
                  : inTime(record(log, manifest))
                      .thenCompose(recorded -> successorOf(open))
                      .thenCompose(
                          next ->
                              next.isEmpty()
                                  ? recover(open)
                                  : follow(log, open, next.get(), manifests));
            });
  }

  private static <T> CompletableFuture<T> changed() {
    return LogException.failed("its manifest has changed");
  }

  /**
   * Mostly there is nothing to correct, and the log's writer has only just changed the manifest.
   */
  private static CompletableFuture<Manifest> correct(
      String log, UnaryOperator<Manifest> correction, Manifests manifests) {
    return manifests
        .readLatest(log)
        .thenCompose(
            latest -> {
              if (!correction.apply(latest.manifest()).equals(latest.manifest())) {
                LOG.error(
                    "The metadata of log {} had gone back, and is corrected from BookKeeper", log);
              }
              return manifests.update(log, correction);
            });
  }

  private CompletableFuture<Optional<Segment>> successorOf(Segment open) {
    return inTime(
        bookKeeper
            .getLedgerMetadata(open.ledger())
            .thenCompose(
                stored ->
                    signposts.successorOf(open, (node, claim) -> weigh(node, claim, stored))));
  }

  /**
   * The open segment has a signpost. If the bookies still hold the segment that it names, lists
   * that again and fails. Otherwise nothing says how far the log had come.
   */
  private CompletableFuture<End> follow(
      String log, Segment open, Segment next, Manifests manifests) {
    return manifests
        .readLatest(log)
        .thenCompose(
            latest ->
                latest.manifest().openLedger() == open.ledger()
                    ? inTime(signposts.isHeld(next))
                    : changed())
        .thenCompose(
            held ->
                held
                    ? inTime(enterIfForgotten(log, next))
                        .thenCompose(
                            entered -> correct(log, now -> continued(now, open, next), manifests))
                        .thenCompose(listed -> changed())
                    : completedFuture(new End(Signposts.endOf(open, next), true)));
  }

  private static Manifest continued(Manifest manifest, Segment open, Segment next) {
    return manifest.openLedger() == open.ledger()
        ? manifest.continuedBy(next, manifest.epoch())
        : manifest;
  }

  /** Its bookies may have begun to delete it, so nothing says where it ended. */
  private static boolean wasFound(LedgerMetadata ledger) {
    return ledger.getCustomMetadata().containsKey(FOUND);
  }

  /**
   * BookKeeper's recovery believes a bookie whose disk has gone back in time. So ours decides, even
   * where auto-recovery has closed the ledger already: the log may go on beyond that end.
   */
  @Override
  public CompletableFuture<End> recover(Segment open) {
    CompletableFuture<WriteOffs.Listing> notAwaited = decommissioned(open.members());
    CompletableFuture<LedgerMetadata> stored = inTime(bookKeeper.getLedgerMetadata(open.ledger()));
    return inTime(
            stored.thenCombine(
                notAwaited,
                (metadata, writeOffs) ->
                    new Recovery(
                            bookies,
                            loop,
                            open,
                            writeOffs,
                            (node, claim) -> weigh(node, claim, metadata))
                        .beyond(metadata.isClosed() ? metadata.getLastEntryId() : -1)))
        .thenCompose(Recovery::run)
        .thenCompose(
            end ->
                wasFound(stored.join())
                    ? completedFuture(new End(end.index(), true))
                    : closeLedger(open.ledger()).thenApply(n -> end.atLeast(open.indexOf(n))));
  }

  /** To decommission a bookie is the operator's way of giving it up. */
  private CompletableFuture<WriteOffs.Listing> decommissioned(List<String> members) {
    CompletableFuture<WriteOffs.Listing> all = completedFuture(WriteOffs.Listing.NONE);
    for (String node : members) {
      all =
          all.thenCombine(
              registrations.isDecommissioned(node),
              (listing, gone) -> gone ? listing.with(node, Long.MAX_VALUE) : listing);
    }
    return all;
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
                Stream.concat(
                        holdersIn(metadata).stream(),
                        segment.members().stream().filter(writable::contains))
                    .distinct()
                    .toList())
        .exceptionally(failure -> segment.members());
  }

  private static List<String> holdersIn(LedgerMetadata metadata) {
    return metadata.getAllEnsembles().values().stream()
        .flatMap(List::stream)
        .map(BookieId::getId)
        .distinct()
        .toList();
  }

  @Override
  public void changed(String log, Manifest manifest) {
    untidy.put(log, manifest);
    watched.put(log, manifest);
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
      long ledger, String log, List<String> members, Map<String, Long> runs) {
    Map<String, byte[]> custom = new HashMap<>();
    custom.put(OWNER, (clusterId + "/" + log).getBytes(UTF_8));
    runs.forEach((node, run) -> custom.put(RUN_OF + node, bytesOf(run)));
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

  /**
   * For a segment that has ended. BookKeeper's recovery cannot close a ledger that one of its
   * bookies has deleted, so one that was entered again is simply declared to have so many entries.
   */
  private CompletableFuture<Long> closeLedger(long ledger, long entries) {
    LedgerManager manager = bookKeeper.getLedgerManager();
    return inTime(manager.readLedgerMetadata(ledger))
        .thenCompose(
            old -> {
              if (!wasFound(old.getValue()) || old.getValue().isClosed()) {
                return closeLedger(ledger);
              }
              LedgerMetadata ended =
                  LedgerMetadataBuilder.from(old.getValue())
                      .withClosedState()
                      .withLastEntryId(entries - 1)
                      .withLength(0)
                      .build();
              return inTime(manager.writeLedgerMetadata(ledger, ended, old.getVersion()))
                  .thenApply(written -> entries);
            });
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

  /** BookKeeper's metadata may go back while nothing changes here. */
  private void checkAgain() {
    watched.forEach(untidy::putIfAbsent);
    updateRoster();
  }

  private void updateRoster() {
    try {
      inTime(roster.update()).join();
    } catch (RuntimeException e) {
      LOG.debug("Will try again to list the members in BookKeeper", e);
    }
  }

  private void tidy() {
    if (roster.isOutOfDate()) {
      updateRoster();
    }
    for (Map.Entry<String, Manifest> change : Map.copyOf(untidy).entrySet()) {
      try {
        if (tidy(change.getKey(), change.getValue())) {
          untidy.remove(change.getKey(), change.getValue());
        }
      } catch (IOException | RuntimeException e) {
        LOG.debug("Will try again to close and delete old ledgers", e);
      }
    }
  }

  /** Says whether it has done all. */
  private boolean tidy(String log, Manifest manifest) throws IOException {
    checkMetadata().join();
    // First, or an older manifest could come back that lists what is deleted here.
    if (manifest.open() != null && !inTime(record(log, manifest)).join()) {
      watched.remove(log, manifest);
    }
    if (Futures.millisSince(scannedAt) > Duration.ofHours(1).toMillis()) {
      scan();
      scannedAt = System.nanoTime();
    }
    manifest.segments().forEach(segment -> ours.put(segment.ledger(), log));
    LongPredicate garbage = manifest.garbage();
    for (long ledger : new TreeSet<>(ours.keySet())) {
      if (ledger < manifest.openLedger() && log.equals(ours.get(ledger)) && garbage.test(ledger)) {
        inTime(bookKeeper.newDeleteLedgerOp().withLedgerId(ledger).execute()).join();
        ours.remove(ledger);
        closed.remove(ledger);
        bookies.forget(ledger);
      }
    }
    boolean done = true;
    for (int place = 0; place < manifest.segments().size() - 1; place++) {
      Segment segment = manifest.segments().get(place);
      Segment next = manifest.segments().get(place + 1);
      if (closed.getOrDefault(segment.ledger(), -1L) == next.ledger()) {
        continue;
      }
      long entries = segment.entryOf(manifest.endOf(place));
      long known = closeLedger(segment.ledger(), entries).join();
      if (known >= entries || lengthen(segment, entries)) {
        // It has one already, which may name a segment that stayed empty and is deleted.
        signposts.put(segment, known, next).exceptionally(failure -> null);
        closed.put(segment.ledger(), next.ledger());
        bookies.forget(segment.ledger());
      } else {
        done = false;
      }
    }
    return done;
  }

  /**
   * Corrects a ledger that BookKeeper has closed too early, since it repairs and moves nothing
   * beyond the end that it knows. The entries go first to where it now keeps the ledger.
   *
   * @return false if that cannot be done yet
   */
  private boolean lengthen(Segment segment, long entries) {
    LedgerManager manager = bookKeeper.getLedgerManager();
    Versioned<LedgerMetadata> old = inTime(manager.readLedgerMetadata(segment.ledger())).join();
    List<String> holders = holdersIn(old.getValue());
    long bytes = old.getValue().getLength();
    for (long next = old.getValue().getLastEntryId() + 1; next < entries; ) {
      List<LedgerEntry> read = readFromAny(segment, holders, next, entries);
      List<CompletableFuture<Boolean>> copies = read.stream().map(e -> copy(e, holders)).toList();
      if (read.isEmpty() || Futures.valuesOf(copies).join().contains(false)) {
        return false;
      }
      next += read.size();
      bytes = read.stream().mapToLong(LedgerEntry::ledgerBytes).reduce(bytes, Math::max);
    }
    LedgerMetadata longer =
        LedgerMetadataBuilder.from(old.getValue())
            .withLastEntryId(Math.max(entries - 1, old.getValue().getLastEntryId()))
            .withLength(bytes)
            .build();
    inTime(manager.writeLedgerMetadata(segment.ledger(), longer, old.getVersion())).join();
    return true;
  }

  private List<LedgerEntry> readFromAny(Segment segment, List<String> holders, long from, long to) {
    return Stream.concat(segment.members().stream(), holders.stream())
        .distinct()
        .map(node -> bookies.read(node, segment.ledger(), from, to).join())
        .filter(read -> !read.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** Says whether a quorum has taken it. */
  private CompletableFuture<Boolean> copy(LedgerEntry entry, List<String> holders) {
    return Futures.valuesOf(holders.stream().map(node -> bookies.restore(node, entry)).toList())
        .thenApply(
            answers ->
                Collections.frequency(answers, Bookies.Added.SYNCED)
                    >= Segment.quorumOf(holders.size()));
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
