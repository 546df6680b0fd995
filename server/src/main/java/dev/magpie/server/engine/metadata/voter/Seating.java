package dev.magpie.server.engine.metadata.voter;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.Identity;
import dev.magpie.server.engine.metadata.KeptFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who the voters are, as far as this node knows: at first by its configuration, and then by what it
 * hears and has kept on disk. Thread-safe.
 *
 * <p>Stale knowledge costs only time. To the {@link Guard}, a seat's new holder is one more run of
 * that voter, with an empty disk.
 */
public final class Seating {
  /**
   * This node's vote: ZooKeeper's number for it, among how many seats, and the handover that began
   * its database.
   */
  record Place(long number, int seats, long handover) {}

  /** Every probe needs an address, and making an endpoint checks its names. */
  private record Holders(List<Seat> seats, List<Endpoint> endpoints) {}

  private static final Logger LOG = LoggerFactory.getLogger(Seating.class);
  private static final Comparator<Seat> AGE =
      Comparator.comparingLong(Seat::handover)
          .thenComparingLong(Seat::moves)
          // Two processes under one id may each have moved. Unmoved, our configuration stands.
          .thenComparing(seat -> seat.moves() == 0 ? "" : Endpoint.of(seat).peerAddress());

  private final Endpoint self;
  private final KeptFile file;
  private final Succession succession;
  // The addresses of the voters in the configuration, also as those voters give them.
  private final Set<String> listed = ConcurrentHashMap.newKeySet();
  // Empty if the disk knew the seats.
  private final List<Seat> configured;
  private final Retirement note;
  private boolean believesNote;
  // The folder has no cluster yet, and may come to have another than the note's.
  private boolean noteInDoubt;
  private volatile boolean noteDropped;
  private volatile boolean unseatedByNote;
  private volatile List<Seat> seats;
  private volatile Holders holders = new Holders(List.of(), List.of());
  private List<Seat> saved;
  // How many seats this node's voter has served among; 0 if it never has. Only SeatGrowth changes
  // that.
  private volatile int fixedCount;
  // How many seats the cluster is known to have grown to. Shorter lists are from before that.
  private volatile int grownCount;
  private volatile Supplier<List<Seat>> recorded = List::of;
  private volatile Supplier<EpochHistory> history = () -> EpochHistory.EMPTY;
  private volatile Supplier<List<Endpoint>> listedNow = List::of;
  // By seat: the last handover that its holder has said to be in its database.
  private final Map<Long, Long> recordedByOthers = new HashMap<>();

  public Seating(NodeConfig config) throws IOException {
    self = config.self();
    Path path = fileOf(config);
    file = new KeptFile(path);
    succession = new Succession(config.dataDir());
    config.voters().forEach(voter -> listed.add(voter.peerAddress()));
    seats = firstSeatsOf(config.voters());
    List<Seat> kept = ListFile.read(path, Seat[].class);
    if (!seats.isEmpty() && !kept.isEmpty()) {
      if (seats.size() != kept.size()) {
        LOG.warn(
            "The configuration lists {} voters, but the cluster had {} when this node last ran",
            seats.size(),
            kept.size());
      }
      seats = agree(seats, kept) ? newest(seats, kept) : kept;
    }
    saved = kept;
    configured = kept.isEmpty() ? seats : List.of();
    boolean seated = isVoter(self.id());
    note = Retirement.read(config);
    String clusterId = Identity.of(config.dataDir()).map(Identity::clusterId).orElse(null);
    noteInDoubt = clusterId == null && note.clusterId() != null;
    if (!note.isOfAnotherClusterThan(clusterId)) {
      learn(note.seats(), true);
      believesNote = true;
    }
    unseatedByNote = seated && !isVoter(self.id());
    claimAddress(seats);
  }

  static Path fileOf(NodeConfig config) {
    return config.dataDir().resolve("voters");
  }

  /** In the order of their seats. */
  public List<Endpoint> holders() {
    List<Seat> now = seats;
    Holders known = holders;
    if (!known.seats().equals(now)) {
      known = new Holders(now, now.stream().map(Endpoint::of).toList());
      holders = known;
    }
    return known.endpoints();
  }

  public boolean isVoter(String node) {
    return indexOf(node, seats) >= 0;
  }

  Endpoint self() {
    return self;
  }

  public List<Seat> seats() {
    return seats;
  }

  Succession succession() {
    return succession;
  }

  boolean isListed(String address) {
    return listed.contains(address);
  }

