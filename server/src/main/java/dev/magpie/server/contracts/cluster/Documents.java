package dev.magpie.server.contracts.cluster;

import dev.magpie.protocol.Json;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Small named values in the metadata store, changed by compare-and-set. A name is a path such as
 * {@code logs/results}. Thread-safe; no method blocks, and every future completes within seconds.
 */
public interface Documents {
  /** The version of a document that does not exist. */
  int ABSENT = -1;

  record Document(byte[] bytes, int version) {
    public static final Document NONE = new Document(new byte[0], ABSENT);

    public boolean exists() {
      return version != ABSENT;
    }

    /** Reads it as JSON. */
    public <T> T parse(Class<T> type, T ifAbsent) {
      return exists() ? Json.read(bytes, type) : ifAbsent;
    }
  }

  /** May be stale, but is never older than a write that this node has seen succeed or conflict. */
  CompletableFuture<Document> read(String name);

  /**
   * Like {@link #read}, for a document that is read again and again. The store may be asked only
   * when it has changed, so an answer does not show that the store is within reach.
   */
  default CompletableFuture<Document> readCached(String name) {
    return read(name);
  }

  /** Sees every write that completed anywhere before the call, at the price of a vote. */
  CompletableFuture<Document> readLatest(String name);

  /**
   * Writes if the version is still this one; the new version is one higher. False means that it did
   * not take effect. After a failure, it may have.
   */
  CompletableFuture<Boolean> write(String name, byte[] bytes, int version);

  /** Does nothing if it does not exist. A name that was deleted begins its versions anew. */
  CompletableFuture<Void> delete(String name);

  /** The last parts of the names in a folder. May be stale. */
  CompletableFuture<List<String>> list(String folder);
}
