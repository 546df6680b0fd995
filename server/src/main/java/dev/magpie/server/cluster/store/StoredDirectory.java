package dev.magpie.server.cluster.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Json;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Directory;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Ownership;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.jspecify.annotations.Nullable;

/** A log's epoch is its entry's version plus one, so a claim is a single compare-and-set. */
final class StoredDirectory implements Directory {
  static final String MEMBERS = "view/members";
  static final String PRESENT = "view/present";
  static final String OWNERS = "view/owners";

  private final Store store;
  private final String id;
  private final SortedMap<String, Member> members = new TreeMap<>();
  private final Set<String> present = new HashSet<>();
  private final SortedMap<String, Ownership> owners = new TreeMap<>();
  private volatile ClusterView view = new ClusterView(members, present, owners);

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
    }
    publish();
  }

  /** The cache may lag behind our own claim, and must not undo it. */
  private synchronized void noteOwner(String log, Ownership news) {
    owners.merge(log, news, (old, fresh) -> fresh.epoch() > old.epoch() ? fresh : old);
    publish();
  }

  private void publish() {
    ClusterView next = new ClusterView(members, present, owners);
    if (!next.equals(view)) {
      view = next;
    }
  }
}
