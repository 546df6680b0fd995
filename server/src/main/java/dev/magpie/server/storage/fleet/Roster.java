package dev.magpie.server.storage.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.log.LogException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Keeps a copy of the cluster out of the real one's external BookKeeper. Thread-safe.
 *
 * <p>The copy has the cluster's id, and manifests that look like the real ones gone back in time.
 * But its nodes have other addresses. So an empty ledger lists those of the members, and only a
 * node that is listed may change a log, or the list.
 */
final class Roster {
  private static final String ADDRESSES = "magpie-addresses";

  private final ExternalLedgers ledgers;
  private final long id;
  private final String address;
  private final Supplier<Set<String>> members;
  private final Supplier<Set<String>> bookies;
  private volatile boolean admitted;
  private volatile Set<String> listed = Set.of();

  /** The addresses are those at which nodes reach each other. */
  Roster(
      ExternalLedgers ledgers,
      String clusterId,
      String address,
      Supplier<Set<String>> members,
      Supplier<Set<String>> bookies) {
    this.ledgers = ledgers;
    this.id = ExternalTails.anchorOf(clusterId, "");
    this.address = address;
    this.members = members;
    this.bookies = bookies;
  }

  /** Fails unless this node may change logs. */
  CompletableFuture<Void> admit() {
    return admitted ? completedFuture(null) : update();
  }

  boolean isOutOfDate() {
    return !listed.equals(wanted());
  }

  /** Lists the present members. It fails if somebody else changes the list meanwhile. */
  CompletableFuture<Void> update() {
    Set<String> wanted = wanted();
    Map<String, byte[]> fields = Map.of(ADDRESSES, String.join(" ", wanted).getBytes(UTF_8));
    return ledgers
        .read(id)
        .thenCompose(
            stored -> {
              if (stored.isEmpty()) {
                return found(fields);
              }
              Set<String> old = addressesIn(stored.get());
              if (old.contains(address)) {
                admitted = true;
              } else if (!admitted) {
                return LogException.failed(
                    ("BookKeeper serves this cluster at other addresses than %s, so this may be a"
                            + " copy. Start a node that has not moved, or, if the whole cluster"
                            + " has moved, delete BookKeeper's ledger %d")
                        .formatted(address, id));
              }
              return old.equals(wanted)
                  ? completedFuture(stored.get())
                  : ledgers.write(id, stored.get(), fields);
            })
        .thenRun(
            () -> {
              admitted = true;
              listed = wanted;
            });
  }

  private CompletableFuture<Versioned<LedgerMetadata>> found(Map<String, byte[]> fields) {
    return bookies.get().stream()
        .findAny()
        .map(bookie -> ledgers.createEmpty(id, bookie, fields))
        .orElseGet(() -> LogException.failed("waiting for a bookie that can be written to"));
  }

  private Set<String> wanted() {
    Set<String> all = new TreeSet<>(members.get());
    all.add(address);
    return all;
  }

  private static Set<String> addressesIn(Versioned<LedgerMetadata> stored) {
    byte[] addresses = requireNonNull(stored.getValue().getCustomMetadata().get(ADDRESSES));
    return Set.copyOf(List.of(new String(addresses, UTF_8).split(" ")));
  }
}
