package dev.magpie.server.engine.metadata.voter;

import static java.util.stream.Collectors.toCollection;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.engine.metadata.DurableFiles;
import dev.magpie.server.engine.metadata.Metadata;
import dev.magpie.server.engine.metadata.voter.Fingerprints.Print;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.jute.InputArchive;
import org.apache.jute.OutputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree.ProcessTxnResult;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A voter's database. Unlike ZooKeeper's own class, it notices damage and holes in its files. */
final class Database extends ZKDatabase {
  private static final Logger LOG = LoggerFactory.getLogger(Database.class);
  private static final int LEAST_ROOM_BYTES = 256 * 1024;
  // On a disk with less room, the log is kept short. At its usual length it swings by up to 24 MB.
  private static final long AMPLE_ROOM_BYTES = 128 << 20;
  private static final long SHORT_LOG_BYTES = 256 * 1024;
  private static final long NOT_READ = -1;
  private static final long OPEN_LOG = Long.MAX_VALUE;
  private static final int PRINTS_WITH_A_SNAPSHOT = 64;
  // The heap holds each of these writes up to three times.
  private static final long MAX_RECENT_BYTES = Runtime.getRuntime().maxMemory() / 200;

  private final FailStopFiles files;
  private final DatabaseFolder folder;
  private final Fingerprints fingerprints = new Fingerprints();
  // The sizes of the writes in committedLog, and their sum. Guarded by logLock.
  private final Deque<Integer> recentSizes = new ArrayDeque<>();
  private long recentBytes;
  // Not the last applied: the other voters may commit a write before this one has logged it.
  private volatile long lastLogged;
  // The files must reach this far whenever they are read again.
  private volatile long syncedZxid = NOT_READ;
  private volatile boolean serving;
  private volatile boolean leading;
  private volatile boolean shortOfRoom;
  private final AtomicLong loggedSinceSnapshot = new AtomicLong();
  // The snapshots and logs at the last look, without those that were purged since.
  private Set<File> seen = new HashSet<>();
  // The files may lack writes up to this one, or up to the end of the OPEN_LOG. 0 if they are
  // whole.
  private final AtomicLong missingUpTo = new AtomicLong();
  private volatile boolean snapshotWanted;
  private volatile long lastApplied;
  private final Path historyFile;
  // Its chain is always on disk. What it knows to be committed gets there a little later.
  private final AtomicReference<EpochHistory> history;
  private final Object historyFileLock = new Object();
  private EpochHistory savedHistory;
  // That of the leader with which this voter catches up, until it is on disk.
  private final AtomicReference<EpochHistory> unsavedGoal = new AtomicReference<>();
  // While the tree may hold what a leader has sent and the files lack: the seats from before.
  private volatile @Nullable List<Seat> seatsBeforeCatchingUp;

  Database(Path dir, Consumer<IOException> writeFailed) throws IOException {
    this(new FailStopFiles(dir, writeFailed), historyFileIn(dir));
  }

  private Database(FailStopFiles files, Path historyFile) {
    super(files);
    this.files = files;
    folder = new DatabaseFolder(files);
    this.historyFile = historyFile;
    savedHistory = EpochHistory.read(historyFile);
    history = new AtomicReference<>(savedHistory);
    shortOfRoom = isShortOfRoom(files);
  }

  static Path historyFileIn(Path dir) {
    return dir.resolve("version-2/history");
  }

  EpochHistory history() {
    return Objects.requireNonNull(history.get());
  }

  long synced() {
    return syncedZxid;
  }

  Fingerprints fingerprints() {
    return fingerprints;
  }

  /**
   * The seats in the guidance, as far as this database has come; none if they never changed. A
   * leaver goes on this word, so it leaves out what a lost connection to that one would undo.
   */
  List<Seat> recordedSeats() {
    DataNode guidance = getNode(Metadata.GUIDANCE_PATH);
    byte[] data = guidance == null ? null : guidance.getData();
    // Only now, or the tree could change after this look.
    List<Seat> before = seatsBeforeCatchingUp;
    if (before != null) {
      return before;
    }
    return data == null ? List.of() : Json.read(data, Guidance.class).seats();
  }

  /** Where the cluster's members listen for peers, as far as this database has come. */
  List<String> memberAddresses() {
    return members().stream().map(Member::peerAddress).toList();
  }

  List<Member> members() {
    DataNode members = getNode(Metadata.MEMBERS_PATH);
    return members == null
        ? List.of()
        : childrenOf(members).stream()
            .map(id -> getNode(Metadata.MEMBERS_PATH + "/" + id))
            .filter(Objects::nonNull)
            .map(entry -> Json.read(entry.getData(), Member.class))
            .toList();
  }

  private static List<String> childrenOf(DataNode folder) {
    synchronized (folder) {
      return List.copyOf(folder.getChildren());
    }
  }

