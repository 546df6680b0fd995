package dev.magpie.server.engine.storage;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.server.EmbeddedServer;
import org.apache.bookkeeper.server.conf.BookieConfiguration;

/** BookKeeper as it comes, with its protection against lost disks switched on. */
final class StockBookies implements AutoCloseable {
  final String uri;
  private final Path folder;
  private final Map<String, Integer> ports = new HashMap<>();
  private final Map<String, EmbeddedServer> running = new HashMap<>();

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

  BookKeeper client() throws Exception {
    ClientConfiguration conf = new ClientConfiguration();
    conf.setMetadataServiceUri(uri);
    return new BookKeeper(conf.setDelayEnsembleChange(true).setNumIOThreads(1));
  }

  @Override
  public void close() {
    stop(running.keySet().toArray(String[]::new));
  }
}
