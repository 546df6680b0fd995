package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Metadata.persist;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.protocol.Json;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.cluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What {@code magpie migrate} does to the voters' metadata. Each of its two parts ends with a write
 * of the definition, before which no node can join. All calls wait for a quorum.
 *
 * <p>An operator may go back to 0.3 and try again, and what the first try copied is then out of
 * date. So the voters note which state of the source they copy, and each data folder which copy it
 * belongs to, before either gets anything.
 */
public final class MetadataMigration implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataMigration.class);
  private static final String BOOKKEEPER = "bookkeeper_root";
  private static final String NOTES = "migration";
  private static final String SOURCE_DIGEST = NOTES + "/source";
  private static final String COPY_ID = NOTES + "/copy";
  private static final String START_OVER = "see \"Migrating again\" in docs/reference/recovery.md";
  private static final int BYTES_AT_ONCE = 200_000;

  private final NodeConfig config;
  private final Store store;

  public MetadataMigration(NodeConfig config, Supplier<List<Endpoint>> voters) {
    this.config = config;
    this.store = new Store(new StoreSession(config, voters));
  }

  public boolean hasCluster() throws JoinRefused, InterruptedException {
    return definition().exists();
  }

  /** Whether the cluster's logs are still those in an external BookKeeper. */
  public boolean namesBookKeeper() throws JoinRefused, InterruptedException {
    return Json.read(definition().bytes(), ObjectNode.class).path("storage").hasNonNull(BOOKKEEPER);
  }

  /** Call once all logs are in the cluster's own storage. */
  public void forgetBookKeeper() throws JoinRefused, InterruptedException {
    while (namesBookKeeper()) {
      Document old = definition();
      ObjectNode fields = Json.read(old.bytes(), ObjectNode.class);
      fields.withObjectProperty("storage").remove(BOOKKEEPER);
      persist(() -> store.write(Metadata.DEFINITION, Json.toBytes(fields), old.version()).get());
    }
  }

  /**
   * Copies a stopped cluster from an external ZooKeeper, unless the voters have that very state of
   * it already.
   *
   * @param zookeeper as {@code host:port,host:port/root}
   */
  public void copyFrom(String zookeeper) throws JoinRefused, IOException, InterruptedException {
    try (ExternalZooKeeper source = new ExternalZooKeeper(zookeeper)) {
      String clusterId = source.clusterId();
      Optional<String> ours = Identity.of(config.dataDir()).map(Identity::clusterId);
      requireCluster(clusterId, ours, config.dataDir() + " belongs to");
      if (hasCluster()) {
        requireCopyOf(source);
        return;
      }
      if (latest(SOURCE_DIGEST).exists() || latest(StoredDocuments.FOLDER).exists()) {
        requireUnchanged(source);
      }
      byte[] definition = source.fence();
      noteOnce(SOURCE_DIGEST, source.digest());
      Map<String, Document> entries = source.entries();
      persist(() -> store.makeFolder(StoredDocuments.FOLDER).get());
      for (Map.Entry<String, Document> entry : entries.entrySet()) {
        persist(() -> copy(entry.getKey(), entry.getValue()));
      }
      requireUnchanged(source);
      persist(() -> copy(Metadata.DEFINITION, new Document(definition, 0)));
      LOG.info("Copied {} entries of cluster {} to the voters", entries.size() + 1, clusterId);
    }
  }

  /**
   * Throws unless the source has stayed fenced, and is as it was copied.
   *
   * @param zookeeper null if the metadata has always been with the voters
   */
  public void requireCopyOf(@Nullable String zookeeper)
      throws JoinRefused, IOException, InterruptedException {
    if (zookeeper != null) {
      try (ExternalZooKeeper source = new ExternalZooKeeper(zookeeper)) {
        requireCopyOf(source);
      }
    } else if (latest(SOURCE_DIGEST).exists()) {
      throw new IllegalArgumentException(
          "the voters hold a copy, which must be compared with its source; name that with --zookeeper");
    }
  }

  private void requireCopyOf(ExternalZooKeeper source)
      throws JoinRefused, IOException, InterruptedException {
    String held = ExternalZooKeeper.clusterIdIn(definition().bytes());
    requireCluster(source.clusterId(), Optional.of(held), "the voters hold");
    requireUnchanged(source);
  }

  private void requireUnchanged(ExternalZooKeeper source)
      throws JoinRefused, IOException, InterruptedException {
    if (!source.digest().equals(new String(latest(SOURCE_DIGEST).bytes(), UTF_8))) {
      throw new JoinRefused(
          "the voters hold the copy of an earlier migration, which may lack what the old cluster has saved since; "
              + START_OVER);
    }
  }

  /** Call before this node stores any log. Throws if it has those of an earlier migration. */
  public void claimFolder() throws JoinRefused, IOException, InterruptedException {
    byte[] copy = noteOnce(COPY_ID, UUID.randomUUID().toString());
    Path note = config.dataDir().resolve(NOTES);
    if (Files.notExists(note)) {
      new KeptFile(note).write(copy);
    } else if (!Arrays.equals(Files.readAllBytes(note), copy)) {
      throw new JoinRefused(
          config.dataDir() + " holds the logs of an earlier migration; " + START_OVER);
    }
  }

  /** Gives what the first writer has noted there. */
  private byte[] noteOnce(String path, String text) throws JoinRefused, InterruptedException {
    persist(() -> store.makeFolder(NOTES).get());
    persist(() -> store.write(path, text.getBytes(UTF_8), Documents.ABSENT).get());
    return latest(path).bytes();
  }

  /** Whether they run or not. */
  public List<Member> members() throws JoinRefused, InterruptedException {
    String folder = StoredDirectory.MEMBERS;
    return persist(() -> store.readAll(folder, store.children(folder).get()).get())
        .values()
        .stream()
        .map(entry -> Json.read(entry.bytes(), Member.class))
        .toList();
  }

  private static void requireCluster(String source, Optional<String> found, String holder)
      throws JoinRefused {
    if (found.isPresent() && !found.get().equals(source)) {
      throw new JoinRefused(
          "%s cluster %s, but that ZooKeeper holds cluster %s"
              .formatted(holder, found.get(), source));
    }
  }

  /**
   * Epochs, starts and a manifest's pages go by the versions of entries, and only a write raises
   * one. A storage node's history is written each second, and nothing goes by its version.
   */
  private boolean copy(String path, Document entry)
      throws ExecutionException, InterruptedException {
    int version = path.startsWith(StoredDocuments.FOLDER + "/storage") ? 0 : entry.version();
    store.write(path, entry.bytes(), Documents.ABSENT).get();
    for (int now = store.readLatest(path).get().version(); now < version; ) {
      int times = Math.min(version - now, 1 + BYTES_AT_ONCE / (entry.bytes().length + 200));
      store.rewrite(path, entry.bytes(), now, times).get();
      now = store.readLatest(path).get().version();
    }
    return true;
  }

  private Document definition() throws JoinRefused, InterruptedException {
    return latest(Metadata.DEFINITION);
  }

  private Document latest(String path) throws JoinRefused, InterruptedException {
    return persist(() -> store.readLatest(path).get());
  }

  @Override
  public void close() {
    store.session().close();
  }
}
