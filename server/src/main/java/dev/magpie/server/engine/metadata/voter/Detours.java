package dev.magpie.server.engine.metadata.voter;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Carries a question to another voter, through a third while their own link is silent. An unproven
 * voter of three must hear both others, and one cut link would keep it out. Thread-safe.
 */
final class Detours {
  /** {@code from} and {@code to} are peer addresses. */
  @Peers.Named("voter.pass-on")
  record PassOn(String from, String to, Standing.Ask ask) implements Peers.Request<Standing> {}

  private final Peers peers;
  private final Seating seating;
  // By address: whether the last direct question that has ended got any answer.
  private final Map<String, Boolean> answered = new ConcurrentHashMap<>();

  Detours(Peers peers, Seating seating) {
    this.peers = peers;
    this.seating = seating;
    peers.serve(PassOn.class, this::passOn);
  }

  CompletableFuture<Standing> askDirectly(String address, Standing.Ask ask) {
    return peers
        .ask(address, ask, OtherVoters.ASK_MS)
        .whenComplete(
            (its, failure) ->
                answered.put(
                    address, failure == null || !(Loop.cause(failure) instanceof NoAnswer)));
  }

  /** Empty unless that voter is silent, and another is not. */
  Optional<CompletableFuture<Standing>> askAround(String address, Standing.Ask ask) {
    List<String> reached = detoursTo(address);
    if (reached.isEmpty()) {
      return Optional.empty();
    }
    String through = reached.get(ThreadLocalRandom.current().nextInt(reached.size()));
    PassOn request = new PassOn(seating.self().peerAddress(), address, ask);
    return Optional.of(peers.ask(through, request, OtherVoters.ASK_MS));
  }

  /** The addresses of the voters that answer, if that one does not. */
  List<String> detoursTo(String address) {
    return answered.getOrDefault(address, true)
        ? List.of()
        : addresses().stream().filter(other -> answered.getOrDefault(other, false)).toList();
  }

  /** Only between today's voters, so that a copy of the cluster gains no way in. */
  private CompletableFuture<Standing> passOn(PassOn request) {
    return addresses().containsAll(List.of(request.from(), request.to()))
        ? peers.ask(request.to(), request.ask(), OtherVoters.ASK_MS)
        : CompletableFuture.failedFuture(Refusal.conflict("those are not both voters' addresses"));
  }

  private List<String> addresses() {
    return seating.holders().stream().map(Endpoint::peerAddress).toList();
  }
}
