package dev.magpie.server.engine.metadata.voter;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.engine.metadata.Identity;
import dev.magpie.server.engine.metadata.Metadata;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's {@link Seating} up to date, and runs a {@link Voter} while the node has a seat.
 * Every node has one, since any may be given a seat. docs/design/metadata.md has the argument.
 */
public final class SeatKeeper implements AutoCloseable {
  /** Asks a node to take the seat of another. */
  @Peers.Named("voter.take-seat")
  public record TakeSeat(String of, String heir) implements Peers.Request<Voters> {}

  /** {@code caughtUp}: the node that answers has a seat, and serves. */
  public record Voters(List<String> voters, boolean caughtUp) {}

  private static final Logger LOG = LoggerFactory.getLogger(SeatKeeper.class);
  private static final long TICK_MS = 100;
  private static final int TICKS_BETWEEN_SEARCHES = 10;
  private static final long RESTORE_MS = 500;
  private static final long ASK_MS = 1000;
  private static final long LAST_WORD_MS = 250;
  private static final long CATCH_UP_PAUSE_MS = 50;
  private static final int CATCH_UP_TRIES = 20;

  private final NodeConfig config;
  private final Peers peers;
  private final Seating seating;
  private final SuccessionGossip gossip;
  private final LongSupplier elapsedMs;
  private final Thread thread = Threads.daemon("seats", this::keep);
  // Apart from that thread and from the session's, since even a look at a file may wait for the
  // disk.
  private final ScheduledExecutorService restorer = Threads.scheduler("kept-files");
  private final Map<String, CompletableFuture<?>> reminders = new HashMap<>();
  private final Map<String, CompletableFuture<?>> introductions = new HashMap<>();
  // The addresses of the voters that have answered this node.
  private final Set<String> welcomeAt = ConcurrentHashMap.newKeySet();
  private final AtomicReference<List<Standing>> found = new AtomicReference<>(List.of());
  private volatile List<String> votersWaitFor = List.of();
  private volatile @Nullable String rebuff;
  private volatile @Nullable Voter voter;
  private volatile @Nullable Metadata metadata;
  private volatile @Nullable String clusterId;
  // The last that a serving voter has told this node since it joined.
  private volatile Succession.Known served = Succession.Known.NONE;
  private CompletableFuture<?> askingForHistory = completedFuture(null);
  private CompletableFuture<?> telling = completedFuture(null);
  // Set from giving up a seat until its next holder has served.
  private Seating.@Nullable Place left;
  private CompletableFuture<Boolean> heirHasServed = completedFuture(false);

  /**
   * Returns at once.
   *
   * @param elapsedMs by which the voter measures for how long it is out of touch
   */
  public SeatKeeper(NodeConfig config, Peers peers, Seating seating, LongSupplier elapsedMs)
      throws IOException {
    this.config = config;
    this.peers = peers;
    this.seating = seating;
    this.elapsedMs = elapsedMs;
    clusterId = Identity.of(config.dataDir()).map(Identity::clusterId).orElse(null);
    gossip = new SuccessionGossip(peers, seating, () -> clusterId, this::history, this::members);
    gossip.remember(config.voters());
    matchSeat();
    peers.serve(
        TakeSeat.class,
        request ->
            request.heir().equals(config.id())
                ? takeSeatOf(request.of())
                : CompletableFuture.failedFuture(
                    Refusal.unavailable(
                        config.id() + " is now at the address of " + request.heir())));
    thread.start();
    restorer.scheduleWithFixedDelay(this::restoreFiles, RESTORE_MS, RESTORE_MS, MILLISECONDS);
  }

  public void joined(Metadata member) {
    clusterId = member.clusterId();
    metadata = member;
    Bystanders.answerFor(member, peers);
  }

  /** Whether this node's voter has a history that conflicts with the cluster's. Blocks to ask. */
  public boolean hasAnotherHistory() throws InterruptedException {
    Voter now = voter;
    return now != null && now.isContradicted();
  }

  /**
   * Call after joining, and before any receipt is given. If the node has joined the past and
   * another can tell it so, it is evicted by the time that this returns.
   */
  public void listenForSuccessors() throws InterruptedException {
    Voter now = voter;
    if (now != null) {
      now.listenForSuccessors();
    }
    leaveIfInThePast();
  }

  public Seating seating() {
    return seating;
  }

