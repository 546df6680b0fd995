package dev.magpie.server.engine.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One node's way to the metadata store, with faults on it. */
final class FaultyDocuments implements Documents {
  /** What happens to a write. */
  enum Fate {
    ANSWERED,
    LOST,
    ANSWER_LOST
  }

  private final Documents real;
  volatile Function<String, Fate> writes = name -> Fate.ANSWERED;
  volatile boolean out;
  // A write sets out only when this completes.
  volatile Function<String, CompletableFuture<?>> delays = name -> completedFuture(null);
  // The answer to one that has taken effect comes only when this does.
  volatile Function<String, CompletableFuture<?>> answerDelays = name -> completedFuture(null);
  // A read that may be stale sets out only when this completes.
  volatile Function<String, CompletableFuture<?>> readDelays = name -> completedFuture(null);

  FaultyDocuments(Documents real) {
    this.real = real;
  }

  @Override
  public CompletableFuture<Document> read(String name) {
    return readDelays.apply(name).thenCompose(due -> out ? noAnswer() : real.read(name));
  }

  @Override
  public CompletableFuture<Document> readLatest(String name) {
    return out ? noAnswer() : real.readLatest(name);
  }

  @Override
  public CompletableFuture<Boolean> write(String name, byte[] bytes, int version) {
    return delays.apply(name).thenCompose(due -> writeNow(name, bytes, version));
  }

  private CompletableFuture<Boolean> writeNow(String name, byte[] bytes, int version) {
    return switch (out ? Fate.LOST : writes.apply(name)) {
      case ANSWERED ->
          real.write(name, bytes, version)
              .thenCompose(written -> answerDelays.apply(name).thenApply(due -> written));
      case LOST -> noAnswer();
      case ANSWER_LOST -> real.write(name, bytes, version).thenCompose(unused -> noAnswer());
    };
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return out ? noAnswer() : real.delete(name);
  }

  @Override
  public CompletableFuture<List<String>> list(String folder) {
    return out ? noAnswer() : real.list(folder);
  }

  private static <T> CompletableFuture<T> noAnswer() {
    return failedFuture(new IOException("the metadata store is out of reach"));
  }
}
