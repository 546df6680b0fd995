package dev.magpie.server.engine.metadata;

import dev.magpie.protocol.Json;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.cluster.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds that the metadata was copied from a cluster at other addresses, as for a restore drill, and
 * takes the original's voters out of it.
 *
 * <p>A voter believes a stranger that knows of a later handover, since it may have missed that. So
 * the copy must never tell a real voter of its own handovers. A cluster whose voters have all moved
 * at once looks the same, and then loses only the reminders to former voters that stay away.
 */
final class ClusterCopy {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterCopy.class);

  /** No service is registered for the 30 ports from here, and only root could open them. */
  private static final int FIRST_UNASSIGNED_PORT = 920;

  private final Store store;
  private final Directory directory;
  private final Presence presence;
  private final NodeConfig config;
  private final List<Endpoint> usable;
  private final List<Seat> known;

  /**
   * Reads nothing yet.
   *
   * @param usable today's voters that this node may use; those that it lists count as that too
   * @param known all seats as this node knows them, since the metadata has none until one changes
   */
  ClusterCopy(
      Store store,
      Directory directory,
      Presence presence,
      NodeConfig config,
      List<Endpoint> usable,
      List<Seat> known) {
    this.store = store;
    this.directory = directory;
    this.presence = presence;
    this.config = config;
    this.usable = usable;
    this.known = known;
  }

  /**
   * Call before this node registers, which hides that the metadata came from elsewhere. May be
   * repeated, also by several voters at once.
   *
   * @return whether a copy begins here
   */
  boolean detachFromOriginal() throws ExecutionException, InterruptedException {
    if (!beginsHere()) {
      return false;
    }
    List<String> ids = store.children(StoredDirectory.MEMBERS).get();
    Map<String, Document> entries = store.readAll(StoredDirectory.MEMBERS, ids).get();
    // Another voter may have done all this meanwhile, and new entries are then the copy's own.
    if (!beginsHere()) {
      return false;
    }
    LOG.info("No voter is where the metadata has it, so this is a copy or the cluster has moved");
    for (Document entry : entries.values()) {
      if (entry.exists()) {
        stopReminding(Json.read(entry.bytes(), Member.class), entry.version());
      }
    }
    directory.amend(this::withOwnAddresses).get();
    return true;
  }

  /** A voter that merely moves must list another that has stayed, or nobody would answer it. */
  private boolean beginsHere() throws ExecutionException, InterruptedException {
    if (!usable.contains(config.self())
        || registeredAddress(config.id()).filter(this::isElsewhere).isEmpty()) {
      return false;
    }
    for (Endpoint voter : config.voters()) {
      if (isUsable(voter.id()) && hasStayed(voter)) {
        return false;
      }
    }
    return true;
  }

  /** The configuration may have another name for its host than it has registered. */
  private boolean hasStayed(Endpoint listed) throws ExecutionException, InterruptedException {
    String registered = registeredAddress(listed.id()).orElse(null);
    return registered != null
        && (registered.equals(listed.peerAddress())
            || presence.isAlsoAt(listed.id(), registered, listed.peerAddress()));
  }

  private Optional<String> registeredAddress(String id)
      throws ExecutionException, InterruptedException {
    Document entry = store.readLatest(StoredDirectory.MEMBERS + "/" + id).get();
    return Optional.of(entry)
        .filter(Document::exists)
        .map(found -> Json.read(found.bytes(), Member.class).peerAddress());
  }

  /** The leader reminds members by their role, which a node registers again when it joins here. */
  private void stopReminding(Member member, int version)
      throws ExecutionException, InterruptedException {
    if (member.has(Role.VOTER)
        && config.voters().stream()
            .noneMatch(voter -> voter.peerAddress().equals(member.peerAddress()))) {
      String path = StoredDirectory.MEMBERS + "/" + member.id();
      store.write(path, Json.toBytes(member.without(Role.VOTER)), version).get();
    }
  }

  /**
   * A voter that is left out gets its address in the configuration, or else one there that has no
   * seat, or else one at which nobody answers.
   */
  private Guidance withOwnAddresses(Guidance old) {
    List<Seat> before = old.seats().isEmpty() ? known : old.seats();
    List<Endpoint> vacant = new ArrayList<>(config.voters());
    before.forEach(seat -> vacant.removeIf(voter -> voter.id().equals(seat.node())));
    List<Seat> seats = new ArrayList<>();
    for (Seat seat : before) {
      Endpoint now = Endpoint.of(seat);
      if (!isUsable(seat.node())) {
        Endpoint listed =
            config.voters().stream()
                .filter(voter -> voter.id().equals(seat.node()))
                .findAny()
                .orElseGet(() -> vacant.isEmpty() ? nowhere(seats.size()) : vacant.remove(0));
        now = new Endpoint(seat.node(), listed.host(), listed.ports());
      }
      seats.add(
          now.equals(Endpoint.of(seat)) ? seat : now.inSeat(seat.handover(), seat.moves() + 1));
    }
    return seats.equals(before) ? old : old.withSeats(seats);
  }

  /** Ports of this host that no voter has. Each seat gets others, and none gets a common one. */
  private Endpoint nowhere(int seat) {
    int first = FIRST_UNASSIGNED_PORT + 6 * seat;
    return new Endpoint(
        config.id(),
        config.self().host(),
        new Ports(first, first + 1, first + 2, first + 3, first + 4, first + 5));
  }

  private boolean isElsewhere(String address) {
    return !address.equals(config.self().peerAddress());
  }

  private boolean isUsable(String id) {
    return Stream.concat(usable.stream(), known.stream().map(Endpoint::of).filter(this::isListed))
        .anyMatch(voter -> voter.id().equals(id));
  }

  private boolean isListed(Endpoint voter) {
    return config.voters().stream().anyMatch(one -> one.peerAddress().equals(voter.peerAddress()));
  }
}
