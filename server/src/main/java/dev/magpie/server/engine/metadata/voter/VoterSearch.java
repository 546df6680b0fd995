package dev.magpie.server.engine.metadata.voter;

import static java.util.Objects.requireNonNull;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the voters for this node, and introduces it to them. */
final class VoterSearch {
  static final long ASK_MS = 1000;

  private final NodeConfig config;
  private final Peers peers;
  private final Seating seating;
  private final Supplier<@Nullable Voter> voter;
  private final BooleanSupplier serves;
  private final Supplier<@Nullable String> clusterId;
  private final Map<String, CompletableFuture<?>> introductions = new HashMap<>();
  // The addresses of the voters that have answered this node.
  private final Set<String> welcomeAt = ConcurrentHashMap.newKeySet();
  private final AtomicReference<List<Standing>> found = new AtomicReference<>(List.of());
  private volatile List<String> votersWaitFor = List.of();
  private volatile @Nullable String rebuff;

  /** {@code serves}: whether this node's own {@code voter} has caught up. */
  VoterSearch(
      NodeConfig config,
      Peers peers,
      Seating seating,
      Supplier<@Nullable Voter> voter,
      BooleanSupplier serves,
      Supplier<@Nullable String> clusterId) {
    this.config = config;
    this.peers = peers;
    this.seating = seating;
    this.voter = voter;
    this.serves = serves;
    this.clusterId = clusterId;
  }

  /** Why a voter has last turned this node away. */
  @Nullable String rebuff() {
    return rebuff;
  }

  List<String> votersWaitFor() {
    return votersWaitFor;
  }

  void connected() {
    votersWaitFor = List.of();
  }

  /** The answers to the last search, once. */
  List<Standing> takeFound() {
    return requireNonNull(found.getAndSet(List.of()));
  }

  List<Endpoint> servers() {
    return seating.holders().stream().filter(holder -> mayUse(holder.peerAddress())).toList();
  }

  private boolean mayUse(String address) {
    return welcomeAt.contains(address)
        || (seating.introductionTo(address) == null && !mayServeAlone(address));
  }

  /** This node's own voter goes by the same count. */
  private boolean mayServeAlone(String address) {
    return seating.succession().known().seats().size() > 1
        && !address.equals(config.self().peerAddress())
        && address.equals(seating.holders().get(0).peerAddress());
  }

  void introduce(boolean again) {
    if (again) {
      introductions.values().removeIf(CompletableFuture::isDone);
    }
    seating.holders().stream()
        .map(Endpoint::peerAddress)
        .filter(address -> !mayUse(address))
        .forEach(address -> introductions.computeIfAbsent(address, this::ask));
  }

  /**
   * The configuration is how an operator points a node that was long away to the cluster. Such a
   * node has no history by which to know a wrong disk, so it compares the answers with each other.
   */
  void search(boolean joined) {
    Voter now = voter.get();
    if (now != null) {
      locate(now.takeCallers());
      if (!joined && !serves.getAsBoolean()) {
        now.members().forEach(this::askAtFormerAddress);
      }
    }
    locate(Stream.concat(seating.holders().stream(), config.voters().stream()).toList())
        .thenAccept(
            voters -> {
              learnUndisputed(voters);
              noteReasons(voters);
            });
  }

  /**
   * The configuration may be ahead of a voter, which then tells where it still is. It hears nothing
   * of ours unless it accepts this node, which might be of a copy of the cluster.
   */
  private void askAtFormerAddress(Member member) {
    String address = member.peerAddress();
    Standing.Introduction own = seating.introductionTo(address);
    if (own != null && seating.isVoter(member.id())) {
      peers.ask(address, Standing.Ask.onlyIntroducing(own, 0), ASK_MS).thenRun(() -> ask(address));
    }
  }

  private void noteReasons(List<Standing> voters) {
    List<String> reasons = new ArrayList<>();
    List<Endpoint> holders = seating.holders();
    for (int seat = 1; seat <= holders.size(); seat++) {
      long number = seat;
      reasons.addAll(
          voters.stream()
              .filter(its -> its.number() == number)
              .findAny()
              .map(Standing::waitingFor)
              .orElse(List.of("voter " + holders.get(seat - 1).id() + " does not answer")));
    }
    votersWaitFor = List.copyOf(reasons);
  }