  /** {@code listedNow} reads the voters from the configuration again. */
  public void rereadWith(Supplier<List<Endpoint>> listedNow) {
    this.listedNow = listedNow;
  }

  /**
   * Whether our file has got new addresses for the voters since we started, and that voter goes by
   * the same. An old file lists former addresses, where a drill may run. May wait for the disk.
   */
  boolean isListedNow(Standing.Introduction other) {
    List<Endpoint> voters = listedNow.get();
    List<String> addresses = voters.stream().map(Endpoint::peerAddress).toList();
    return !listed.containsAll(addresses)
        && other.listed().containsAll(addresses)
        && voters.stream()
            .anyMatch(
                voter ->
                    voter.id().equals(other.node()) && voter.peerAddress().equals(other.address()));
  }

  /** The configuration may have another name for the host of the voter that answered there. */
  void noteName(String address, Standing its) {
    if (isListed(address) && its.run() != null && its.number() <= its.seats().size()) {
      listed.add(Endpoint.of(its.seats().get((int) its.number() - 1)).peerAddress());
    }
  }

  Standing.@Nullable Introduction introductionTo(String address) {
    return isListed(address) || address.equals(self.peerAddress())
        ? null
        : new Standing.Introduction(self.id(), self.peerAddress(), List.copyOf(listed));
  }

  /** Whether that node, or a voter in its configuration, is where we know one of today's voters. */
  boolean sharesAVoterWith(Standing.Introduction other) {
    return holders().stream()
        .map(Endpoint::peerAddress)
        .anyMatch(known -> known.equals(other.address()) || other.listed().contains(known));
  }

  /** Whether only the {@link Retirement} kept this node from taking a seat as it started. */
  boolean wasUnseatedByNote() {
    return unseatedByNote;
  }

  /**
   * A node with an empty folder believes its {@link Retirement} until it finds a cluster. If that
   * is another one, the note's handovers must not outrank the real seats.
   *
   * @param told the seats in that cluster's guidance, or none
   */
  synchronized void forgetForeignNote(@Nullable String clusterId, List<Seat> told) {
    if (clusterId != null) {
      noteInDoubt = false;
    }
    if (believesNote && note.isOfAnotherClusterThan(clusterId)) {
      believesNote = false;
      noteDropped = true;
      unseatedByNote = false;
      yieldTo(told.isEmpty() ? firstSeatsOf(note.configured()) : told);
    }
  }

  private static List<Seat> firstSeatsOf(List<Endpoint> voters) {
    return voters.stream().map(voter -> voter.inSeat(0, 0)).toList();
  }

  @Nullable Place place() {
    List<Seat> now = seats;
    int index = indexOf(self.id(), now);
    return index < 0 ? null : new Place(index + 1L, now.size(), now.get(index).handover());
  }

  /** From now on no list of another length is believed, and one of this length is kept on disk. */
  void fixCount(int served) {
    fixedCount = served;
  }

  /** {@code recorded}: the seats in the database of this node's voter. */
  void checkAgainst(Supplier<List<Seat>> recorded, Supplier<EpochHistory> history) {
    this.recorded = recorded;
    this.history = history;
  }

  long recordedHandover() {
    return lastHandover(recorded.get());
  }

  /**
   * Like {@link #learn}, for what another node says. Its seats may be from a copy of the cluster,
   * and its history speaks only for the handovers in its database. So a new handover needs that
   * database, or ours. A node that has never served moves the seats of a voter that has only if it
   * votes.
   */
  synchronized boolean learnFrom(Standing.Ask teller, boolean votes, boolean inForce) {
    List<Seat> heard = teller.seats();
    // A leaver stays until a voter with a database knows better, since it may be needed.
    boolean mayAct = teller.history().hasServed() || indexOf(self.id(), recorded.get()) >= 0;
    if (mayAct && !hasHandoversOf(heard, seats) && hasHandoversOf(heard, recorded.get())) {
      // Our log may end with a handover that was never committed, but nobody has heard of that.
      learn(recorded.get(), true);
    }
    boolean known = hasHandoversOf(heard, seats);
    boolean credible = known && (fixedCount == 0 || votes);
    if (teller.history().hasServed()) {
      recordedByOthers.put(teller.number(), teller.recordedHandover());
      long databases =
          recordedByOthers.values().stream().filter(last -> last >= lastHandover(heard)).count();
      credible =
          known
              || (teller.recordedHandover() >= lastHandover(heard)
                  && (inForce || databases > 1 || !hasSeenUsLater(teller)));
    }
    // The added voters are needed before any voter is proven again, so they cannot wait for that.
    boolean grown = teller.history().hasGrownTo(heard.size());
    // Nor can an empty voter, whose configuration does not tell which voters were added.
    boolean knowsOrder =
        fixedCount == 0 && teller.history().hasServed() && nodesOf(heard).equals(nodesOf(seats));
    boolean same = credible ? learn(heard, inForce || grown || knowsOrder) : agree(seats, heard);
    if (same && grown) {
      grownCount = heard.size();
    }
    return same;
  }

