package dev.magpie.server.engine.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A metadata store that can be backed up, and put back even while nodes use it. */
public final class MemoryDocuments implements Documents {
  private final Executor writer;
  private Map<String, Document> documents = new HashMap<>();

  public MemoryDocuments() {
    this(new CompletableFuture<>().defaultExecutor());
  }

  private MemoryDocuments(Executor writer) {
    this.writer = writer;
  }

  /** For a test with one thread: every future is complete at once. */
  public static MemoryDocuments withoutThreads() {
    return new MemoryDocuments(Runnable::run);
  }

  synchronized Map<String, Document> backUp() {
    return Map.copyOf(documents);
  }

  /** Gives what it held until then. */
  synchronized Map<String, Document> putBack(Map<String, Document> backup) {
    Map<String, Document> replaced = backUp();
    documents = new HashMap<>(backup);
    return replaced;
  }

  /** In one step, so that no write to another document is undone. */
  synchronized void keepOnly(Set<String> names) {
    documents.keySet().retainAll(names);
  }

  /** Likewise. */
  synchronized void putBack(String name, Document earlier) {
    documents.put(name, earlier);
  }

  @Override
  public synchronized CompletableFuture<Document> read(String name) {
    return completedFuture(documents.getOrDefault(name, Document.NONE));
  }

  @Override
  public CompletableFuture<Document> readLatest(String name) {
    return read(name);
  }

  @Override
  public CompletableFuture<Boolean> write(String name, byte[] bytes, int version) {
    return CompletableFuture.supplyAsync(() -> replace(name, bytes, version), writer);
  }

  private synchronized boolean replace(String name, byte[] bytes, int version) {
    boolean current = documents.getOrDefault(name, Document.NONE).version() == version;
    if (current) {
      documents.put(name, new Document(bytes, version + 1));
    }
    return current;
  }

  @Override
  public CompletableFuture<List<String>> list(String folder) {
    throw new UnsupportedOperationException("only long manifests list a folder");
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    throw new UnsupportedOperationException("only long manifests delete a document");
  }
}
