package dev.magpie.cli.e2e;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.lab.local.PortRange;
import dev.magpie.protocol.Json;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.Cookie;
import org.apache.bookkeeper.common.component.LifecycleComponent;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.RegistrationManager;
import org.apache.bookkeeper.meta.MetadataDrivers;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.server.EmbeddedServer;
import org.apache.bookkeeper.server.conf.BookieConfiguration;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;

/**
 * A stock ZooKeeper and the stock bookies b1 to b3 in this JVM, on folders that have been moved.
 */
final class ExternalServices implements AutoCloseable {
  private final Path dir;
  private final PortRange ports = PortRange.reserve(4);
  private final ZooKeeperServer zooKeeper;
  private final ServerCnxnFactory listener;
  private final Map<Integer, LifecycleComponent> bookies = new HashMap<>();

  ExternalServices(Path dir) throws Exception {
    this.dir = dir;
    zooKeeper = new ZooKeeperServer(dir.resolve("zk").toFile(), dir.resolve("zk").toFile(), 500);
    listener =
        ServerCnxnFactory.createFactory(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.first()), 0);
    listener.startup(zooKeeper);
  }

  String zooKeeper() {
    return "127.0.0.1:" + ports.first();
  }

  String ledgers() {
    return "zk+hierarchical://" + zooKeeper() + "/ledgers";
  }

  /** The paths of all that ZooKeeper keeps below this one. */
  List<String> entriesBelow(String path) throws Exception {
    List<String> all = new ArrayList<>(List.of(path));
    for (String child : zooKeeper.getZKDatabase().getChildren(path, null, null)) {
      all.addAll(entriesBelow(path + "/" + child));
    }
    return all;
  }

  /** As an operator does to go back to 0.3. */
  void liftFence(String definition) throws Exception {
    try (ZooKeeper client = new ZooKeeper(zooKeeper(), 10_000, event -> {})) {
      ObjectNode fields = Json.read(client.getData(definition, false, null), ObjectNode.class);
      client.setData(definition, Json.toBytes(fields.put("format", 8)), -1);
    }
  }

  void startBookie(int number) throws Exception {
    Path disk = dir.resolve("b" + number);
    ServerConfiguration conf = new ServerConfiguration();
    conf.setMetadataServiceUri(ledgers());
    conf.setAdvertisedAddress("127.0.0.1").setBookiePort(ports.first() + number);
    conf.setBookieId("b" + number).setAllowLoopback(true);
    conf.setJournalDirName(disk.resolve("journal").toString());
    conf.setLedgerDirNames(new String[] {disk.resolve("ledgers").toString()});
    conf.setDiskUsageThreshold(0.999f).setDiskUsageWarnThreshold(0.999f);
    // This needs --add-opens, and without it trips an assertion that ends the JVM.
    conf.setJournalRemovePagesFromCache(false);
    conf.setServerNumIOThreads(1);
    List<File> folders =
        List.of(
            Files.createDirectories(disk.resolve("journal/current")).toFile(),
            Files.createDirectories(disk.resolve("ledgers/current")).toFile());
    MetadataDrivers.runFunctionWithRegistrationManager(
        conf, registry -> stampCookie(registry, conf, folders));
    LifecycleComponent bookie =
        EmbeddedServer.builder(new BookieConfiguration(conf)).build().getLifecycleComponentStack();
    bookies.put(number, bookie);
    bookie.start();
  }

  /** A cookie names the bookie's folders. */
  private static Cookie stampCookie(
      RegistrationManager registry, ServerConfiguration conf, List<File> folders) {
    try {
      Cookie cookie =
          Cookie.generateCookie(conf).setInstanceId(registry.getClusterInstanceId()).build();
      cookie.writeToRegistrationManager(
          registry, conf, registry.readCookie(BookieId.parse(conf.getBookieId())).getVersion());
      for (File folder : folders) {
        cookie.writeToDirectory(folder);
      }
      return cookie;
    } catch (BookieException | IOException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      bookies.values().forEach(LifecycleComponent::close);
      listener.shutdown();
      zooKeeper.getZKDatabase().close();
    }
  }
}
