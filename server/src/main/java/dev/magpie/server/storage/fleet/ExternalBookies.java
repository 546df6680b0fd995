package dev.magpie.server.storage.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.server.metadata.BookieRegistrations;
import dev.magpie.server.storage.fleet.Fleet.Report;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.proto.BookieAddressResolver;

/**
 * Reaches an external BookKeeper's bookies, and counts an append only if it was acknowledged by the
 * run in which its ledger was made. A later run may have an old disk, which has forgotten a fence.
 *
 * <p>A connection leads to one run for as long as it lasts. So ZooKeeper is asked once for each
 * connection, and not for each append.
 */
final class ExternalBookies implements Bookies {
  private static final long TIMEOUT_SECONDS = 4;

  /** The run that a bookie's connections lead to, as long as no more than so many were made. */
  private record Peer(long connects, long run) {}

  private final BookieConnections connections;
  private final BookieRegistrations registrations;
  private final Map<String, Long> connects = new ConcurrentHashMap<>();
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  // By ledger that this node has made, the run of each member at that time.
  private final Map<Long, Map<String, Long>> runs = new ConcurrentHashMap<>();

  ExternalBookies(
      EventLoopGroup sockets,
      BookieAddressResolver resolver,
      byte[] key,
      BookieRegistrations registrations) {
    this.registrations = registrations;
    // The client looks the address up before each connection that it makes.
    BookieAddressResolver counting =
        bookie -> {
          connects.merge(bookie.getId(), 1L, Long::sum);
          return resolver.resolve(bookie);
        };
    this.connections =
        new BookieConnections(
            sockets, counting, node -> node, node -> key, (node, ledger) -> ledger);
  }

  void noteMade(long ledger, Map<String, Long> runsOfMembers) {
    runs.put(ledger, runsOfMembers);
  }

  /** For a ledger that is closed or deleted. No more appends to it count. */
  void forget(long ledger) {
    runs.remove(ledger);
  }

  @Override
  public CompletableFuture<Added> append(String node, LedgerEntry entry) {
    long before = connectsTo(node);
    return connections
        .append(node, entry)
        .thenCompose(
            added ->
                added == Added.SYNCED
                    ? checkRun(node, entry.ledger(), before)
                    : completedFuture(added));
  }

  private CompletableFuture<Added> checkRun(String node, long ledger, long connectsBefore) {
    long first =
        runs.getOrDefault(ledger, Map.of()).getOrDefault(node, BookieRegistrations.UNKNOWN);
    Peer expected = new Peer(connectsBefore, first);
    boolean sameConnection = connectsTo(node) == connectsBefore;
    if (sameConnection && expected.equals(peers.get(node))) {
      return completedFuture(Added.SYNCED);
    }
    return registrations
        .runOf(node)
        .completeOnTimeout(BookieRegistrations.UNKNOWN, TIMEOUT_SECONDS, SECONDS)
        .thenApply(
            run -> {
              if (run == BookieRegistrations.UNKNOWN) {
                return Added.FAILED;
              }
              if (run == first && sameConnection) {
                peers.put(node, expected);
              }
              return run == first ? Added.SYNCED : Added.REFUSED;
            });
  }

  private long connectsTo(String node) {
    return connects.getOrDefault(node, 0L);
  }

  CompletableFuture<Long> freeBytes(String node) {
    return connections.freeBytes(node);
  }

  @Override
  public CompletableFuture<Added> restore(String node, LedgerEntry entry) {
    return connections.restoreUrgently(node, entry);
  }

  @Override
  public CompletableFuture<Answer> fenceAndRead(String node, long ledger, long entryId) {
    return connections.fenceAndRead(node, ledger, entryId);
  }

  @Override
  public CompletableFuture<List<LedgerEntry>> read(String node, long ledger, long from, long to) {
    return connections.read(node, ledger, from, to);
  }

  @Override
  public CompletableFuture<Report> probe(String node) {
    return connections.probe(node);
  }

  @Override
  public void hangUp(String node) {
    connections.hangUp(node);
  }

  @Override
  public void close() {
    connections.close();
  }
}