  boolean hasMember(String id, String peerAddress) {
    DataNode entry = getNode(Metadata.MEMBERS_PATH + "/" + id);
    return entry != null
        && Json.read(entry.getData(), Member.class).peerAddress().equals(peerAddress);
  }

  /** Call once the files hold all that the last of these epochs began with. */
  void enter(int seats, List<EpochHistory.Epoch> chain) throws IOException {
    synchronized (historyFileLock) {
      EpochHistory next = history().along(seats, chain);
      if (!next.equals(savedHistory)) {
        files.write(() -> ListFile.write(historyFile, List.of(next)));
        savedHistory = next;
      }
      history.updateAndGet(now -> now.along(seats, chain));
    }
  }

  /** Call before a leader with this chain sends what this voter lacks. */
  void catchUpWith(int seats, List<EpochHistory.Epoch> chain) {
    seatsBeforeCatchingUp = recordedSeats();
    unsavedGoal.set(new EpochHistory(seats, chain, 0));
  }

  /** Call once the files hold all that the leader has sent for that. */
  void hasCaughtUp() {
    seatsBeforeCatchingUp = null;
  }

  /** Call before the files take data of an epoch that this voter may not have entered. */
  private void saveGoal() throws IOException {
    EpochHistory goal = unsavedGoal.getAndSet(null);
    if (goal != null) {
      files.write(() -> ListFile.write(goalFile(), List.of(goal)));
    }
  }

  private Path goalFile() {
    return historyFile.resolveSibling("leaders-history");
  }

  long epochOfData() {
    return ZxidUtils.getEpochFromZxid(getDataTreeLastProcessedZxid());
  }

  /**
   * After a crash between taking a leader's data and entering its epoch. The voter then stands
   * where one would that had followed the epoch of its last write so far.
   */
  void enterEpochOfData() throws IOException {
    EpochHistory goal = EpochHistory.read(goalFile());
    Optional<List<EpochHistory.Epoch>> chain = goal.chainUpTo(epochOfData());
    if (chain.isPresent() && history().lastEpoch() < epochOfData()) {
      // Seats may have been added since.
      enter(Math.max(goal.seats(), history().seats()), chain.get());
    }
  }

  /** A quorum has entered this epoch, so no later leader may lack it. */
  void serveIn(long epoch) {
    history.updateAndGet(now -> now.committedUpTo(ZxidUtils.makeZxid(epoch, 0)));
    serving = true;
  }

  /** What a leader sends before it has a quorum may yet be dropped. */
  void stopServing() {
    serving = false;
    leading = false;
  }

  /** Call before this voter's server takes requests as the leader of that epoch. */
  void lead(long epoch) {
    super.setlastProcessedZxid(ZxidUtils.makeZxid(epoch, 0));
    leading = true;
  }

  /**
   * A leader calls this when its server has started, with the last position that it has given out.
   * That may by then be one of a write under way, which the tree would claim without holding it.
   */
  @Override
  public void setlastProcessedZxid(long zxid) {
    if (!leading) {
      super.setlastProcessedZxid(zxid);
    }
  }

  /** Nothing waits for this, and a failure leaves the earlier file, which is still true. */
  void saveCommitted() {
    synchronized (historyFileLock) {
      EpochHistory now = history();
      try {
        if (!now.equals(savedHistory) && files.takesWrites()) {
          DurableFiles.replaceLazily(historyFile, ListFile.contentOf(List.of(now)));
          savedHistory = now;
        }
      } catch (IOException e) {
        LOG.debug("Cannot note how much is committed yet", e);
      }
    }
  }

  private void noteCommitted() {
    long zxid = Math.min(lastApplied, syncedZxid);
    history.updateAndGet(now -> now.committedUpTo(zxid));
  }

