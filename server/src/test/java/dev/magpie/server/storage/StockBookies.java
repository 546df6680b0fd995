package dev.magpie.server.storage;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.FreePorts;
import dev.magpie.server.cluster.Documents;
import dev.magpie.server.storage.fleet.ExternalFleet.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.meta.MetadataDrivers;
import org.apache.bookkeeper.meta.zk.ZKMetadataDriverBase;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.replication.AutoRecoveryMain;
import org.apache.bookkeeper.server.EmbeddedServer;
import org.apache.bookkeeper.server.conf.BookieConfiguration;
import org.apache.bookkeeper.versioning.Version;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/** BookKeeper as it comes, with its protection against lost disks switched on. */
final class StockBookies implements AutoCloseable {
  final String uri;
  private final Path folder;
  private final Map<String, Integer> ports = new HashMap<>();
  private final Map<String, EmbeddedServer> running = new HashMap<>();
  private @Nullable AutoRecoveryMain autoRecovery;
  private int flushIntervalMs = new ServerConfiguration().getFlushInterval();

  StockBookies(Path folder, MetadataServer metadata) throws Exception {
    this.folder = folder;
    this.uri = "zk://" + metadata.zooKeeperAddress() + "/ledgers";
    BookKeeperAdmin.initNewCluster(new ServerConfiguration().setMetadataServiceUri(uri));
  }

  Path diskOf(String name) {
    return folder.resolve("stock-" + name);
  }

  void start(String... names) throws Exception {
    for (String name : names) {
      Files.createDirectories(diskOf(name));
      ServerConfiguration conf = new ServerConfiguration();
      conf.setMetadataServiceUri(uri);
      conf.setBookieId(name).setAdvertisedAddress("127.0.0.1").setAllowLoopback(true);
      conf.setBookiePort(ports.computeIfAbsent(name, unused -> FreePorts.freePort()));
      conf.setJournalDirName(diskOf(name).resolve("journal").toString());
      conf.setLedgerDirNames(new String[] {diskOf(name).resolve("ledgers").toString()});
      conf.setLedgerStorageClass(DbLedgerStorage.class.getName());
      conf.setProperty(DbLedgerStorage.WRITE_CACHE_MAX_SIZE_MB, 16);
      conf.setProperty(DbLedgerStorage.READ_AHEAD_CACHE_MAX_SIZE_MB, 16);
      conf.setFlushInterval(flushIntervalMs);
      conf.setJournalRemovePagesFromCache(false).setServerNumIOThreads(2);
      conf.setDiskUsageThreshold(0.999f).setDiskUsageWarnThreshold(0.999f);
      conf.setDataIntegrityCheckingEnabled(true).setDataIntegrityStampMissingCookiesEnabled(true);
      EmbeddedServer bookie = EmbeddedServer.builder(new BookieConfiguration(conf)).build();
      running.put(name, bookie);
      bookie.getLifecycleComponentStack().start();
    }
  }

  void stop(String... names) {
    for (String name : names) {
      requireNonNull(running.remove(name)).getLifecycleComponentStack().close();
    }
  }

  /** Runs an auditor and a replication worker, which closes an open ledger without delay. */
  void startAutoRecovery(String beside) throws Exception {
    ServerConfiguration conf = new ServerConfiguration();
    conf.setMetadataServiceUri(uri);
    conf.setBookieId(beside).setAdvertisedAddress("127.0.0.1").setAllowLoopback(true);
    conf.setOpenLedgerRereplicationGracePeriod("0");
    autoRecovery = new AutoRecoveryMain(conf);
    autoRecovery.start();
  }

  /** Call it before the start. A ledger that is dropped from the write cache is gone at once. */
  void putOffFlushes() {
    flushIntervalMs = Integer.MAX_VALUE;
  }

  /** What a bookie's garbage collection does with a ledger that the metadata does not list. */
  void dropLedger(String name, long ledger) throws IOException {
    LedgerStorage storage =
        requireNonNull(running.get(name))
            .getBookieService()
            .getServer()
            .getBookie()
            .getLedgerStorage();
    storage.deleteLedger(ledger);
  }

  /** As when its disk is nearly full, or an operator is about to remove it. */
  void makeReadOnly(String name) throws Exception {
    requireNonNull(running.get(name))
        .getBookieService()
        .getServer()
        .getBookie()
        .getStateManager()
        .transitionToReadOnlyMode()
        .get();
  }

  /** The metadata of every ledger. */
  static Map<Long, LedgerMetadata> backUp(BookKeeper client) throws IOException {
    Map<Long, LedgerMetadata> all = new HashMap<>();
    LedgerManager.LedgerRangeIterator ranges = client.getLedgerManager().getLedgerRanges(5000);
    while (ranges.hasNext()) {
      for (long ledger : ranges.next().getLedgers()) {
        // It may have been deleted since.
        client
            .getLedgerMetadata(ledger)
            .thenAccept(metadata -> all.put(ledger, metadata))
            .exceptionally(deleted -> null)
            .join();
      }
    }
    return all;
  }

  /** Puts the ledgers' metadata back, while no client changes it. */
  static void restore(Map<Long, LedgerMetadata> backup, BookKeeper client) throws IOException {
    LedgerManager ledgers = client.getLedgerManager();
    backUp(client).keySet().forEach(id -> ledgers.removeLedgerMetadata(id, Version.ANY).join());
    backup.forEach((id, metadata) -> ledgers.createLedgerMetadata(id, metadata).join());
  }

  /** As when the ZooKeeper has gone back to before the first ledger. */
  static void resetLedgerIds(BookKeeper client) throws Exception {
    ZooKeeper zooKeeper = ((ZKMetadataDriverBase) client.getMetadataClientDriver()).getZk();
    ZKUtil.deleteRecursive(zooKeeper, "/ledgers/idgen");
  }

  /** The last step of BookKeeper's {@code decommissionbookie}. */
  void deleteCookieOf(String name) throws Exception {
    MetadataDrivers.runFunctionWithRegistrationManager(
        new ServerConfiguration().setMetadataServiceUri(uri),
        registry -> {
          try {
            BookieId id = BookieId.parse(name);
            registry.removeCookie(id, registry.readCookie(id).getVersion());
            return name;
          } catch (BookieException e) {
            throw new AssertionError(e);
          }
        });
  }

  /** The logs as a node of the cluster "c" reaches them. */
  LedgerLogStore store(Documents documents, LogSettings settings) throws IOException {
    return LedgerLogStore.external(uri, new Tenant("c", "real:1", Set::of), documents, settings);
  }

  BookKeeper client() throws Exception {
    ClientConfiguration conf = new ClientConfiguration();
    conf.setMetadataServiceUri(uri);
    return new BookKeeper(conf.setDelayEnsembleChange(true).setNumIOThreads(1));
  }

  @Override
  public void close() {
    if (autoRecovery != null) {
      autoRecovery.shutdown();
    }
    stop(running.keySet().toArray(String[]::new));
  }
}
