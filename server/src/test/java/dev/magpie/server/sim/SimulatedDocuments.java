package dev.magpie.server.sim;

import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The documents of the metadata store. A node reads them from a replica that may lag. */
final class SimulatedDocuments {
  /** A document as it was from one write of the whole store on. */
  private record Revision(Document document, int write, long atMs, @Nullable Revision before) {}

  private static final Revision NONE = new Revision(Document.NONE, 0, Long.MIN_VALUE, null);

  /** Gets the name of each document that has just changed. */
  Consumer<String> onWrite = name -> {};

  private final Scheduler scheduler;
  private final Metadata metadata;
  private final Map<String, Revision> latest = new HashMap<>();
  private int writes;

  SimulatedDocuments(Scheduler scheduler, Metadata metadata) {
    this.scheduler = scheduler;
    this.metadata = metadata;
  }

  Documents seenBy(Life life) {
    return new Client(life);
  }

  /** For checkers: never stale, and its futures are complete at once. */
  Documents truth() {
    return new Client(null);
  }

  private final class Client implements Documents {
    private final @Nullable Life life;
    // It never reads a state from before this write.
    private int seen;

    Client(@Nullable Life life) {
      this.life = life;
    }

    @Override
    public CompletableFuture<Document> read(String name) {
      return reading(
          name,
          () -> {
            long lagMs = life == null ? 0 : metadata.delayMs();
            Revision revision = latest.getOrDefault(name, NONE);
            while (revision.write() > seen && revision.atMs() > scheduler.nowMs() - lagMs) {
              scheduler.reach(Rare.STALE_DOCUMENT);
              revision = Objects.requireNonNull(revision.before());
            }
            seen = Math.max(seen, revision.write());
            return revision.document();
          });
    }

    @Override
    public CompletableFuture<Document> readLatest(String name) {
      return reading(
          name,
          () -> {
            seen = writes;
            return latest.getOrDefault(name, NONE).document();
          });
    }

    @Override
    public CompletableFuture<Boolean> write(String name, byte[] bytes, int version) {
      return call(
          () -> {
            Revision old = latest.getOrDefault(name, NONE);
            boolean wins = old.document().version() == version;
            if (wins) {
              Document document = new Document(bytes, version + 1);
              latest.put(name, new Revision(document, ++writes, scheduler.nowMs(), old));
              onWrite.accept(name);
            }
            seen = writes;
            return wins;
          });
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
      throw new UnsupportedOperationException("no manifest grows long enough to have pages");
    }

    @Override
    public CompletableFuture<List<String>> list(String folder) {
      throw new UnsupportedOperationException("the logs list no folder");
    }

    private CompletableFuture<Document> reading(String name, Supplier<Document> action) {
      return life != null && life.host.lacksDefinitions && name.equals("views")
          ? CompletableFuture.failedFuture(new Outage("metadata"))
          : call(action);
    }

    private <T> CompletableFuture<T> call(Supplier<T> action) {
      return life == null
          ? CompletableFuture.completedFuture(action.get())
          : metadata.call(life, metadata.losesReply(), action);
    }
  }
}
