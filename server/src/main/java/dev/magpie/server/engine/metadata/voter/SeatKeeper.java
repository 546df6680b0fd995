package dev.magpie.server.engine.metadata.voter;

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
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.engine.metadata.Identity;
import dev.magpie.server.engine.metadata.Metadata;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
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

  private final NodeConfig config;
  private final Peers peers;
  private final Seating seating;
  private final VoterSearch search;
  private final SuccessionWatch succession;
  private final LongSupplier elapsedMs;
  private final Thread thread = Threads.daemon("seats", this::keep);
  // Apart from that thread and from the session's, since even a look at a file may wait for the
  // disk.
  private final ScheduledExecutorService restorer = Threads.scheduler("kept-files");
  private final Map<String, CompletableFuture<?>> reminders = new HashMap<>();
  private volatile @Nullable Voter voter;
  private volatile @Nullable Metadata metadata;
  private volatile @Nullable String clusterId;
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
    search = new VoterSearch(config, peers, seating, () -> voter, this::serves, () -> clusterId);
    succession =
        new SuccessionWatch(
            config, peers, seating, search, () -> voter, () -> clusterId, this::members);
    Heir heir = new Heir(config, seating, search);
    matchSeat();
    peers.serve(
        TakeSeat.class,
        request ->
            request.heir().equals(config.id())
                ? heir.takeSeatOf(request.of(), metadata)
                    .thenApply(
                        seats -> new Voters(seats.stream().map(Seat::node).toList(), serves()))
                : CompletableFuture.failedFuture(
                    Refusal.unavailable(
                        config.id() + " is now at the address of " + request.heir())));
    seating.answerFirstVoter(peers, () -> clusterId, config.machine());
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
    succession.leaveIfInThePast(metadata);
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
    return search.servers();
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
    if (now == null && seating.place() != null) {
      return List.of("voter " + config.id() + " is starting");
    }
    List<String> reasons = now == null ? List.of() : now.waitingFor();
    String refused = search.rebuff();
    return refused == null || metadata != null || (now != null && reasons.isEmpty())
        ? reasons
        : Stream.concat(reasons.stream(), Stream.of(refused)).toList();
  }

  /** For a node without a vote that cannot reach the metadata: what the voters say of that. */
  public List<String> votersWaitFor() {
    return voter == null ? search.votersWaitFor() : List.of();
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
        search.introduce(tick % TICKS_BETWEEN_SEARCHES == 0);
        Thread.sleep(TICK_MS);
        Metadata member = metadata;
        if (member != null && member.connected()) {
          search.connected();
          seating.forgetForeignNote(
              member.clusterId(), member.directory().view().guidance().seats());
          exchangeWith(member.directory());
          remindFormerVoters(member.directory().view());
          if (tick % TICKS_BETWEEN_SEARCHES == 0
              && search.mayHaveMissedAMove(member.directory().view())) {
            search.locate(seating.holders());
          }
        } else if (tick % TICKS_BETWEEN_SEARCHES == 0) {
          search.search(metadata != null);
          reportToFirstVoter();
        }
        returnIfMissed(search.takeFound());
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
          succession.spread(metadata);
        }
        succession.leaveIfInThePast(metadata);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Only at addresses that this node may use, so a copy of the cluster reaches no real voter. */
  private void reportToFirstVoter() {
    if (config.has(Role.STORAGE) && !seating.seats().isEmpty()) {
      String first = seating.seats().get(0).node();
      StorageRollCall.Report report = seating.report(clusterId, config.machine());
      Stream.concat(config.voters().stream(), search.servers().stream())
          .filter(known -> known.id().equals(first))
          .map(Endpoint::peerAddress)
          .distinct()
          .forEach(address -> peers.ask(address, report, VoterSearch.ASK_MS));
    }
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
          search
              .ask(holders.get((int) place.number() - 1).peerAddress())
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
    succession.note(told);
    if (serves() && telling.isDone()) {
      seating.claimAddress(told);
      int own = Seating.indexOf(config.id(), seating.seats());
      if (own >= 0 && isNewsTo(told, own)) {
        telling = directory.amend(old -> old.withSeats(seating.seatsWith(old)));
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
          .forEach(member -> reminders.computeIfAbsent(member.peerAddress(), search::ask));
    }
  }

  /** Whether this node has a seat, and its voter has caught up. */
  public boolean serves() {
    Voter now = voter;
    return now != null && now.isSeated() && now.waitingFor().isEmpty();
  }
}
