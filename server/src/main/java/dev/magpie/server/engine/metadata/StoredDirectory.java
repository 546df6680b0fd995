package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A log's epoch is its entry's version plus one, so a claim is a single compare-and-set. */
final class StoredDirectory implements Directory {
  static final String MEMBERS = "view/members";
  static final String PRESENT = "view/present";
  static final String OWNERS = "view/owners";
  static final String GUIDANCE = "view/guidance";

  private final Store store;
  private final String id;
  private final Presence presence;
  private final SortedMap<String, Member> members = new TreeMap<>();
  private final Set<String> present = new HashSet<>();
  private final SortedMap<String, Ownership> owners = new TreeMap<>();
  private Guidance guidance = Guidance.NONE;
  private volatile int guidanceVersion = Documents.ABSENT;
  private volatile ClusterView view = new ClusterView(members, present, owners, guidance);

  StoredDirectory(Store store, String id, Presence presence) {
    this.store = store;
    this.id = id;
    this.presence = presence;
  }

  @Override
  public ClusterView view() {
    return view;
  }

  @Override
  public CompletableFuture<Boolean> claim(String log, long epoch) {
    if (!store.session().connected()) {
      return Store.outOfReach();
    }
    return store
        .write(OWNERS + "/" + log, id.getBytes(UTF_8), Math.toIntExact(epoch - 1))
        .thenApply(
            won -> {
              if (won) {
                noteOwner(log, new Ownership(id, epoch + 1));
              } else {
                checkEpochOf(log);
              }
              return won;
            });
  }

  @Override
  public void suspect(String node) {
    store.session().suspect(node);
  }

  private void checkEpochOf(String log) {
    Ownership known = view.owners().get(log);
    if (known != null) {
      store.checkStillHas(OWNERS + "/" + log, known.epoch() - 1);
    }
  }

  /** Ends each epoch in which this run knows its id to own a log. */
  CompletableFuture<?> claimAnew() {
    return CompletableFuture.allOf(
        view.owners().entrySet().stream()
            .filter(log -> log.getValue().owner().equals(id))
            .map(log -> claim(log.getKey(), log.getValue().epoch()))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<Boolean> isCurrent(String log, long epoch) {
    // An owner is named by its id, which a replaced run shares with its successor.
    // One that withdraws has raised the epoch before, so the epoch is read last. The first read's
    // vote makes both up to date.
    return presence
        .isReplaced()
        .thenCompose(
            replaced ->
                store
                    .read(OWNERS + "/" + log)
                    .thenApply(
                        entry -> {
                          if (entry.version() + 1L < epoch) {
                            checkEpochOf(log);
                          }
                          return !replaced && entry.version() + 1L == epoch;
                        }));
  }

  @Override
  public CompletableFuture<Boolean> isReplaced() {
    return presence.isReplaced();
  }

  @Override
  public CompletableFuture<Boolean> isKnownToBeReplaced() {
    return presence.isKnownToBeReplaced();
  }

  @Override
  public CompletableFuture<Void> announce(Availability availability, @Nullable Integer mostLogs) {
    String path = MEMBERS + "/" + id;
    return store
        .readLatest(path)
        .thenCompose(
            stored -> {
              Member self = stored.exists() ? Json.read(stored.bytes(), Member.class) : null;
              if (self == null
                  || self.leaving()
                  || self.with(availability, mostLogs).equals(self)) {
                return completedFuture(true);
              }
              byte[] entry = Json.toBytes(self.with(availability, mostLogs));
              return presence.writeUnlessReplaced(path, entry, stored.version());
            })
        .thenCompose(done -> done ? completedFuture(null) : announce(availability, mostLogs));
  }

  /** Replaces all that this node says of itself. */
  CompletableFuture<Void> register(Member self) {
    String path = MEMBERS + "/" + id;
    // Every node hears of a write, and most restarts change nothing.
    return store
        .readLatest(path)
        .thenCompose(
            stored ->
                stored.exists() && Json.read(stored.bytes(), Member.class).equals(self)
                    ? completedFuture(true)
                    : store.overwrite(path, Json.toBytes(self)))
        .thenAccept(written -> {});
  }

  @Override
  public CompletableFuture<Guidance> amend(UnaryOperator<Guidance> change) {
    return store
        .readLatest(GUIDANCE)
        .thenCompose(
            stored -> {
              Guidance old = stored.parse(Guidance.class, Guidance.NONE);
              noteGuidance(old, stored.version());
              Guidance next = change.apply(old);
              return next.equals(old)
                  ? completedFuture(old)
                  : store
                      .write(GUIDANCE, Json.toBytes(next), stored.version())
                      .thenCompose(
                          written ->
                              written
                                  ? completedFuture(noteGuidance(next, stored.version() + 1))
                                  : amend(change));
            });
  }

  @Override
  public CompletableFuture<Void> expel(String node) {
    return Removals.record(store, node)
        .thenCompose(recorded -> store.delete(MEMBERS + "/" + node))
        .thenAccept(wasThere -> {});
  }

  /** An absent document means that the member was removed. */
  synchronized void heardOfMembers(Map<String, Document> entries) {
    entries.forEach(
        (name, entry) ->
            members.compute(
                name,
                (key, old) -> entry.exists() ? Json.read(entry.bytes(), Member.class) : null));
    publish();
  }

  synchronized void heardOfPresent(List<String> all) {
    present.clear();
    present.addAll(all);
    publish();
  }

  void heardOfOwners(Map<String, Document> entries) {
    entries.forEach(
        (log, entry) -> {
          Ownership known = view.owners().get(log);
          if (known != null && entry.version() + 1L < known.epoch()) {
            checkEpochOf(log);
          }
        });
    noteOwners(entries);
  }

  void heardOfGuidance(Document entry) {
    if (entry.version() < guidanceVersion) {
      store.checkStillHas(GUIDANCE, guidanceVersion);
    }
    noteGuidance(entry.parse(Guidance.class, Guidance.NONE), entry.version());
  }

  private synchronized void noteOwners(Map<String, Document> entries) {
    entries.forEach(
        (log, entry) -> {
          if (entry.exists()) {
            mergeOwner(log, new Ownership(new String(entry.bytes(), UTF_8), entry.version() + 1L));
          }
        });
    publish();
  }

  private synchronized void noteOwner(String log, Ownership news) {
    mergeOwner(log, news);
    publish();
  }

  /**
   * What is heard may lag behind our own claim, and must not undo it. A store that has gone back in
   * time may have given the same epoch to another node.
   */
  private void mergeOwner(String log, Ownership news) {
    owners.merge(log, news, (old, fresh) -> fresh.epoch() >= old.epoch() ? fresh : old);
  }

  private synchronized Guidance noteGuidance(Guidance news, int version) {
    if (version >= guidanceVersion) {
      guidance = news;
      guidanceVersion = version;
      publish();
    }
    return news;
  }

  private void publish() {
    ClusterView next = new ClusterView(members, present, owners, guidance);
    if (!next.equals(view)) {
      view = next;
    }
  }
}
