package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.server.contracts.cluster.Documents;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** All documents lie in one folder, so that a first write needs no parents made for it. */
final class StoredDocuments implements Documents {
  static final String FOLDER = "documents";

  // ZooKeeper drops the connection, and all that is under way on it, for a request above 1 MB.
  private static final int MAX_BYTES = 1_000_000;

  private final Store store;

  StoredDocuments(Store store) {
    this.store = store;
  }

  @Override
  public CompletableFuture<Document> read(String name) {
    return store.read(pathOf(name));
  }

  @Override
  public CompletableFuture<Document> readCached(String name) {
    return store.readCached(pathOf(name));
  }

  @Override
  public CompletableFuture<Document> readLatest(String name) {
    return store.readLatest(pathOf(name));
  }

  @Override
  public CompletableFuture<Boolean> write(String name, byte[] bytes, int version) {
    if (bytes.length > MAX_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(name + " would exceed " + MAX_BYTES + " bytes"));
    }
    return store.write(pathOf(name), bytes, version);
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return store.delete(pathOf(name)).thenAccept(wasThere -> {});
  }

  @Override
  public CompletableFuture<List<String>> list(String folder) {
    String prefix = folder.endsWith("/") ? folder : folder + "/";
    return store
        .children(FOLDER)
        .thenApply(
            all ->
                all.stream()
                    .map(encoded -> URLDecoder.decode(encoded, UTF_8))
                    .filter(name -> name.startsWith(prefix))
                    .map(name -> name.substring(prefix.length()).split("/", 2)[0])
                    .distinct()
                    .sorted()
                    .toList());
  }

  private static String pathOf(String name) {
    return FOLDER + "/" + URLEncoder.encode(name, UTF_8);
  }
}
