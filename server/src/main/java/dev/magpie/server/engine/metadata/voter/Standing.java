package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.List;
import java.util.Objects;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/**
 * What a voter tells the others about itself.
 *
 * @param number that of its seat
 * @param seats the voters, as it knows them
 * @param recordedHandover the last that its database holds; of later ones it has only heard
 * @param clusterId that of its data directory, if it has joined one
 * @param run null until it has heard enough others to choose one
 * @param roster the latest runs that it knows
 * @param loaded its database is open; without one it backs nobody
 * @param history that of its database, open or not
 * @param proven it has caught up since it opened its database, or an operator vouches for it
 * @param acceptedEpoch it has promised, on disk, to follow no leader of a lower one
 * @param term the last that it entered; kept in memory, so that a restart withdraws it
 * @param testimony what it has lately seen of the other voters
 * @param attendance the epochs in which it has seen them
 * @param prints those of its writes that the asker needs to compare their logs
 * @param waitingFor why it does not serve, for an operator
 */
record Standing(
    long number,
    List<Seat> seats,
    long recordedHandover,
    @Nullable String clusterId,
    @Nullable VoterRun run,
    List<VoterRun> roster,
    boolean loaded,
    EpochHistory history,
    boolean proven,
    long acceptedEpoch,
    @Nullable Term term,
    Witness.Testimony testimony,
    Attendance.Notes attendance,
    List<Fingerprints.Print> prints,
    List<String> waitingFor) {

  /** How far a voter's history reaches, in the order by which ZooKeeper elects. */
  record Position(long epoch, long zxid) {
    boolean isAfter(Position other) {
      return epoch != other.epoch ? epoch > other.epoch : zxid > other.zxid;
    }

    boolean reaches(long committed) {
      return Math.max(zxid, ZxidUtils.makeZxid(epoch, 0)) >= committed;
    }
  }

  /** A voter's promise to one run of one leader, and where the voter stood when it gave it. */
  record Term(VoterRun leader, long epoch, Position from) {}

  /**
   * Who asks a voter whose address it has only from its disk, or from hearsay.
   *
   * @param listed the addresses of the voters in its configuration
   */
  record Introduction(String node, String address, List<String> listed) {}

  /**
   * Tells a voter what we know and asks for its standing.
   *
   * @param number that of the asker's seat, or 0 if it does not ask as a voter
   * @param company the asker's process, and those with which it is in touch
   * @param lastWrite the position of the asker's
   * @param introduction null if the asker's configuration lists the voter that it asks
   */
  @Peers.Named("voter.standing")
  record Ask(
      @Nullable String clusterId,
      List<Seat> seats,
      long recordedHandover,
      List<VoterRun> roster,
      EpochHistory history,
      long number,
      List<Witness.Sighting> company,
      Attendance.Notes attendance,
      long lastWrite,
      @Nullable Introduction introduction)
      implements Peers.Request<Standing> {
    /** From a node that only wants the answer. */
    static Ask tellingNothing(@Nullable String clusterId, EpochHistory history) {
      return new Ask(
          clusterId,
          List.of(),
          0,
          List.of(),
          history,
          0,
          List.of(),
          Attendance.Notes.NONE,
          0,
          null);
    }

    /** From a node that only wants to know whether it gets an answer. */
    static Ask onlyIntroducing(Introduction asker, long recordedHandover) {
      return new Ask(
          null,
          List.of(),
          recordedHandover,
          List.of(),
          EpochHistory.EMPTY,
          0,
          List.of(),
          Attendance.Notes.NONE,
          0,
          asker);
    }

    @Override
    public boolean crossesClusters() {
      return clusterId != null;
    }
  }

  /**
   * An operator tells a voter to trust its disk. The address may by now be another cluster's, and a
   * node with an empty data folder has no cluster's id to compare, so this says whom it means.
   *
   * @param voters as the operator's node knows them
   */
  @Peers.Named("voter.vouch")
  record Vouch(String voter, List<Endpoint> voters) implements Peers.Request<Vouched> {
    /** Most voters must be the same, and at the same addresses. The rest may have moved. */
    boolean isFor(String id, List<Endpoint> known) {
      long same =
          voters.stream().filter(one -> known.stream().anyMatch(its -> isSame(one, its))).count();
      return voter.equals(id) && 2 * same > voters.size();
    }

    private static boolean isSame(Endpoint one, Endpoint other) {
      return one.id().equals(other.id()) && one.peerAddress().equals(other.peerAddress());
    }
  }

  record Vouched(boolean accepted) {}

  /** The part of this answer that a question would tell too. */
  Ask told() {
    return new Ask(
        clusterId,
        seats,
        recordedHandover,
        roster,
        history,
        number,
        testimony.company(),
        attendance,
        0,
        null);
  }

  /** Whether its database is known to hold that position. */
  boolean holds(long committed) {
    return history.committed() >= committed || (term != null && term.from().reaches(committed));
  }

  /** How far its log is known to reach, committed or not. */
  Position logged() {
    return new Position(
        history.lastEpoch(),
        prints.stream().map(Fingerprints.Print::zxid).reduce(history.leastEnd(), Math::max));
  }

  /** Whether an election may get further by this answer than by the earlier one. */
  boolean isNewsAfter(@Nullable Standing earlier) {
    return earlier == null
        || proven != earlier.proven
        || acceptedEpoch != earlier.acceptedEpoch
        || !Objects.equals(run, earlier.run)
        || !Objects.equals(term, earlier.term);
  }

  /** Its database has caught up with a leader at some time, so it is not empty. */
  boolean hasHistory() {
    return history.lastEpoch() > 0;
  }

  /** Whether it is bound to this leader, and has promised nothing later. */
  boolean isIn(VoterRun leader, long epoch) {
    return term != null
        && term.leader().equals(leader)
        && term.epoch() == epoch
        && acceptedEpoch == epoch;
  }

  /** Whether it is bound to the leader of this term, and holds nothing that the leader lacks. */
  boolean backs(Term leading) {
    return isIn(leading.leader(), leading.epoch()) && !isAheadOf(leading);
  }

  /** Whether it will never back this term, however long we wait. */
  boolean opposes(Term leading) {
    return acceptedEpoch >= leading.epoch() && !backs(leading);
  }

  private boolean isAheadOf(Term leading) {
    return term != null && term.from().isAfter(leading.from());
  }
}