  /** Throws unless the disk takes a write, so that a full one is not mistaken for a damaged one. */
  static void checkRoom(Path dir) throws IOException {
    Path probe = Files.createDirectories(dir).resolve("probe");
    try {
      Files.write(
          probe, new byte[LEAST_ROOM_BYTES], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  /** Moves the files out of the way. They are never deleted, in case they turn out to be needed. */
  static Path setAside(Path dir) throws IOException {
    for (int number = 1; ; number++) {
      Path aside = dir.resolveSibling(dir.getFileName() + ".damaged-" + number);
      if (!Files.exists(aside)) {
        return Files.move(dir, aside);
      }
    }
  }

  /** Puts the names of the files on disk, and those of the folders that lead to them. */
  void syncFolders() throws IOException {
    for (String up : List.of(".", "..", "../..")) {
      files.write(() -> DurableFiles.sync(files.folder().resolve(up)));
    }
  }

  /**
   * To be called often. Storage leaves the metadata only a few megabytes of a full disk, and can
   * free nothing without it. So there, snapshots come soon, and each makes an older one go at once.
   */
  void saveRoom() throws IOException {
    shortOfRoom = isShortOfRoom(files);
    if (shortOfRoom && folder.snapshots().size() > DatabaseFolder.KEPT_SNAPSHOTS) {
      purge();
    }
  }

  private static boolean isShortOfRoom(FailStopFiles files) {
    return files.getSnapDir().getUsableSpace() < AMPLE_ROOM_BYTES;
  }

  /** The server takes a snapshot and begins a new log when this is large. */
  @Override
  public long getTxnSize() {
    long limit = Math.max(SHORT_LOG_BYTES, getDataTree().cachedApproximateDataSize());
    return snapshotWanted || (shortOfRoom && loggedSinceSnapshot.get() > limit)
        ? Long.MAX_VALUE
        : super.getTxnSize();
  }

  @Override
  public void rollLog() throws IOException {
    loggedSinceSnapshot.set(0);
    snapshotWanted = false;
    missingUpTo.compareAndSet(OPEN_LOG, lastLogged);
    super.rollLog();
  }

  /**
   * To be called often, on the thread that purges. If a snapshot or a log was deleted, the next
   * write begins a new log, and snapshots follow until one holds all that the older logs did. A
   * restart would lose the last copy, if the same has happened to every voter.
   */
  void replaceDeletedFiles() {
    Set<File> present =
        Stream.of(folder.allFiles())
            .filter(
                file -> file.getName().startsWith("log.") || file.getName().startsWith("snapshot."))
            .collect(toCollection(HashSet::new));
    boolean vanished = !present.containsAll(seen) || files.logIsGone();
    if (vanished && Files.isDirectory(files.folder())) {
      long before = missingUpTo.getAndSet(OPEN_LOG);
      if (before != OPEN_LOG) {
        LOG.warn("Files have vanished from {}, so this voter takes a new snapshot", files.folder());
      }
    }
    seen = present;
    long missing = missingUpTo.get();
    if (missing > 0
        && folder.snapshots().stream().noneMatch(file -> DatabaseFolder.zxidOf(file) >= missing)) {
      snapshotWanted = true;
    } else {
      missingUpTo.compareAndSet(missing, 0);
    }
  }

  void purge() throws IOException {
    folder.purge(seen::remove);
  }

  boolean hasHoles() throws IOException {
    return folder.hasHoles(history());
  }

  List<String> unlistedFiles() throws IOException {
    return folder.unlistedFiles();
  }

  FailStopFiles files() {
    return files;
  }

  /**
   * Whether some files are not of this voter's history. Call before the server starts.
   *
   * @param clusterId that of the data folder, if it has one
   */
  boolean hasForeignFiles(@Nullable String clusterId) {
    DataNode definition = getNode(Metadata.DEFINITION_PATH);
    return (definition != null
            && OtherVoters.isStranger(clusterId, Metadata.clusterIdIn(definition.getData())))
        || MixedFiles.areAmong(getDataTree(), folder.logs());
  }

  /** The server loads again when it starts, after we have done so to check. */
  @Override
  public long loadDataBase() throws IOException {
    if (isInitialized()) {
      return getDataTreeLastProcessedZxid();
    }
    long expected = syncedZxid;
    long snapshotZxid = folder.skipDamagedSnapshots();
    if (expected == NOT_READ) {
      for (File log : snapLog.getSnapshotLogs(snapshotZxid)) {
        files.write(
            new LogFile(log.toPath(), DatabaseFolder.zxidOf(log), history().leastEnd())::settle);
      }
    } else {
      checkNoneAppeared(unlistedFiles());
    }
    long reached = super.loadDataBase();
    checkReread(expected == NOT_READ || (reached >= expected && !hasHoles()));
    fingerprints.load(folder.logs(), ListFile.read(sentPrintsFile(), Print[].class), reached);
    seatsBeforeCatchingUp = null;
    lastLogged = getmaxCommittedLog();
    syncedZxid = reached;
    return reached;
  }

  /** At the end of a term the server reads back what it has logged and not yet applied. */
  @Override
  public long fastForwardDataBase() throws IOException {
    long expected = syncedZxid;
    checkNoneAppeared(folder.unlistedLogsAfter(getDataTreeLastProcessedZxid()));
    long reached = super.fastForwardDataBase();
    checkReread(reached >= expected);
    // The followers may have committed a write that the leader's stopped log was never handed.
    if (reached == lastApplied && reached > syncedZxid) {
      files.save(getDataTree(), getSessionWithTimeOuts(), true);
    }
    return reached;
  }

  /** The voter counts as proven, so it must restart if its disk no longer holds what it wrote. */
  private void checkReread(boolean whole) throws IOException {
    if (!whole) {
      throw files.fail(new IOException("writes have vanished from its log"));
    }
  }

  /** So it must if it would read what it did not write. Its next start judges those files. */
  private void checkNoneAppeared(List<String> unlisted) throws IOException {
    if (!unlisted.isEmpty()) {
      throw files.fail(new IOException("it did not write " + String.join(", ", unlisted)));
    }
  }

  @Override
  public boolean truncateLog(long zxid) throws IOException {
    if (zxid < history().lastCommittedWrite()) {
      throw new IOException("the leader lacks writes that this voter knows to be committed");
    }
    enter(history().seats(), history().cutBackTo(zxid).epochs());
    // The start of an epoch is a position, but no write.
    syncedZxid = ZxidUtils.getCounterFromZxid(zxid) == 0 ? 0 : Math.min(zxid, syncedZxid);
    if (!super.truncateLog(zxid)) {
      return false;
    }
    for (File log : snapLog.getSnapshotLogs(zxid)) {
      files.write(() -> DurableFiles.sync(log.toPath()));
    }
    files.write(() -> DurableFiles.sync(files.folder()));
    // A dropped write lives on if a snapshot holds it, or if its log could not be deleted.
    long reached = getDataTreeLastProcessedZxid();
    return reached <= zxid || ZxidUtils.getCounterFromZxid(reached) == 0;
  }

  @Override
  public void deserializeSnapshot(InputArchive leadersTree) throws IOException {
    saveGoal();
    syncedZxid = 0;
    super.deserializeSnapshot(leadersTree);
    List<Print> prints = List.of(Json.read(leadersTree.readBuffer("prints"), Print[].class));
    files.write(() -> ListFile.write(sentPrintsFile(), prints));
    fingerprints.replaceWith(prints);
  }

  /** A follower that gets the tree logs none of its writes, but must be able to compare them. */
  @Override
  public void serializeSnapshot(OutputArchive follower) throws IOException, InterruptedException {
    long position = getDataTreeLastProcessedZxid();
    super.serializeSnapshot(follower);
    follower.writeBuffer(
        Json.toBytes(fingerprints.upTo(position, PRINTS_WITH_A_SNAPSHOT)), "prints");
  }

  private Path sentPrintsFile() {
    return historyFile.resolveSibling("leaders-writes");
  }

  private void noteFingerprint(Request write) {
    fingerprints.add(Print.of(write.getHdr(), write.getTxnDigest()));
  }

  @Override
  public void clear() {
    super.clear();
    lastLogged = 0;
  }

  /**
   * ZooKeeper keeps its last 500 writes for followers that lag, though each may take a megabyte. We
   * keep fewer if they are large, and a follower that needs more gets the tree.
   */
  @Override
  public void addCommittedProposal(Request request) {
    logLock.writeLock().lock();
    try {
      if (!committedLog.isEmpty() && request.zxid <= maxCommittedLog) {
        return;
      }
      super.addCommittedProposal(request);
      // A write may be applied before it is logged, or without.
      noteFingerprint(request);
      recentSizes.add(request.getSerializeData().length);
      recentBytes += recentSizes.getLast();
      // ZooKeeper has dropped its oldest, or was cleared.
      while (recentSizes.size() > committedLog.size()) {
        recentBytes -= recentSizes.remove();
      }
      while (recentBytes > MAX_RECENT_BYTES && committedLog.size() > 1) {
        committedLog.remove();
        recentBytes -= recentSizes.remove();
      }
      minCommittedLog = committedLog.element().getZxid();
    } finally {
      logLock.writeLock().unlock();
    }
  }

  /**
   * A follower that is far behind gets the tree. The log may have holes, and would pass them on.
   */
  @Override
  public boolean isTxnLogSyncEnabled() {
    return false;
  }

  @Override
  public boolean append(Request request) throws IOException {
    // Reads pass through here too, and have no header.
    if (request.getHdr() != null) {
      lastLogged = request.getHdr().getZxid();
      noteFingerprint(request);
      loggedSinceSnapshot.addAndGet(request.getSerializeData().length);
      if (ZxidUtils.getEpochFromZxid(lastLogged) > history().lastEpoch()) {
        saveGoal();
      }
    }
    return super.append(request);
  }

  @Override
  public void commit() throws IOException {
    long zxid = lastLogged;
    super.commit();
    syncedZxid = Math.max(syncedZxid, zxid);
    noteCommitted();
  }

  /** While it serves, the server applies a write here once it is committed. */
  @Override
  public ProcessTxnResult processTxn(TxnHeader header, Record write, @Nullable TxnDigest digest) {
    ProcessTxnResult result = super.processTxn(header, write, digest);
    if (serving) {
      lastApplied = header.getZxid();
      noteCommitted();
    }
    return result;
  }

  @Override
  public void close() throws IOException {
    synchronized (historyFileLock) {
      saveCommitted();
      files.retire();
    }
  }
}