  /**
   * Asks these voters, and gives their answers. One that is silent is also tried where the others
   * have it. If it is there, it finds that we had it elsewhere, and records its move.
   */
  CompletableFuture<List<Standing>> locate(List<Endpoint> voters) {
    return Futures.valuesOf(
            voters.stream().map(Endpoint::peerAddress).distinct().map(this::ask).toList())
        .thenApply(
            answers -> {
              List<Standing> heard = answers.stream().flatMap(Optional::stream).toList();
              seating.otherAddressesOfTheSilent(heard).forEach(this::ask);
              return heard;
            });
  }

  boolean mayHaveMissedAMove(ClusterView view) {
    return seating.holders().stream()
        .anyMatch(
            holder -> {
              Member member = view.members().get(holder.id());
              return member != null
                  && !member.peerAddress().equals(holder.peerAddress())
                  && !seating.isListed(member.peerAddress());
            });
  }

  private void learnUndisputed(List<Standing> voters) {
    for (Standing its : voters) {
      if (voters.stream().noneMatch(other -> other.history().conflictsWith(its.history()))) {
        if (its.history().hasServed()) {
          seating.forgetForeignNote(its.clusterId(), List.of());
        }
        seating.learnFrom(its);
      }
    }
    found.set(voters);
  }

  /**
   * Empty if the node is silent, has no seat, or is of another history. Believes a proven voter.
   */
  CompletableFuture<Optional<Standing>> ask(String address) {
    Voter now = voter.get();
    EpochHistory ours = now == null ? EpochHistory.EMPTY : now.history();
    List<Seat> seats = seating.seats();
    long number = Seating.indexOf(config.id(), seats) + 1L;
    // One that serves has a quorum behind it, so it gives no cause to doubt its disk.
    Attendance.Notes attendance =
        now == null || serves.getAsBoolean() ? Attendance.Notes.NONE : now.attendance();
    long recorded = seating.recordedHandover();
    return peers
        .ask(
            address,
            new Standing.Ask(
                clusterId.get(),
                seats,
                recorded,
                List.of(),
                ours,
                number,
                List.of(),
                attendance,
                0,
                seating.introductionTo(address)),
            ASK_MS)
        .whenComplete((its, failure) -> noteReception(address, its, failure))
        .thenApply(Optional::of)
        .exceptionally(silence -> Optional.empty())
        .thenApply(
            answer ->
                answer.filter(
                    its ->
                        !OtherVoters.isStranger(clusterId.get(), its.clusterId())
                            && !isSquatter(address, its)
                            && (now == null || !now.disowns(address, its))
                            && (!its.proven() || seating.learnFrom(its))))
        .whenComplete((answer, never) -> answer.ifPresent(its -> seating.noteName(address, its)));
  }

  /** The configuration may list a retired founder, on whose machine a drill's voter now runs. */
  private boolean isSquatter(String address, Standing its) {
    return seating.holders().stream().noneMatch(known -> known.peerAddress().equals(address))
        && config.voters().stream()
            .filter(listed -> listed.peerAddress().equals(address))
            .anyMatch(
                listed ->
                    its.seats().stream()
                        .map(Endpoint::of)
                        .anyMatch(
                            told ->
                                told.peerAddress().equals(address)
                                    && !told.id().equals(listed.id())));
  }

  private void noteReception(String address, @Nullable Standing its, @Nullable Throwable failure) {
    if (its != null && seating.succession().known().outgrows(its.seats().size())) {
      welcomeAt.remove(address);
    } else if (its != null) {
      welcomeAt.add(address);
    } else if (failure != null
        && Loop.cause(failure) instanceof Refusal refusal
        && refusal.status() == Refusal.FORBIDDEN) {
      rebuff =
          "the voter %s; unless this is a copy of its cluster, list today's voters there"
              .formatted(refusal.getMessage());
    }
  }
}
