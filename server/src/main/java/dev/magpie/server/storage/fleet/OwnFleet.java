package dev.magpie.server.storage.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Crowd;
import dev.magpie.server.cluster.Directory;
import dev.magpie.server.cluster.Documents;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Role;
import dev.magpie.server.log.LogException;
import dev.magpie.server.storage.manifest.LedgerIds;
import dev.magpie.server.storage.manifest.Manifest;
import dev.magpie.server.storage.manifest.Segment;
import dev.magpie.server.storage.manifest.WriteOffs;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.BookieSocketAddress;
import org.apache.bookkeeper.proto.BookieAddressResolver;
import org.jspecify.annotations.Nullable;

/** The cluster's storage nodes. They read the manifests themselves, to repair and to delete. */
public final class OwnFleet implements Fleet {
  /** Not a ledger: reading it gives the bookie's {@link Report}. */
  public static final long REPORT_LEDGER = 0;

  private record Sites(ClusterView view, List<Site> sites) {}

  private final String self;
  private final String clusterId;
  private final Directory directory;
  private final Bookies bookies;
  private final LedgerIds ids;
  private final WriteOffs writeOffs;
  private final Map<String, Addressee> addressees = new ConcurrentHashMap<>();
  // They are asked for ten times a second, and a crowd is long to go through.
  private volatile @Nullable Sites lastSites;

  public OwnFleet(String self, String clusterId, Directory directory, Documents documents) {
    this.self = self;
    this.clusterId = clusterId;
    this.directory = directory;
    this.ids = new LedgerIds(documents);
    this.bookies = new Bookies(this::resolve, this::bookieOf, this::keyOf);
    this.writeOffs = new WriteOffs(documents);
  }

  public String self() {
    return self;
  }

  public String clusterId() {
    return clusterId;
  }

  public LedgerIds ids() {
    return ids;
  }

  public WriteOffs writeOffs() {
    return writeOffs;
  }

  public Addressee addresseeOf(String node) {
    return addressees.computeIfAbsent(node, unused -> new Addressee(clusterId, node));
  }

  @Override
  public Bookies bookies() {
    return bookies;
  }

  @Override
  public List<Site> sites() {
    ClusterView view = directory.view();
    Sites known = lastSites;
    if (known == null || !known.view().equals(view)) {
      known = new Sites(view, sitesIn(view));
      lastSites = known;
    }
    return known.sites();
  }

  private List<Site> sitesIn(ClusterView view) {
    return view.members().values().stream()
        .filter(member -> member.has(Role.STORAGE))
        .map(
            m ->
                new Site(
                    m.id(),
                    m.machine(),
                    m.zone(),
                    m.id().equals(self),
                    m.leaving(),
                    view.guidance().isDraining(m.id())))
        .toList();
  }

  /** They may have been chosen long ago, or on a stale view, and be switched off by now. */
  @Override
  public BiPredicate<Manifest, List<String>> admission() {
    ClusterView view = directory.view();
    Map<String, Long> drains = view.guidance().drains();
    return (manifest, newcomers) ->
        view.guidance().drainsBegun() >= manifest.drainsHeeded()
            && view.members().keySet().containsAll(newcomers)
            && newcomers.stream()
                .allMatch(
                    node -> drains.getOrDefault(node, Long.MAX_VALUE) > manifest.drainsHeeded());
  }

  @Override
  public Optional<Set<String>> presentInCrowd() {
    ClusterView view = directory.view();
    return view.members().size() > Crowd.SMALL ? Optional.of(view.present()) : Optional.empty();
  }

  @Override
  public CompletableFuture<Report> probe(String node) {
    return bookies
        .probe(node, REPORT_LEDGER)
        .thenCompose(
            answer ->
                answer.entry() == null
                    ? LogException.failed(node + " does not answer")
                    : completedFuture(Json.read(answer.entry().payload(), Report.class)));
  }

  @Override
  public CompletableFuture<Long> create(String log, List<String> members) {
    return ids.next(log);
  }

  @Override
  public CompletableFuture<Long> recover(Segment open) {
    return ids.learnRunsBefore(open.ledger()).thenCompose(unused -> findEnd(open));
  }

  @Override
  public CompletableFuture<List<String>> holders(Segment segment) {
    return completedFuture(segment.members());
  }

  @Override
  public void changed(String log, Manifest manifest) {}

  @Override
  public void close() {
    bookies.close();
  }

  private CompletableFuture<Long> findEnd(Segment open) {
    // The write-offs cost a read, and matter only if somebody does not answer.
    return new Recovery(bookies, open, WriteOffs.Listing.NONE)
        .run()
        .exceptionallyCompose(
            failure ->
                writeOffs
                    .read()
                    .thenCompose(
                        listing ->
                            open.members().stream().anyMatch(m -> listing.covers(m, open.ledger()))
                                ? new Recovery(bookies, open, listing).run()
                                : failedFuture(failure)));
  }

  private byte[] keyOf(String node) {
    return addresseeOf(node).key(ids.runOf(node));
  }

  /** Changes with the address, or the connection to a silent old process would stay in use. */
  private String bookieOf(String node) {
    Member member = directory.view().members().get(node);
    return node
        + ":"
        + (member == null ? "0" : Integer.toHexString(member.storageAddress().hashCode()));
  }

  private BookieSocketAddress resolve(BookieId id) {
    String node = id.getId().substring(0, id.getId().indexOf(':'));
    Member member = directory.view().members().get(node);
    if (member == null || !member.has(Role.STORAGE)) {
      throw new BookieAddressResolver.BookieIdNotResolvedException(id, null);
    }
    String address = member.storageAddress();
    int colon = address.lastIndexOf(':');
    return new BookieSocketAddress(
        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }
}
