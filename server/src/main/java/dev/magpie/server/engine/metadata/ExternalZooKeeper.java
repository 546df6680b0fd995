package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.runtime.Futures;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.data.Stat;

/** The metadata that Magpie 0.3 kept in an external ZooKeeper. Its calls block. */
final class ExternalZooKeeper implements AutoCloseable {
  // The last format that could be kept there. A node of it refuses a definition of any other.
  private static final int FORMAT = 8;
  private static final int FENCED = FORMAT + 1;
  private static final String DEFINITION = "/" + Metadata.DEFINITION;
  private static final int CONNECT_MS = 15_000;
  // The session of a node that was killed outlasts it.
  private static final long SESSIONS_END_MS = 30_000;

  private final String address;
  private final CuratorFramework curator;

  ExternalZooKeeper(String address) throws IOException, InterruptedException {
    this.address = address;
    curator =
        CuratorFrameworkFactory.builder()
            .connectString(address)
            .ensembleTracker(false)
            .retryPolicy(new RetryNTimes(3, 500))
            .build();
    curator.start();
    if (!curator.blockUntilConnected(CONNECT_MS, MILLISECONDS)) {
      curator.close();
      throw new IOException("the ZooKeeper at " + address + " does not answer");
    }
  }

  static String clusterIdIn(byte[] definition) {
    return Json.read(definition, ObjectNode.class).path("cluster_id").asText();
  }

  String clusterId() throws IOException {
    if (call(() -> curator.checkExists().forPath(DEFINITION)) == null) {
      throw new IOException("the ZooKeeper at " + address + " holds no cluster under that path");
    }
    return clusterIdIn(call(() -> curator.getData().forPath(DEFINITION)));
  }

  /**
   * Keeps the old release from starting here again, since whatever it saved would be left behind.
   * That is the only change to the source. Gives the definition as it was.
   */
  byte[] fence() throws JoinRefused, IOException, InterruptedException {
    awaitNoNodes();
    ObjectNode definition =
        Json.read(call(() -> curator.getData().forPath(DEFINITION)), ObjectNode.class);
    int format = definition.path("format").asInt();
    if (format != FORMAT && format != FENCED) {
      throw new JoinRefused("that cluster has format " + format + ", and only 0.3's can be moved");
    }
    if (format == FORMAT) {
      byte[] fenced = Json.toBytes(definition.put("format", FENCED));
      call(() -> curator.setData().forPath(DEFINITION, fenced));
    }
    awaitNoNodes();
    return Json.toBytes(definition.put("format", FORMAT));
  }

  /**
   * A checksum of all entries with their versions. The definition is among them, so it also changes
   * if the fence is lifted, or lifted and set again.
   */
  String digest() throws IOException, InterruptedException {
    // Its server may lag. A transaction passes through the leader, and this one changes nothing.
    call(
        () ->
            curator
                .transaction()
                .forOperations(curator.transactionOp().check().forPath(DEFINITION)));
    awaitNoNodes();
    Map<String, Document> entries = new TreeMap<>(entries());
    Stat stat = new Stat();
    byte[] definition = call(() -> curator.getData().storingStatIn(stat).forPath(DEFINITION));
    entries.put(Metadata.DEFINITION, new Document(definition, stat.getVersion()));
    Hasher hasher = Hashing.sha256().newHasher();
    entries.forEach(
        (path, entry) ->
            hasher
                .putString(path + '\n', UTF_8)
                .putInt(entry.version())
                .putInt(entry.bytes().length)
                .putBytes(entry.bytes()));
    return hasher.hash().toString();
  }

  private void awaitNoNodes() throws IOException, InterruptedException {
    for (long began = System.nanoTime(); ; Thread.sleep(250)) {
      List<String> present =
          call(() -> curator.getChildren().forPath("/" + StoredDirectory.PRESENT));
      if (present.isEmpty()) {
        return;
      }
      if (Futures.millisSince(began) > SESSIONS_END_MS) {
        throw new IOException(
            "the old cluster still runs on %s; stop all its nodes first"
                .formatted(String.join(", ", present.stream().sorted().toList())));
      }
    }
  }

  /**
   * All but the definition, by their paths below the root, and each folder before its content. Call
   * it after {@link #digest}, which has brought this session up to date.
   */
  Map<String, Document> entries() throws IOException {
    Map<String, Document> entries = new LinkedHashMap<>();
    collect("", entries);
    entries.remove(Metadata.DEFINITION);
    // It was written only to read ZooKeeper's clock.
    entries.remove("clock");
    return entries;
  }

  private void collect(String folder, Map<String, Document> entries) throws IOException {
    for (String name : call(() -> curator.getChildren().forPath("/" + folder))) {
      String path = folder.isEmpty() ? name : folder + "/" + name;
      Stat stat = new Stat();
      byte[] bytes = call(() -> curator.getData().storingStatIn(stat).forPath("/" + path));
      if (stat.getEphemeralOwner() == 0) {
        entries.put(
            path, new Document(Objects.requireNonNullElse(bytes, new byte[0]), stat.getVersion()));
        collect(path, entries);
      }
    }
  }

  private <T> T call(Callable<T> request) throws IOException {
    try {
      return request.call();
    } catch (Exception e) {
      throw new IOException("the ZooKeeper at " + address + " failed: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    curator.close();
  }
}
