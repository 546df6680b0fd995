package dev.magpie.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.voter.SeatKeeper;
import dev.magpie.server.failover.placement.Drains;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Passes voters' seats on, and knows which former voters are still needed. Until its heir has
 * served, a leaver's database may hold writes that only one other voter has.
 *
 * <p>A leaver's seat is noted in the metadata before the handover, and the note is deleted once a
 * later holder has been seen to serve. So an heir that is down afterwards holds up no drain.
 */
record Handovers(Directory directory, Documents documents, Peers peers, SeatKeeper seatKeeper) {
  @Peers.Named("node.seat-query")
  record SeatQuery(String node) implements Peers.Request<SeatReport> {}

  record SeatReport(boolean serves) {}

  /** The place of a leaver's seat in the list of all. */
  record Leaver(int seat) {}

  private static final long HANDOVER_MS = 5000;
  private static final long QUERY_MS = 1000;

  static void serveQueries(Peers peers, String self, SeatKeeper seatKeeper) {
    peers.serve(
        SeatQuery.class,
        query -> completedFuture(new SeatReport(query.node().equals(self) && seatKeeper.serves())));
  }

  /** Gives the voters once the heir has caught up. May be repeated until then. */
  CompletableFuture<List<String>> replace(String leaver, String heir) {
    String address = Drains.memberOf(directory.view(), heir).peerAddress();
    return directory
        .amend(same -> same)
        .thenCompose(now -> seatKeeper.isVoter(leaver, now) ? note(leaver) : completedFuture(null))
        .thenCompose(
            noted -> peers.ask(address, new SeatKeeper.TakeSeat(leaver, heir), HANDOVER_MS))
        .thenCompose(
            now -> {
              if (!now.caughtUp()) {
                throw Refusal.unavailable(heir + " has the seat, and is catching up");
              }
              return directory
                  .amend(same -> same)
                  .thenCompose(latest -> isNeeded(leaver, latest))
                  .thenApply(needed -> now.voters());
            });
  }

  /**
   * Whether the node has a seat by this latest guidance, or had one whose heir has yet to serve.
   */
  CompletableFuture<Boolean> isNeeded(String node, Guidance latest) {
    if (seatKeeper.isVoter(node, latest)) {
      return completedFuture(true);
    }
    return documents
        .read(nameOf(node))
        .thenCompose(
            note ->
                note.exists()
                    ? awaitsHeir(node, Json.read(note.bytes(), Leaver.class).seat())
                    : completedFuture(false));
  }

  private CompletableFuture<Boolean> awaitsHeir(String node, int seat) {
    List<Endpoint> holders = seatKeeper.seating().holders();
    // The cluster may have been given fewer seats since.
    Endpoint heir = holders.get(Math.min(seat, holders.size() - 1));
    return peers
        .ask(heir.peerAddress(), new SeatQuery(heir.id()), QUERY_MS)
        .handle((its, silence) -> its != null && its.serves())
        .thenCompose(
            served ->
                served
                    ? documents.delete(nameOf(node)).thenApply(deleted -> false)
                    : completedFuture(true));
  }

  private CompletableFuture<Void> note(String leaver) {
    int seat = seatKeeper.seating().holders().stream().map(Endpoint::id).toList().indexOf(leaver);
    if (seat < 0) {
      return completedFuture(null);
    }
    return documents
        .read(nameOf(leaver))
        .thenCompose(
            old -> documents.write(nameOf(leaver), Json.toBytes(new Leaver(seat)), old.version()))
        .thenCompose(written -> written ? completedFuture(null) : note(leaver));
  }

  private static String nameOf(String leaver) {
    return "leavers/" + leaver;
  }
}