  boolean learnFrom(Standing voter) {
    return learnFrom(voter.told(), voter.run() != null, voter.proven());
  }

  /**
   * Whether our seat has been in a later epoch than our database, by the teller's disk. Then ours
   * may have gone back, or the teller's may be from a copy, so its word alone is not enough.
   */
  private boolean hasSeenUsLater(Standing.Ask teller) {
    long own = indexOf(self.id(), seats) + 1L;
    long epoch = history.get().lastEpoch();
    Attendance.Entry itself = new Attendance.Entry(teller.number(), teller.history().lastEpoch());
    return own > 0
        && epoch > 0
        && (teller.attendance().admission().epoch() > epoch
            || Stream.concat(Stream.of(itself), teller.attendance().entries().stream())
                .anyMatch(seen -> seen.seat() == own && seen.epoch() > epoch));
  }

  /** Whether we would take that list's word for the seat, if we believed the list. */
  boolean isNewer(long number, List<Seat> heard) {
    List<Seat> now = seats;
    int index = (int) number - 1;
    return index < Math.min(now.size(), heard.size())
        && AGE.compare(heard.get(index), now.get(index)) > 0;
  }

  /** Whether that list has the seat's holder at another address, and is not older than ours. */
  boolean isClaimedElsewhere(long number, List<Seat> heard) {
    List<Seat> now = seats;
    if (number < 1 || number > Math.min(now.size(), heard.size())) {
      return false;
    }
    Seat ours = now.get((int) number - 1);
    Seat theirs = heard.get((int) number - 1);
    return !theirs.equals(ours)
        && theirs.node().equals(ours.node())
        && theirs.handover() == ours.handover()
        && theirs.moves() >= ours.moves()
        && !Endpoint.of(theirs).peerAddress().equals(Endpoint.of(ours).peerAddress());
  }

  /** Where the proven ones among these voters have the rest, if that is not where we have them. */
  List<String> otherAddressesOfTheSilent(List<Standing> heard) {
    List<String> addresses = new ArrayList<>();
    for (Standing its : heard) {
      LongStream.rangeClosed(1, its.seats().size())
          .filter(seat -> heard.stream().noneMatch(answer -> answer.number() == seat))
          .filter(seat -> its.proven() && isClaimedElsewhere(seat, its.seats()))
          .forEach(
              seat -> addresses.add(Endpoint.of(its.seats().get((int) seat - 1)).peerAddress()));
    }
    return addresses.stream().distinct().toList();
  }

  /** Takes a leader's seats if it has refused a handover of ours, and says whether it has. */
  synchronized boolean yieldTo(List<Seat> leaders) {
    if (hasHandoversOf(seats, leaders)) {
      return false;
    }
    LOG.warn(
        "This node's list of voters is not of the cluster's history, so it takes the leader's");
    seats = List.copyOf(leaders);
    claimAddress(seats);
    return true;
  }

  /**
   * Takes in what is newer, and says whether the two now mean the same seats.
   *
   * @param inForce they are those of a voter that has been part of a quorum
   */
  synchronized boolean learn(List<Seat> heard, boolean inForce) {
    if (heard.isEmpty() || seats.isEmpty()) {
      return true;
    }
    if ((fixedCount > 0 && heard.size() != fixedCount)
        || succession.known().outgrows(heard.size())
        || (grownCount == seats.size() && isStartOf(heard, seats))) {
      return false;
    }
    List<Seat> before = seats;
    if (agree(seats, heard)) {
      seats = newest(seats, heard);
    } else if (inForce && isStartOf(seats, heard)) {
      seats =
          Stream.concat(newest(seats, heard).stream(), heard.stream().skip(seats.size())).toList();
    } else if (lastHandover(seats) == 0 && (inForce || lastHandover(heard) > 0)) {
      // A configuration that lists today's voters does not tell which seat is whose.
      seats = List.copyOf(heard);
    }
    if (!seats.equals(before)) {
      LOG.info(
          "The voters are now {}",
          holders().stream().map(v -> v.id() + " at " + v.peerAddress()).toList());
    }
    return agree(seats, heard);
  }

