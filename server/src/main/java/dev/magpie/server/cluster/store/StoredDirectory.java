package dev.magpie.server.cluster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Directory;
import dev.magpie.server.cluster.Documents;
import dev.magpie.server.cluster.Guidance;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Ownership;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.jspecify.annotations.Nullable;

/** A log's epoch is its entry's version plus one, so a claim is a single compare-and-set. */
final class StoredDirectory implements Directory {
  static final String MEMBERS = "view/members";
  static final String PRESENT = "view/present";
  static final String OWNERS = "view/owners";
  static final String GUIDANCE = "view/guidance";

  private final Store store;
  private final String id;
  private final SortedMap<String, Member> members = new TreeMap<>();
  private final Set<String> present = new HashSet<>();
  private final SortedMap<String, Ownership> owners = new TreeMap<>();
  private Guidance guidance = Guidance.NONE;
  private int guidanceVersion = Documents.ABSENT;
  private volatile ClusterView view = new ClusterView(members, present, owners, guidance);

  StoredDirectory(Store store, String id) {
    this.store = store;
    this.id = id;
  }

  @Override
  public ClusterView view() {
    return view;
  }

  @Override
  public CompletableFuture<Boolean> claim(String log, long epoch) {
    if (!store.connected()) {
      return Store.outOfReach();
    }
    return store
        .write(OWNERS + "/" + log, id.getBytes(UTF_8), Math.toIntExact(epoch - 1))
        .thenApply(
            won -> {
              if (won) {
                noteOwner(log, new Ownership(id, epoch + 1));
              }
              return won;
            });
  }

  @Override
  public CompletableFuture<Boolean> isCurrent(String log, long epoch) {
    return store.readLatest(OWNERS + "/" + log).thenApply(entry -> entry.version() + 1L == epoch);
  }

  @Override
  public CompletableFuture<Void> announce(Member self) {
    return store.overwrite(MEMBERS + "/" + id, Json.toBytes(self)).thenAccept(written -> {});
  }

  @Override
  public CompletableFuture<Guidance> amend(UnaryOperator<Guidance> change) {
    return store
        .readLatest(GUIDANCE)
        .thenCompose(
            stored -> {
              Guidance old =
                  stored.version() == Documents.ABSENT
                      ? Guidance.NONE
                      : Json.read(stored.bytes(), Guidance.class);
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
    return store.delete(MEMBERS + "/" + node).thenAccept(wasThere -> {});
  }

  /** Takes in one change that the cache has seen. A removed entry is null. */
  synchronized void changed(String folder, String name, @Nullable ChildData entry) {
    if (folder.endsWith(PRESENT)) {
      if (entry == null) {
        present.remove(name);
      } else {
        present.add(name);
      }
    } else if (folder.endsWith(MEMBERS)) {
      members.compute(
          name, (key, old) -> entry == null ? null : Json.read(entry.getData(), Member.class));
    } else if (folder.endsWith(OWNERS) && entry != null) {
      String owner = new String(entry.getData(), UTF_8);
      noteOwner(name, new Ownership(owner, entry.getStat().getVersion() + 1L));
    } else if ((folder + "/" + name).endsWith(GUIDANCE) && entry != null) {
      noteGuidance(Json.read(entry.getData(), Guidance.class), entry.getStat().getVersion());
    }
    publish();
  }

  /** The cache may lag behind our own claim, and must not undo it. */
  private synchronized void noteOwner(String log, Ownership news) {
    owners.merge(log, news, (old, fresh) -> fresh.epoch() > old.epoch() ? fresh : old);
    publish();
  }

  private synchronized Guidance noteGuidance(Guidance news, int version) {
    if (version > guidanceVersion) {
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
