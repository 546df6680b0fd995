package dev.magpie.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.voter.Seating;
import dev.magpie.server.engine.metadata.voter.VoterRequests;
import dev.magpie.server.failover.placement.Drains;
import dev.magpie.server.node.NodeBackend.Joined;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * An operator's overrule: the cluster stops waiting for a node. It must work before this node has
 * joined, since that may be just what the other holds up.
 */
record GiveUp(
    Peers peers,
    Seating seating,
    CompletableFuture<Joined> joined,
    Supplier<CompletableFuture<ClusterStatus>> status) {
  /** Asks whether a node is healthy. Another node at its address refuses the question. */
  @Peers.Named("node.checkup")
  record Checkup(String node) implements Peers.Request<Finding> {}

  record Finding(boolean sound) {}

  /**
   * Asks a third node whether it hears that one. One that does not know the question counts as
   * silent.
   */
  @Peers.Named("node.second-opinion")
  record SecondOpinion(String node, String address) implements Peers.Request<Opinion> {}

  record Opinion(boolean runs) {}

  private static final long CHECKUP_MS = 1000;
  // The session of a dead node lasts six seconds, and as long again after an election.
  private static final int LOOKS_AT_SESSION = 60;
  private static final long LOOK_PAUSE_MS = 250;
  private static final int SURVEYS = 4;
  private static final long SURVEY_PAUSE_MS = 500;
  private static final long GIVE_UP_TIMEOUT_S = 20;

  static void serveCheckups(Peers peers, String self, BooleanSupplier sound) {
    peers.serve(
        Checkup.class,
        checkup ->
            checkup.node().equals(self)
                ? completedFuture(new Finding(sound.getAsBoolean()))
                : failedFuture(Refusal.unavailable("this is " + self)));
    peers.serve(
        SecondOpinion.class,
        asked ->
            peers
                .ask(asked.address(), new Checkup(asked.node()), CHECKUP_MS)
                .handle((its, failure) -> new Opinion(failure == null || notUnderstood(failure))));
  }

  private static boolean notUnderstood(Throwable failure) {
    return Loop.cause(failure) instanceof NoAnswer none && none.notUnderstood();
  }

  /** Nothing is done until the name has been checked, since neither step can be undone. */
  CompletableFuture<Void> on(String node) {
    return isForgotten(node)
        .thenCompose(
            forgotten ->
                forgotten ? joined.join().storage().logs().declareLost(node) : onKnown(node));
  }

  /** After a restore, segments can name a node that the metadata has never heard of. */
  private CompletableFuture<Boolean> isForgotten(String node) {
    Joined parts = joined.getNow(null);
    return parts == null
            || voterNamed(node).isPresent()
            || parts.metadata().directory().view().members().containsKey(node)
        ? completedFuture(false)
        : parts.storage().logs().missesCopiesOf(node);
  }

  private Optional<Endpoint> voterNamed(String node) {
    return seating.holders().stream().filter(holder -> holder.id().equals(node)).findAny();
  }

  private CompletableFuture<Void> onKnown(String node) {
    // The voters go first, since writing the node off needs a quorum.
    return voterNamed(node)
        .map(this::goOnWithout)
        .orElseGet(() -> refuseIfSound(node, addressOfMember(node)).thenCompose(ok -> whenJoined()))
        .thenCompose(
            parts -> {
              // A voter that never came up is no member.
              boolean member = parts.metadata().directory().view().members().containsKey(node);
              return member ? parts.storage().logs().declareLost(node) : completedFuture(null);
            });
  }

  private CompletableFuture<Joined> goOnWithout(Endpoint voter) {
    return refuseIfSound(voter.id(), voter.peerAddress())
        .thenCompose(unsound -> stopWaitingFor(voter))
        .handle((done, refusal) -> refusal == null ? whenJoined() : goOnIfInACopy(voter, refusal))
        .thenCompose(joining -> joining);
  }

  /**
   * A seat that has moved outranks the configuration, so a restore drill finds the real voter. A
   * real node whose configuration lists none of today's voters is rebuffed in the same way. So only
   * the voters in the configuration are overruled, and nothing is written off unless the voter is
   * missing from the cluster that this node then joins. A copy moves the seat as it begins.
   */
  private CompletableFuture<Joined> goOnIfInACopy(Endpoint voter, Throwable refusal) {
    return VoterRequests.takesUsForACopy(voter, seating, peers)
        .thenCompose(
            copy ->
                copy
                    ? VoterRequests.goOnInACopyWithout(voter.id(), seating, peers)
                    : failedFuture(refusal))
        .thenCompose(reached -> whenJoined())
        .thenCompose(
            parts -> {
              Optional<String> address =
                  parts.metadata().directory().view().guidance().seats().stream()
                      .filter(seat -> seat.node().equals(voter.id()))
                      .map(seat -> Endpoint.of(seat).peerAddress())
                      .filter(now -> !now.equals(voter.peerAddress()))
                      .findAny();
              return address.isEmpty()
                  ? failedFuture(refusal)
                  : refuseIfSound(voter.id(), address.get()).thenApply(unsound -> parts);
            });
  }

  private CompletableFuture<Joined> whenJoined() {
    return joined.copy().orTimeout(GIVE_UP_TIMEOUT_S, TimeUnit.SECONDS);
  }

  private String addressOfMember(String node) {
    Joined parts = joined.getNow(null);
    if (parts == null) {
      throw new Refusal(
          Refusal.NOT_FOUND,
          null,
          "there is no voter " + node + ", and this node knows no other nodes until it has joined");
    }
    return Drains.memberOf(parts.metadata().directory().view(), node).peerAddress();
  }

  /**
   * A node that answers is given up only for what it cannot supply: copies that it no longer
   * serves, or entries that it has lost. Anything else is a slip, or passes as it checks and
   * repairs its disk.
   */
  private CompletableFuture<Void> refuseIfSound(String node, String address) {
    return peers
        .ask(address, new Checkup(node), CHECKUP_MS)
        .handle(
            (its, failure) ->
                failure != null
                    ? refuseUnlessGone(node, address, failure)
                    : servesAllItsCopies(node)
                        .thenCompose(all -> all ? refuseRunning(node, its) : completedFuture(null)))
        .thenCompose(verdict -> verdict);
  }

  /** That this node gets no finding says little. The other may go on giving receipts. */
  private CompletableFuture<Void> refuseUnlessGone(String node, String address, Throwable failure) {
    if (notUnderstood(failure)) {
      throw Refusal.conflict(
          "%s is running, but has another release or is still starting (%s). Restart it with this release if it was missed in an upgrade"
              .formatted(node, Futures.messageOf(failure)));
    }
    Map<String, String> others = new TreeMap<>();
    seating.holders().forEach(voter -> others.put(voter.id(), voter.peerAddress()));
    if (joined.isDone()) {
      view().members().forEach((id, member) -> others.put(id, member.peerAddress()));
    }
    others.remove(node);
    SecondOpinion question = new SecondOpinion(node, address);
    return Futures.all(
            others.entrySet().stream()
                .map(other -> refuseIfHeardBy(other.getKey(), other.getValue(), question))
                .toList())
        .thenCompose(
            unheard ->
                hasQuorum() ? refuseWhilePresent(node, LOOKS_AT_SESSION) : completedFuture(null));
  }

  private CompletableFuture<Void> refuseIfHeardBy(
      String other, String address, SecondOpinion question) {
    return peers
        .ask(address, question, 2 * CHECKUP_MS)
        .exceptionally(silence -> new Opinion(false))
        .thenAccept(
            its -> {
              if (its.runs()) {
                throw Refusal.conflict(
                    "%s is running, since %s hears it. Mend its links, or stop it first if its disk is gone for good"
                        .formatted(question.node(), other));
              }
            });
  }

  /** The voters may hear a node whose port for peers nobody reaches. */
  private CompletableFuture<Void> refuseWhilePresent(String node, int looks) {
    if (!view().present().contains(node)) {
      return completedFuture(null);
    }
    if (looks == 0) {
      throw Refusal.conflict(
          node
              + " still has a session with the voters. Mend its links, or stop it first if its disk"
              + " is gone for good");
    }
    return Futures.after(LOOK_PAUSE_MS).thenCompose(later -> refuseWhilePresent(node, looks - 1));
  }

  private ClusterView view() {
    return joined.join().metadata().directory().view();
  }

  private CompletableFuture<Void> refuseRunning(String node, Finding its) {
    if (its.sound()) {
      throw Refusal.conflict(
          node + " is up and healthy, so there is nothing to give up; to take it out, drain it");
    }
    // Without a quorum it may be the voter that the others wait for, which they judge themselves.
    if (voterNamed(node).isPresent() && !hasQuorum()) {
      return completedFuture(null);
    }
    return isNamedForALoss(node, SURVEYS)
        .thenAccept(
            named -> {
              if (!named) {
                throw Refusal.conflict(
                    node
                        + " is running, and `magpie status` names no entry that it has lost. Let it"
                        + " finish its repair, or stop it first if its disk is gone for good");
              }
            });
  }

  /** A busy node may miss one survey. */
  private CompletableFuture<Boolean> isNamedForALoss(String node, int surveys) {
    return status
        .get()
        .thenCompose(
            now -> {
              boolean named = now.waitingFor().stream().anyMatch(why -> namesForALoss(why, node));
              return named || surveys == 1
                  ? completedFuture(named)
                  : Futures.after(SURVEY_PAUSE_MS)
                      .thenCompose(later -> isNamedForALoss(node, surveys - 1));
            });
  }

  /** What comes before the first colon only says who reports it, or for which logs. */
  static boolean namesForALoss(String reason, String node) {
    List<String> words = List.of(reason.substring(reason.indexOf(':') + 1).split("[\\s,;:()]+"));
    return words.contains(node) && (words.contains("lost") || words.contains("damaged"));
  }

  private boolean hasQuorum() {
    return joined.isDone() && joined.join().metadata().connected();
  }

  /** A node that has dropped the role storage does not know that logs still count on it. */
  private CompletableFuture<Boolean> servesAllItsCopies(String node) {
    Joined parts = joined.getNow(null);
    return parts == null
        ? completedFuture(true)
        : parts.storage().logs().missesCopiesOf(node).thenApply(missed -> !missed);
  }

  /** The voters trust their disks only in place of a voter that is really missing. */
  private CompletableFuture<Void> stopWaitingFor(Endpoint voter) {
    return VoterRequests.hasDatabase(voter, peers)
        .thenCompose(
            present -> {
              if (!present) {
                return VoterRequests.goOnWithout(voter.id(), seating.holders(), peers)
                    .thenAccept(reached -> {});
              }
              if (!hasQuorum()) {
                throw Refusal.conflict(
                    "the voter "
                        + voter.id()
                        + " is up with its database, so the others do not wait for it");
              }
              return completedFuture(null);
            });
  }
}