  /** The seats, once those of this guidance are taken in. */
  List<Seat> seatsWith(Guidance latest) {
    learn(latest.seats(), true);
    return seats;
  }

  synchronized void takeBack(int index, Seat own) {
    seats = with(seats, index, own);
    claimAddress(seats);
  }

  /** If these seats have this node at another address, moves its seat here. */
  synchronized void claimAddress(List<Seat> known) {
    int index = indexOf(self.id(), seats);
    if (index >= 0 && index == indexOf(self.id(), known)) {
      Seat ours = seats.get(index);
      Seat theirs = known.get(index);
      boolean misknown =
          AGE.compare(theirs, ours) >= 0
              && !Endpoint.of(theirs).peerAddress().equals(self.peerAddress());
      if (misknown || !Endpoint.of(ours).equals(self)) {
        seats = with(seats, index, self.inSeat(ours.handover(), ours.moves() + 1));
      }
    }
  }

  /**
   * For one thread only. A configuration that nothing has confirmed may yet be corrected, so it is
   * saved only in the place of other seats, or of a note's.
   */
  void save(List<Seat> now) throws IOException {
    succession.save();
    boolean confirmed = now.size() == fixedCount || now.size() == grownCount;
    boolean unconfirmed = now.equals(configured) && !confirmed && !noteDropped;
    if (!now.equals(saved) && !(unconfirmed && saved.isEmpty()) && !mayBeForeign(now)) {
      file.write(ListFile.bytesOf(now));
      saved = now;
    }
  }

  /** A single voter serves only with this answer, so give it before you wait for that voter. */
  public void answerFirstVoter(Peers peers, Supplier<@Nullable String> clusterId, String machine) {
    peers.serve(
        StorageRollCall.Question.class, asked -> completedFuture(report(clusterId.get(), machine)));
  }

  /** For the thread that saves. */
  StorageRollCall.Report report(@Nullable String clusterId, String machine) {
    int known = Math.max(seats.size(), succession.known().seats().size());
    return new StorageRollCall.Report(
        clusterId, self.id(), machine, self.peerAddress(), known, saved.size());
  }

  /** A note is dropped if it turns out to be another cluster's, but saved seats never would be. */
  private synchronized boolean mayBeForeign(List<Seat> read) {
    return noteInDoubt || lastHandover(read) > lastHandover(seats);
  }

  /** Saves again what was saved last, if that was deleted. May wait for the disk. */
  void restoreFile() {
    file.restore();
    succession.restoreFile();
  }

  static long lastHandover(List<Seat> seats) {
    return seats.stream().mapToLong(Seat::handover).max().orElse(0);
  }

  static int indexOf(String node, List<Seat> seats) {
    return Iterables.indexOf(seats, seat -> seat.node().equals(node));
  }

  static List<Seat> with(List<Seat> seats, int index, Seat seat) {
    List<Seat> changed = new ArrayList<>(seats);
    changed.set(index, seat);
    return List.copyOf(changed);
  }

  /** Whether each handover in {@code claimed} is in {@code known} too, or has been superseded. */
  private static boolean hasHandoversOf(List<Seat> claimed, List<Seat> known) {
    return lastHandover(claimed) == 0
        || (agree(claimed, known)
            && IntStream.range(0, known.size())
                .allMatch(i -> claimed.get(i).handover() <= known.get(i).handover()));
  }

  private static List<String> nodesOf(List<Seat> seats) {
    return seats.stream().map(Seat::node).sorted().toList();
  }

  private static boolean isStartOf(List<Seat> shorter, List<Seat> longer) {
    return shorter.size() < longer.size() && agree(shorter, longer.subList(0, shorter.size()));
  }

  private static boolean agree(List<Seat> one, List<Seat> other) {
    return one.size() == other.size()
        && IntStream.range(0, one.size())
            .allMatch(
                i ->
                    one.get(i).handover() != other.get(i).handover()
                        || one.get(i).node().equals(other.get(i).node()));
  }

  private static List<Seat> newest(List<Seat> ours, List<Seat> heard) {
    return IntStream.range(0, ours.size())
        .mapToObj(i -> AGE.compare(heard.get(i), ours.get(i)) > 0 ? heard.get(i) : ours.get(i))
        .toList();
  }
}
