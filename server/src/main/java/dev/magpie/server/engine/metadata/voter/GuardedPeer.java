package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.contracts.runtime.ResumeGuard;
import dev.magpie.server.engine.metadata.DurableFiles;
import dev.magpie.server.engine.metadata.WriteAccess;
import dev.magpie.server.engine.metadata.voter.Standing.Position;
import dev.magpie.server.engine.metadata.voter.Standing.Term;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.CheckedFollower;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.PortlessLeader;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.StateSummary;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ZooKeeper's server, with the {@link Guard} in its way and quicker to give up on a silent leader.
 * It only ever waits or goes back to electing, which ZooKeeper must survive anyway.
 */
final class GuardedPeer extends QuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedPeer.class);

  // The leader pings twice a tick. Neither a ping nor its answer waits for a disk.
  private static final int TICK_MS = 200;
  private static final int LEADER_SILENCE_MS = 500;
  private static final int FOLLOWERS_SILENCE_MS = 1500;
  private static final int STALLS_IN_A_SILENCE = 4;
  private static final long PROOF_MS = FOLLOWERS_SILENCE_MS + 500;
  static final int SLOW_DISK_MS = 10_000;
  private static final int DIAL_LEADER_MS = 1000;
  private static final int SETTLE_MS = 5000;

  private final OtherVoters otherVoters;
  private final LeaderFitness fitness;
  private final CallBacks callBacks;
  private final LongPredicate mayCommit;
  private final Guard guard;
  private final ProofRenewal renewal;
  private final Handicaps handicaps;
  private volatile @Nullable VoterRun run;
  private volatile @Nullable Term term;
  private volatile @Nullable Elections elections;
  private volatile long promisedEpoch;
  // What our leader said when we began to follow it.
  private @Nullable Standing followed;
  private Map<Long, Endpoint> addressed;

  /** {@code mayCommit} is told when a request came, and may block. */
  GuardedPeer(
      NodeConfig config,
      OtherVoters otherVoters,
      LeaderFitness fitness,
      CallBacks callBacks,
      LongPredicate mayCommit)
      throws IOException {
    this.mayCommit = mayCommit;
    this.otherVoters = otherVoters;
    this.fitness = fitness;
    this.callBacks = callBacks;
    this.addressed = otherVoters.bySeat();
    this.guard = new Guard(otherVoters, SETTLE_MS);
    renewal = new ProofRenewal(guard, PROOF_MS);
    handicaps = new Handicaps(otherVoters, fitness);
    boolean everywhere = bound(config, 0).getAddress().isAnyLocalAddress();
    Map<Long, QuorumServer> servers = new HashMap<>();
    otherVoters
        .bySeat()
        .forEach(
            (number, voter) -> servers.put(number, serverAt(number, voter.host(), voter.ports())));
    servers.put(
        otherVoters.number(),
        serverAt(
            otherVoters.number(),
            everywhere ? config.self().host() : config.listen(),
            config.ports()));
    setMyid(otherVoters.number());
    setQuorumVerifier(new QuorumMaj(servers), false);
    setQuorumListenOnAllIPs(everywhere);
    setElectionType(3);
    setTickTime(TICK_MS);
    setInitLimit(SETTLE_MS / TICK_MS);
    setSyncLimit(FOLLOWERS_SILENCE_MS / TICK_MS);
    setConnectToLearnerMasterLimit(DIAL_LEADER_MS / TICK_MS);
    setMinSessionTimeout(4000);
    setMaxSessionTimeout(60_000);
    setDaemon(true);
  }

  /** Reads the database and the epochs, or throws if they are damaged. */
  void load(Database database) throws IOException {
    setTxnFactory(database.files());
    setZKDatabase(database);
    initConfigInZKDatabase();
    try {
      // The one public way to make the server load and check them without starting.
      getLastLoggedZxid();
    } catch (RuntimeException refused) {
      if (!database.isInitialized() || !hasDataOfALaterEpoch()) {
        throw refused;
      }
    }
    if (hasDataOfALaterEpoch()) {
      database.enterEpochOfData();
    }
    promisedEpoch = getAcceptedEpoch();
    // The chain is written first, and has a checksum, which ZooKeeper's files of epochs lack.
    long epoch = database.history().lastEpoch();
    if (epoch > getCurrentEpoch() && epoch <= promisedEpoch) {
      writeEpoch(() -> super.setCurrentEpoch(epoch));
    }
    if (hasDataOfALaterEpoch()) {
      throw new IOException("its data is of a later epoch than it has entered");
    }
  }

  private boolean hasDataOfALaterEpoch() throws IOException {
    return database().epochOfData() > getCurrentEpoch();
  }

  /** Whether the epoch with which this voter would stand for election is that of its data. */
  boolean epochFitsHistory() throws IOException {
    return getCurrentEpoch() == database().history().lastEpoch();
  }

  Database database() {
    return (Database) getZkDb();
  }

  /** Call once enough others have been heard, and tell them before {@link #open}. */
  void beginRun() throws IOException {
    if (run == null) {
      run = otherVoters.roster().begin(getMyId());
    }
  }

  /** Call once the server has stopped. Null unless it had caught up, and its files then failed. */
  @Nullable KeptProof keepProof() {
    VoterRun own = run;
    Guard.Moment provenAt = guard.provenAt();
    return own == null || provenAt == null || !database().files().hasFailed()
        ? null
        : new KeptProof(own, provenAt, database().history(), database().synced(), promisedEpoch);
  }

  /** Call after {@link #load}. Goes on with the earlier run, if the files still hold all of it. */
  void resume(KeptProof earlier) {
    if (earlier.holdsFor(database().history(), database().synced(), promisedEpoch)
        && !otherVoters.roster().isReplaced(earlier.run())) {
      run = earlier.run();
      guard.proveAsOf(earlier.provenAt());
    }
  }

  /** The last leader whose port for followers did not answer, since this voter last served. */
  @Nullable Endpoint unreachedLeader() {
    return handicaps.unreachedLeader();
  }

  /** Whether it has heard of a committed write that neither it nor any of these voters has. */
  boolean missesAWrite(Collection<Standing> others) {
    long committed = otherVoters.witness().committed();
    return !synced().reaches(committed)
        && others.stream().noneMatch(other -> other.holds(committed));
  }

  /** The ids of those in touch whose logs reach further. */
  List<String> votersAhead() {
    return otherVoters.inTouch().entrySet().stream()
        .filter(its -> its.getValue().logged().isAfter(synced()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private Position synced() {
    return new Position(database().history().lastEpoch(), database().synced());
  }

  /**
   * Points ZooKeeper at seats that have moved. Its own reconfiguration would change what a quorum
   * is, and a restart would leave this voter unproven just when another is.
   */
  void followSeats() {
    Map<Long, Endpoint> now = otherVoters.bySeat();
    now.forEach(
        (number, voter) -> {
          if (!voter.equals(addressed.get(number))) {
            QuorumServer moved = serverAt(number, voter.host(), voter.ports());
            QuorumServer known = Objects.requireNonNull(getView().get(number));
            known.hostname = moved.hostname;
            known.addr = moved.addr;
            known.electionAddr = moved.electionAddr;
          }
        });
    addressed = now;
  }

  boolean isReplaced() {
    VoterRun own = run;
    return own != null && otherVoters.roster().isReplaced(own);
  }

  /** If this voter leads, it sends that one nothing more until it has connected again. */
  void hangUpOn(long voter) {
    Leader leading = leader;
    if (leading != null) {
      for (LearnerHandler follower : leading.getLearners()) {
        if (Long.valueOf(voter).equals(follower.getLearnerHandlerInfo().get("sid"))) {
          follower.shutdown();
        }
      }
    }
  }

  void open(NodeConfig config) throws IOException {
    if (config.security() != null) {
      VoterTls.turnOn(this);
    }
    ServerCnxnFactory clients = VoterPorts.forSessions();
    setCnxnFactory(clients);
    // No limit for one address: a machine may hold any number of nodes.
    clients.configure(bound(config, config.ports().metadata()), 0, 1024, false);
    start();
  }

  Guard guard() {
    return guard;
  }

  boolean serving() {
    return getZabState() == ZabState.BROADCAST && getPeerState() != ServerState.LOOKING;
  }

  /** Call now and then, on one thread. */
  void renewProof() {
    renewal.watch(serving() ? term : null, System.nanoTime());
  }

  /** Call now and then. */
  void adjustPatience() {
    Follower following = follower;
    try {
      if (following != null && serving() && following.getSocket() != null) {
        following.getSocket().setSoTimeout(leaderSilenceMs(fitness.usualStallMs()));
      }
    } catch (SocketException closed) {
      LOG.debug("The connection to the leader has just closed", closed);
    }
  }

  /** Call now and then, on one thread. */
  void redialIfStuck() {
    Elections now = elections;
    if (now != null) {
      now.redialIfStuck(getPeerState() == ServerState.LOOKING, System.nanoTime() / 1_000_000);
    }
  }

  /** On busy processors a live leader falls silent too, and an election would add to the load. */
  static int leaderSilenceMs(long usualStallMs) {
    return (int)
        Math.min(
            FOLLOWERS_SILENCE_MS, Math.max(LEADER_SILENCE_MS, STALLS_IN_A_SILENCE * usualStallMs));
  }

  /** Ends this voter's term, if it leads. */
  void resign() {
    ZooKeeperServer server = getActiveServer();
    if (server instanceof LeaderZooKeeperServer && server.isRunning() && serving()) {
      LOG.info("This voter stops leading the metadata, because its links or its disk are poor");
      // A shutdown would wait for the disk, and go on pinging the followers meanwhile.
      server.getZooKeeperServerListener().notifyStopping("resigning", 0);
    }
  }

  Standing standing(List<Fingerprints.Print> prints, List<String> waitingFor) {
    return new Standing(
        getMyId(),
        otherVoters.seating().seats(),
        otherVoters.seating().recordedHandover(),
        otherVoters.clusterId(),
        run,
        otherVoters.roster().runs(),
        true,
        database().history(),
        guard.proven(),
        promisedEpoch,
        term,
        otherVoters.witness().testify(),
        otherVoters.attendance().notes(),
        prints,
        waitingFor);
  }

  /** ZooKeeper calls this when, and only when, it promises an epoch that it never has before. */
  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    long leaderId = getCurrentVote().getId();
    VoterRun promisedTo = leaderId == getMyId() ? run : otherVoters.roster().latest(leaderId);
    Term promise = promisedTo == null ? null : new Term(promisedTo, epoch, position());
    if (promisedTo != null) {
      Attendance.Promise note = new Attendance.Promise(epoch, promisedTo.lot());
      long served = database().history().lastServedEpoch();
      database().files().write(() -> otherVoters.attendance().promise(note, served));
    }
    writeEpoch(() -> super.setAcceptedEpoch(epoch));
    // In this order, or we would seem for a moment to have promised the epoch to someone else.
    term = promise;
    promisedEpoch = epoch;
  }

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    // ZooKeeper also calls this as it loads, to finish a write that a crash interrupted.
    if (run != null) {
      Standing leading =
          getPeerState() == ServerState.LEADING
              ? standing(List.of(), List.of())
              : Objects.requireNonNull(followed);
      database().enter(getView().size(), chainOf(leading));
      database().hasCaughtUp();
    }
    writeEpoch(() -> super.setCurrentEpoch(epoch));
  }

  private static List<EpochHistory.Epoch> chainOf(Standing leading) {
    return leading.history().chainThrough(Objects.requireNonNull(leading.term()));
  }

  @Override
  public void setZabState(ZabState state) {
    try {
      if (state == ZabState.DISCOVERY) {
        database().stopServing();
      } else if (state == ZabState.SYNCHRONIZATION && getPeerState() == ServerState.FOLLOWING) {
        handicaps.leaderAnswered();
        follow(
            guard.awaitCompany(
                Objects.requireNonNull(run), getCurrentVote().getId(), promisedEpoch));
      } else if (state == ZabState.BROADCAST) {
        caughtUp();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException stop) {
      throw new IllegalStateException("shutting down", stop);
    }
    super.setZabState(state);
  }

  private void follow(Standing leading) throws IOException {
    // Once we have served, the others take our word for a handover.
    if (!database().history().hasServed() && otherVoters.seating().yieldTo(leading.seats())) {
      throw new IOException("the leader's database lacks a handover that this voter believed in");
    }
    followed = leading;
    database().catchUpWith(getView().size(), chainOf(leading));
  }

  private void caughtUp() throws IOException {
    database().serveIn(promisedEpoch);
    guard.prove();
    handicaps.served();
    if (getPeerState() == ServerState.FOLLOWING) {
      VoterRun leaderRun = Objects.requireNonNull(Objects.requireNonNull(followed).run());
      Term promised = term;
      if (promised == null
          || !promised.leader().equals(leaderRun)
          || promised.epoch() != promisedEpoch) {
        term = new Term(leaderRun, promisedEpoch, position());
      }
      follower.getSocket().setSoTimeout(leaderSilenceMs(fitness.usualStallMs()));
    } else {
      LOG.info("This voter leads the metadata, in epoch {}", promisedEpoch);
    }
  }

  @Override
  protected Election makeLEStrategy() {
    handicaps.beforeElection();
    return super.makeLEStrategy();
  }

  /** Only a vote has a handicap. It is still the true position that the {@link Guard} goes by. */
  @Override
  public long getLastLoggedZxid() {
    long zxid = super.getLastLoggedZxid();
    boolean voting = Thread.currentThread().equals(this) && getPeerState() == ServerState.LOOKING;
    return voting ? handicaps.positionInVote(zxid) : zxid;
  }

  private boolean ignores(long voter) {
    return getPeerState() == ServerState.LOOKING && handicaps.ignores(voter);
  }

  @Override
  public QuorumCnxManager createCnxnManager() {
    Elections created =
        isSslQuorum()
            ? VoterTls.elections(this, this::ignores)
            : new Elections(this, this::ignores);
    elections = created;
    return created;
  }

  @Override
  protected Follower makeFollower(FileTxnSnapLog files) throws IOException {
    long leaderId = getCurrentVote().getId();
    handicaps.dials(leaderId);
    // Another program may have that port, and take connections.
    boolean wasSilent = handicaps.hasNotAnswered(leaderId);
    return new CheckedFollower(
        this,
        files,
        getZkDb(),
        () -> wasSilent ? callBacks.request(leaderId) : null,
        () -> reachOtherwise(leaderId));
  }

  private @Nullable Socket reachOtherwise(long leaderId) throws IOException {
    Socket call = callBacks.request(leaderId);
    if (call == null) {
      promiseFromAfar(leaderId);
    }
    return call;
  }

  /**
   * Promises a leader its epoch although the link to it is cut, since it may need every voter's
   * promise. That is all that ZooKeeper would do if the link failed just after the leader's first
   * message.
   */
  private void promiseFromAfar(long leaderId) throws IOException {
    if (!otherVoters.needsDetour(leaderId)) {
      return;
    }
    Function<Map<String, Standing>, Optional<Term>> proposal =
        heard ->
            heard.values().stream()
                .filter(its -> its.number() == leaderId)
                .map(Standing::term)
                .filter(Objects::nonNull)
                .filter(its -> its.leader().equals(otherVoters.roster().latest(leaderId)))
                .filter(its -> its.epoch() > promisedEpoch)
                .findAny();
    try {
      Optional<Term> proposed =
          proposal.apply(otherVoters.hear(DIAL_LEADER_MS, now -> proposal.apply(now).isPresent()));
      if (proposed.isPresent()) {
        setAcceptedEpoch(proposed.get().epoch());
      }
    } catch (InterruptedException stop) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  protected Leader makeLeader(FileTxnSnapLog files) throws IOException {
    handicaps.awaitsFollowers();
    return new GuardedLeader(
        new LeaderZooKeeperServer(files, this, getZkDb()) {
          @Override
          public synchronized void startup() {
            database().lead(promisedEpoch);
            super.startup();
          }

          @Override
          public void checkACL(
              ServerCnxn from,
              List<ACL> acl,
              int permission,
              List<Id> caller,
              String path,
              List<ACL> toSet)
              throws NoAuthException {
            WriteAccess.check(permission, caller, path);
            super.checkACL(from, acl, permission, caller, path, toSet);
          }
        });
  }

  /** ZooKeeper renames an epoch's file into place, and does not wait for the folder. */
  private void writeEpoch(FailStopFiles.Write write) throws IOException {
    FailStopFiles files = (FailStopFiles) getTxnFactory();
    files.write(write);
    files.write(() -> DurableFiles.sync(files.folder()));
  }

  private Position position() throws IOException {
    return new Position(getCurrentEpoch(), getLastLoggedZxid());
  }

  private static QuorumServer serverAt(long number, String host, Ports ports) {
    return new QuorumServer(
        number,
        new InetSocketAddress(host, ports.quorum()),
        new InetSocketAddress(host, ports.election()));
  }

  private static InetSocketAddress bound(NodeConfig config, int port) throws IOException {
    return new InetSocketAddress(InetAddress.getByName(config.listen()), port);
  }

  private final class GuardedLeader extends PortlessLeader {
    private final LeaderZooKeeperServer server;

    GuardedLeader(LeaderZooKeeperServer server) throws IOException {
      super(GuardedPeer.this, server);
      this.server = server;
      VoterPorts.checkFollowers(this, isSslQuorum(), callBacks.openForLeader());
    }

    @Override
    protected ServerSocket silentListener() {
      try {
        return new HandedSockets();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /**
     * ZooKeeper looks only at the first quorum to arrive. A later voter that has accepted a higher
     * epoch could never follow, and would be missed at the next fault, so we end the term for it.
     */
    @Override
    public long getEpochToPropose(long voter, long accepted)
        throws IOException, InterruptedException {
      long epoch = super.getEpochToPropose(voter, otherVoters.highestEpoch(accepted));
      handicaps.followersCame();
      if (accepted > epoch && serving()) {
        server.shutdown();
      }
      return epoch;
    }

    /** Discovery cannot end without the leader's own acknowledgement, so we hold that back. */
    @Override
    public void waitForEpochAck(long voter, StateSummary summary)
        throws IOException, InterruptedException {
      if (voter == getMyId()) {
        Term own = term;
        if (own == null || !own.leader().equals(run) || own.epoch() != promisedEpoch) {
          throw new IOException("the new epoch is not on disk");
        }
        try {
          guard.awaitBackers(own);
        } catch (Guard.Opposed opposed) {
          handicaps.opposed();
          throw opposed;
        }
      }
      super.waitForEpochAck(voter, summary);
    }

    /** A proposal reaches the followers before the leader's own disk. */
    @Override
    public Proposal propose(Request request) throws XidRolloverException {
      ResumeGuard.haltIfResumed();
      // A node that stops learns nothing from the answer, and the others may have stopped first.
      boolean leaves = request.type == OpCode.closeSession && request.cnxn != null;
      if (!leaves && !mayCommit.test(request.createTime)) {
        // ZooKeeper's own way to end a term before a proposal.
        throw new XidRolloverException("the only voter is not confirmed");
      }
      return super.propose(request);
    }

    /** How late a follower's fsync may be. Tied to the pings, slow disks would end every term. */
    @Override
    public int syncTimeout() {
      return SLOW_DISK_MS;
    }
  }
}