  /**
   * The voters whose metadata this node may use. In a copy of the cluster, the disks also name real
   * voters. So one that the configuration does not list must first have answered this node. So must
   * the first voter of a cluster that has grown, since it may be back with a disk on which it is
   * alone.
   */
  public List<Endpoint> servers() {
    return seating.holders().stream().filter(voter -> mayUse(voter.peerAddress())).toList();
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

  /** Whether the node has a seat, if this is the latest guidance. */
  public boolean isVoter(String node, Guidance latest) {
    seating.learn(latest.seats(), true);
    return seating.isVoter(node);
  }

  public boolean leads() {
    Voter now = voter;
    return now != null && now.leads();
  }

  /** Why this node's voter does not serve. Empty when it does, or none is expected. */
  public List<String> waitingFor() {
    Voter now = voter;
    if (now == null && metadata == null && seating.wasUnseatedByNote()) {
      return List.of(
          "%s has passed its seat on, as %s says, so it looks for today's voters, or waits for an operator; see \"Former voters\" in docs/reference/recovery.md"
              .formatted(config.id(), Retirement.fileOf(config)));
    }
    List<String> reasons = now == null ? List.of() : now.waitingFor();
    String refused = rebuff;
    return refused == null || metadata != null || (now != null && reasons.isEmpty())
        ? reasons
        : Stream.concat(reasons.stream(), Stream.of(refused)).toList();
  }

  /** For a node without a vote that cannot reach the metadata: what the voters say of that. */
  public List<String> votersWaitFor() {
    return voter == null ? votersWaitFor : List.of();
  }

  @Override
  public void close() {
    restorer.shutdownNow();
    thread.interrupt();
    try {
      thread.join();
      restorer.awaitTermination(RESTORE_MS, MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Voter now = voter;
    if (now != null) {
      now.close();
      saveSeatsOf(now);
    }
  }

  /** A voter that has only just served for the first time has not had its seats saved yet. */
  private void saveSeatsOf(Voter stopped) {
    List<Seat> seats = seating.seats();
    if (stopped.history().hasServed() && stopped.isSeated() && left == null) {
      seating.fixCount(stopped.history().seats());
      try {
        seating.save(seats);
      } catch (IOException e) {
        LOG.debug("Cannot save the seats", e);
      }
    }
  }

  /**
   * Without its seats, an heir would not open its database at the next start. Without the marks of
   * their cluster, such voters would then found another.
   */
  private void restoreFiles() {
    seating.restoreFile();
    Metadata member = metadata;
    if (member != null) {
      member.restoreFiles();
    }
  }

  private void keep() {
    try {
      for (long tick = 1; ; tick++) {
        introduce(tick % TICKS_BETWEEN_SEARCHES == 0);
        Thread.sleep(TICK_MS);
        Metadata member = metadata;
        if (member != null && member.connected()) {
          votersWaitFor = List.of();
          seating.forgetForeignNote(
              member.clusterId(), member.directory().view().guidance().seats());
          exchangeWith(member.directory());
          remindFormerVoters(member.directory().view());
          if (tick % TICKS_BETWEEN_SEARCHES == 0 && mayHaveMissedAMove(member.directory().view())) {
            locate(seating.holders());
          }
        } else if (tick % TICKS_BETWEEN_SEARCHES == 0) {
          search();
        }
        returnIfMissed(requireNonNull(found.getAndSet(List.of())));
        try {
          List<Seat> seats = seating.seats();
          matchSeat();
          if (!waitsForHeir()) {
            seating.save(seats);
          }
        } catch (IOException e) {
          LOG.debug("Cannot act on the change of voters yet", e);
        }
        if (tick % TICKS_BETWEEN_SEARCHES == 0) {
          spreadSuccession();
        }
        leaveIfInThePast();
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void spreadSuccession() {
    gossip.remember(servers());
    Metadata member = metadata;
    gossip.tellFormerVoters(
        member != null && !seating.succession().known().supersedes(seatsUsedBy(member)));
    if (voter != null) {
      gossip.callMembers();
    }
  }

  /** That of the metadata which this node has used. */
  private History history() {
    Voter now = voter;
    return now != null && now.history().hasServed() ? now.history() : served.history();
  }

  /** As far as this node knows them. A voter does so before it has joined. */
  public List<Member> members() {
    Metadata member = metadata;
    Voter now = voter;
    if (member != null) {
      return List.copyOf(member.directory().view().members().values());
    }
    return now == null ? List.of() : now.members();
  }

  /**
   * All that the node has read since it joined is of a branch, and only a new run forgets that. One
   * that was merely cut off while the voters changed stays.
   */
  private void leaveIfInThePast() {
    Metadata member = metadata;
    if (member == null || member.evicted().isDone()) {
      return;
    }
    List<Seat> used = seatsUsedBy(member);
    Succession.Known latest = seating.succession().known();
    if (latest.supersedes(used) && !latest.continues(history())) {
      // Receipts need no voters, so the other nodes of the branch must stop too.
      gossip.tellMembers().completeOnTimeout(null, LAST_WORD_MS, MILLISECONDS).join();
      try {
        seating.succession().save();
      } catch (IOException e) {
        LOG.warn("Cannot note the later voters, so this node may serve again: {}", e.toString());
      }
      member.evict(
          "this node has used metadata from before the voters changed; see "
              + (used.size() == 1 ? WaitReason.ADDING_VOTERS : WaitReason.FORMER_VOTERS));
    }
  }

  private List<Seat> seatsUsedBy(Metadata member) {
    List<Seat> told = member.directory().view().guidance().seats();
    return told.isEmpty() ? seating.seats() : told;
  }

  /** Notes the committed seats at once, and their history when a voter has told it. */
  private void noteSuccession(List<Seat> told) {
    seating.succession().learn(new Succession.Known(told, History.EMPTY));
    List<Endpoint> voters = servers();
    if ((served.history().hasServed() && served.seats().equals(told))
        || !askingForHistory.isDone()
        || voters.isEmpty()) {
      return;
    }
    Endpoint any = voters.get(ThreadLocalRandom.current().nextInt(voters.size()));
    askingForHistory =
        peers
            .ask(any.peerAddress(), Standing.Ask.tellingNothing(null, History.EMPTY), ASK_MS)
            .thenAccept(
                its -> {
                  if (its.waitingFor().isEmpty()
                      && its.history().seats() >= told.size()
                      && its.recordedHandover() == Seating.lastHandover(told)) {
                    served = new Succession.Known(told, its.history());
                    seating.succession().learn(served);
                  }
                });
  }

  private void introduce(boolean again) {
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
  private void search() {
    Voter now = voter;
    if (now != null) {
      locate(now.takeCallers());
      if (metadata == null && !serves()) {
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
  private CompletableFuture<List<Standing>> locate(List<Endpoint> voters) {
    return Futures.valuesOf(
            voters.stream().map(Endpoint::peerAddress).distinct().map(this::ask).toList())
        .thenApply(
            answers -> {
              List<Standing> heard = answers.stream().flatMap(Optional::stream).toList();
              seating.otherAddressesOfTheSilent(heard).forEach(this::ask);
              return heard;
            });
  }

  private boolean mayHaveMissedAMove(ClusterView view) {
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
   * The voters that have logged the handover may be gone for good. If all that are left still count
   * on this node, it does as it would after a restart.
   */
  private void returnIfMissed(List<Standing> voters) {
    Seating.Place place = left;
    if (place == null) {
      return;
    }
    int index = (int) place.number() - 1;
    List<Seat> views =
        voters.stream()
            .filter(its -> its.loaded() && its.history().hasServed() && index < its.seats().size())
            .map(its -> its.seats().get(index))
            .toList();
    if (!views.isEmpty()
        && views.stream()
            .allMatch(
                seat -> seat.node().equals(config.id()) && seat.handover() == place.handover())) {
      LOG.info("This node votes again, since no voter that it reaches knows of its handover");
      seating.takeBack(index, views.get(0));
    }
  }

  private void matchSeat() throws IOException {
    Voter now = voter;
    if (now != null && !now.isSeated()) {
      LOG.info("This node gives up its vote");
      now.close();
      voter = null;
      if (now.history().hasServed()) {
        left = now.place();
        heirHasServed = completedFuture(false);
      } else {
        noteRetirement();
      }
    }
    Seating.Place place = seating.place();
    if (voter == null && place != null) {
      left = null;
      voter = Voter.start(config, peers, seating, place, elapsedMs);
    }
  }

  /**
   * Until its heir has a database, a leaver's may hold writes that only one other voter has. So it
   * notes nothing until then, and after a crash it is a voter again until another tells it better.
   */
  private boolean waitsForHeir() {
    Seating.Place place = left;
    if (place == null) {
      return false;
    }
    List<Endpoint> holders = seating.holders();
    if (heirHasServed.getNow(false) || place.number() > holders.size()) {
      left = null;
      noteRetirement();
      return false;
    }
    if (heirHasServed.isDone()) {
      heirHasServed =
          ask(holders.get((int) place.number() - 1).peerAddress())
              .handle(
                  (answer, no) ->
                      no == null && answer.filter(its -> its.history().hasServed()).isPresent());
    }
    return true;
  }

  private void noteRetirement() {
    List<Seat> seats = seating.seats();
    try {
      if (Seating.lastHandover(seats) > 0 && Seating.indexOf(config.id(), seats) < 0) {
        Retirement.write(config, seats, clusterId);
      }
    } catch (IOException e) {
      LOG.warn(
          "Cannot note that this node's seat has passed on ({}). List today's voters in its"
              + " configuration before you erase or restore it",
          e.toString());
    }
  }

  /**
   * Nodes that do not vote learn of moves and added seats from the guidance, where voters put them.
   */
  private void exchangeWith(Directory directory) {
    List<Seat> told = directory.view().guidance().seats();
    seating.learn(told, true);
    noteSuccession(told);
    if (serves() && telling.isDone()) {
      seating.claimAddress(told);
      int own = Seating.indexOf(config.id(), seating.seats());
      if (own >= 0 && isNewsTo(told, own)) {
        telling = directory.amend(old -> old.withSeats(seatsWith(old)));
      }
    }
  }

  private boolean isNewsTo(List<Seat> told, int own) {
    List<Seat> seats = seating.seats();
    Voter now = voter;
    return (told.size() < seats.size() && now != null && now.history().hasGrownTo(seats.size()))
        || seats.get(own).moves() > (own < told.size() ? told.get(own).moves() : 0);
  }

  /**
   * A member whose configuration makes it a voter takes its first seat again if it returns with an
   * empty or old disk. It would ask only the other founders, so we tell it who votes now. That it
   * seems present proves nothing, since the entry outlasts a crash. A copy of the cluster takes
   * that role from the original's members as it begins.
   */
  private void remindFormerVoters(ClusterView view) {
    if (leads()) {
      reminders.values().removeIf(CompletableFuture::isDone);
      view.members().values().stream()
          .filter(member -> member.has(Role.VOTER) && !seating.isVoter(member.id()))
          .forEach(member -> reminders.computeIfAbsent(member.peerAddress(), this::ask));
    }
  }

  /** Whether this node has a seat, and its voter has caught up. */
  public boolean serves() {
    Voter now = voter;
    return now != null && now.isSeated() && now.waitingFor().isEmpty();
  }

  private List<Seat> seatsWith(Guidance latest) {
    seating.learn(latest.seats(), true);
    return seating.seats();
  }

  /**
   * Empty if the node is silent, has no seat, or is of another history. Believes a proven voter.
   */
  private CompletableFuture<Optional<Standing>> ask(String address) {
    Voter now = voter;
    History ours = now == null ? History.EMPTY : now.history();
    List<Seat> seats = seating.seats();
    long number = Seating.indexOf(config.id(), seats) + 1L;
    // One that serves has a quorum behind it, so it gives no cause to doubt its disk.
    Attendance.Notes attendance =
        now == null || serves() ? Attendance.Notes.NONE : now.attendance();
    long recorded = seating.recordedHandover();
    return peers
        .ask(
            address,
            new Standing.Ask(
                clusterId,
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
                        !OtherVoters.isStranger(clusterId, its.clusterId())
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

  /** May be repeated. A handover is one compare-and-set, and all else follows from that. */
  private CompletableFuture<Voters> takeSeatOf(String leaver) {
    Metadata member = metadata;
    if (member == null) {
      return CompletableFuture.failedFuture(
          Refusal.unavailable(config.id() + " has not joined yet"));
    }
    Directory directory = member.directory();
    // A voter that has moved, but has not joined since, would seem to be down at every try.
    locate(seating.holders());
    return currentSeats(member)
        .thenCompose(
            current ->
                directory.amend(
                    old ->
                        Handover.of(
                            leaver,
                            config,
                            seatsWith(old),
                            current::contains,
                            directory.view(),
                            old)))
        .thenApply(now -> new Voters(seatsWith(now).stream().map(Seat::node).toList(), serves()));
  }

  /** Those whose holders log a write that we make now. A proven voter may lag by any amount. */
  private CompletableFuture<List<Seat>> currentSeats(Metadata member) {
    List<Seat> seats = seating.seats();
    List<CompletableFuture<Long>> positions = seats.stream().map(this::committedBy).toList();
    return Futures.all(positions)
        // A read of the latest value begins with a write. If that fails, nobody seems current.
        .thenCompose(asked -> member.documents().readLatest("handover").handle((ok, no) -> true))
        .thenCompose(
            written -> {
              long before = positions.stream().mapToLong(CompletableFuture::join).max().orElse(0);
              Map<Seat, CompletableFuture<Boolean>> passed = new HashMap<>();
              seats.forEach(seat -> passed.put(seat, passes(seat, before, CATCH_UP_TRIES)));
              return Futures.all(passed.values())
                  .thenApply(
                      all ->
                          seats.stream()
                              .filter(seat -> requireNonNull(passed.get(seat)).join())
                              .toList());
            });
  }

  private CompletableFuture<Boolean> passes(Seat seat, long position, int tries) {
    return committedBy(seat)
        .thenComposeAsync(
            reached ->
                reached > position || reached == 0 || tries == 1
                    ? completedFuture(reached > position)
                    : passes(seat, position, tries - 1),
            CompletableFuture.delayedExecutor(CATCH_UP_PAUSE_MS, MILLISECONDS));
  }

  /** 0 unless the holder answers and is proven. */
  private CompletableFuture<Long> committedBy(Seat seat) {
    return ask(Endpoint.of(seat).peerAddress())
        .thenApply(
            answer ->
                answer.filter(Standing::proven).map(its -> its.history().committed()).orElse(0L));
  }
}
