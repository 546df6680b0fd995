package dev.magpie.server.engine.metadata.voter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Splitter;
import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Seat;
import dev.magpie.server.engine.metadata.Metadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage that a voter meets while it runs, or that a power cut leaves on every voter at once. */
class DatabaseTest {
  private static final long EPOCH = 1L << 32;
  private static final int SECTOR = 512;

  private final List<IOException> failures = new ArrayList<>();
  @TempDir private Path dir;
  private Database database;
  private long timeMs;

  /** Writes 1 to 10 are in one log and epoch, and 11 to 20 in the next. */
  @BeforeEach
  void writeTwoLogs() throws IOException {
    reopen();
    database.enter(1, List.of(new EpochHistory.Epoch(1, 0, 0, 1)));
    for (int number = 1; number <= 20; number++) {
      Request request = log(number);
      database.processTxn(request.getHdr(), request.getTxn(), null);
      if (number == 10) {
        database.enter(
            1,
            List.of(
                new EpochHistory.Epoch(1, 0, 0, 1), new EpochHistory.Epoch(2, 0, zxidOf(10), 1)));
        database.rollLog();
      }
    }
  }

  @AfterEach
  void close() throws IOException {
    database.close();
  }

  @Test
  void aLeaderNeverSendsWhatItReadsFromItsLog() throws IOException {
    zeroFrom(1, 5);
    // What it would send: the hole goes unnoticed, and the follower would have it too.
    assertThat(database.getProposalsFromTxnLog(zxidOf(1), Long.MAX_VALUE)).toIterable().hasSize(14);
    assertThat(database.isTxnLogSyncEnabled()).isFalse();
  }

  /**
   * A leader's tree is in memory first. If that leader left now, this voter would lose it again.
   */
  @Test
  void aHandoverFromTheLeaderIsNotRecordedBeforeTheVoterHasCaughtUp() throws Exception {
    List<Seat> seats = List.of(new Seat("heir", "host", List.of(1, 2, 3, 4, 5, 6), 1, 0));
    byte[] guidance = Json.toBytes(Guidance.NONE.withSeats(seats));

    database.catchUpWith(1, database.history().epochs());
    String path = "";
    for (String name : Splitter.on('/').omitEmptyStrings().split(Metadata.GUIDANCE_PATH)) {
      path += "/" + name;
      database
          .getDataTree()
          .createNode(path, guidance, ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, zxidOf(21), 0);
    }
    assertThat(database.recordedSeats()).isEmpty();

    database.hasCaughtUp();
    assertThat(database.recordedSeats()).isEqualTo(seats);
  }

  @Test
  void cuttingBackASoundLogIsNoFailure() throws IOException {
    assertThat(database.truncateLog(zxidOf(15))).isTrue();
    assertThat(database.fastForwardDataBase()).isEqualTo(zxidOf(15));
    assertThat(failures).isEmpty();
  }

  @Test
  void aHoleThatIsLoadedAfterCuttingBackStopsTheVoter() throws IOException {
    zeroFrom(1, 5);
    assertThatIOException().isThrownBy(() -> database.truncateLog(zxidOf(15)));
    assertThat(failures).isNotEmpty();
  }

  @Test
  void aLogThatEndsTooSoonWhenItIsLoadedAgainStopsTheVoter() throws IOException {
    zeroFrom(11, 15);
    database.clear();
    assertThatIOException().isThrownBy(database::loadDataBase);
    assertThat(failures).isNotEmpty();
  }

  @Test
  void theLossOfAWriteThatWasAcknowledgedButNotYetAppliedStopsTheVoter() throws IOException {
    log(21);
    zeroFrom(11, 21);
    assertThatIOException().isThrownBy(database::fastForwardDataBase);
    assertThat(failures).isNotEmpty();
  }

  /** The followers may commit a write, and the term end, before the leader hands it to its log. */
  @Test
  void aWriteThatWasAppliedButNeverLoggedLeavesNoHole() throws IOException {
    database.serveIn(2);
    database.processTxn(
        new TxnHeader(1, 21, zxidOf(21), timeMs, ZooDefs.OpCode.create),
        new CreateTxn(pathOf(21), new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, 21),
        null);
    assertThat(database.fastForwardDataBase()).isEqualTo(zxidOf(21));
    log(22);

    reopen();
    assertThat(database.hasHoles()).isFalse();
    assertThat(database.hasForeignFiles(null)).isFalse();
    assertThat(database.getNode(pathOf(21))).isNotNull();
  }

  @Test
  void aLastWriteThatLacksASectorWasNeverFinished() throws IOException {
    loseASectorOf(20);
    reopen();
    assertThat(database.getDataTreeLastProcessedZxid()).isEqualTo(zxidOf(19));
    assertThat(database.hasHoles()).isFalse();
  }

  @Test
  void aLogWhoseHeaderIsCutShortWasNeverFinished() throws IOException {
    Files.write(logFrom(21), Arrays.copyOf(Files.readAllBytes(logFrom(11)), 8));
    reopen();
    assertThat(database.getDataTreeLastProcessedZxid()).isEqualTo(zxidOf(20));
    assertThat(database.hasHoles()).isFalse();
  }

  @Test
  void anEarlierWriteThatLacksASectorIsDamageIfItWasCommitted() throws IOException {
    database.serveIn(2);
    apply(21);
    log(22);
    loseASectorOf(21);
    byte[] damaged = Files.readAllBytes(logFrom(11));
    assertThatIOException().isThrownBy(this::reopen);
    assertThat(logFrom(11)).hasBinaryContent(damaged);
  }

  /** Writes are synced together, and a disk may store their sectors in any order. */
  @Test
  void aPowerCutMayTearAWriteAndKeepALaterOne() throws IOException {
    database.serveIn(2);
    apply(21);
    log(22);
    log(23);
    loseASectorOf(22);
    reopen();
    assertThat(database.getDataTreeLastProcessedZxid()).isEqualTo(zxidOf(21));
    assertThat(database.hasHoles()).isFalse();
  }

  @Test
  void aPowerCutMayLoseOnlyTheFirstSectorOfANewLog() throws IOException {
    database.rollLog();
    log(21);
    log(22);
    byte[] bytes = Files.readAllBytes(logFrom(21));
    Arrays.fill(bytes, 0, SECTOR, (byte) 0);
    Files.write(logFrom(21), bytes);
    reopen();
    assertThat(database.getDataTreeLastProcessedZxid()).isEqualTo(zxidOf(20));
    assertThat(database.hasHoles()).isFalse();
  }

  @Test
  void aFlippedBitInTheLastWriteIsDamage() throws IOException {
    byte[] bytes = Files.readAllBytes(logFrom(11));
    bytes[placeOf(20, bytes) + 100] ^= 1;
    Files.write(logFrom(11), bytes);
    assertThatIOException().isThrownBy(this::reopen);
  }

  @Test
  @Tag("slow")
  void noFlippedBitInALogEndsItEarlyInSilence() throws IOException {
    byte[] sound = Files.readAllBytes(logFrom(11));
    // The end of one record, and the checksum, length and header of the next.
    int frame = placeOf(19, sound) - 52;
    for (int bit = 0; bit < 8 * 20; bit++) {
      byte[] bytes = sound.clone();
      bytes[frame + bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(logFrom(11), bytes);
      assertThatIOException().as("bit %d", bit).isThrownBy(this::reopen);
    }
  }

  @Test
  @Tag("slow")
  void aSnapshotWithAFlippedBitLeavesNoTrace() throws IOException {
    database.getSessionWithTimeOuts().put(7L, 6000);
    Path snapshot = snapshot();
    byte[] sound = Files.readAllBytes(snapshot);
    for (int at = 0; at < 100; at++) {
      byte[] bytes = sound.clone();
      bytes[at] ^= 0x40;
      Files.write(snapshot, bytes);
      reopen();
      assertThat(database.getDataTreeLastProcessedZxid()).isEqualTo(zxidOf(20));
      assertThat(database.getSessions()).as("byte %d", at).isEmpty();
    }
  }

  @Test
  void aSnapshotThatFailsSparesTheOneOfTheSameNameAndStopsAllWrites() throws IOException {
    Path snapshot = snapshot();
    byte[] sound = Files.readAllBytes(snapshot);
    DataTree tooLarge =
        new DataTree() {
          @Override
          public void serialize(OutputArchive out, String tag) throws IOException {
            throw new IOException("No space left on device");
          }
        };
    tooLarge.lastProcessedZxid = zxidOf(20);

    assertThatIOException()
        .isThrownBy(() -> database.files().save(tooLarge, new ConcurrentHashMap<>(), false));
    assertThat(snapshot).hasBinaryContent(sound);
    assertThat(failures).hasSize(1);
    assertThatIOException().isThrownBy(() -> log(21));
    assertThatIOException().isThrownBy(database::commit);
  }

  @Test
  void noLogIsPurgedOnTheStrengthOfDamagedSnapshots() throws IOException {
    for (int number = 21; number <= 23; number++) {
      Request request = log(number);
      database.processTxn(request.getHdr(), request.getTxn(), null);
      Path snapshot = snapshot();
      byte[] bytes = Files.readAllBytes(snapshot);
      Arrays.fill(bytes, 8 * SECTOR, 16 * SECTOR, (byte) 0);
      Files.write(snapshot, bytes);
    }
    database.purge();
    reopen();
    assertThat(database.getDataTreeLastProcessedZxid()).isEqualTo(zxidOf(23));
    assertThat(database.hasHoles()).isFalse();
  }

  /** After its disk has hung, a follower has applied much that it has yet to log. */
  @Test
  void aLogThatBeginsDuringAPurgeStaysThoughTheSnapshotsAreAheadOfIt() throws Exception {
    for (int applied = 1000; applied < 1003; applied++) {
      database.getDataTree().lastProcessedZxid = zxidOf(applied);
      snapshot();
    }
    FutureTask<Void> catchingUp =
        new FutureTask<>(
            () -> {
              for (int number = 21; number < 220; number++) {
                database.rollLog();
                log(number);
                assertThat(logFrom(number)).exists();
              }
              return null;
            });
    new Thread(catchingUp).start();

    while (!catchingUp.isDone()) {
      database.purge();
    }
    catchingUp.get();
  }

  @Test
  void anOldSnapshotThatCannotBeReadFailsNoPurge() throws IOException {
    // A folder opens like a file, and then cannot be read.
    Path unreadable = dir.resolve("version-2/snapshot." + Long.toHexString(zxidOf(5)));
    Files.createDirectory(unreadable);
    snapshot();

    database.purge();
    assertThat(failures).isEmpty();
    assertThat(logFrom(1)).exists();
  }

  @Test
  void aLogCannotBeCutBackBehindASnapshot() throws IOException {
    snapshot();
    assertThat(database.truncateLog(zxidOf(15))).isFalse();
  }

  /** The chain no longer says where the first epoch ended, but a snapshot went beyond write 10. */
  @Test
  void aDamagedSnapshotAmongForgottenEpochsCountsAsAHole() throws IOException {
    List<EpochHistory.Epoch> chain = new ArrayList<>(List.of(new EpochHistory.Epoch(1, 0, 0, 1)));
    for (long epoch = 3; chain.size() < EpochHistory.KEPT_EPOCHS; epoch++) {
      chain.add(new EpochHistory.Epoch(epoch, 0, zxidOf(20), 1));
    }
    database.enter(1, chain);
    reopen();
    assertThat(database.hasHoles()).isFalse();

    Files.createFile(dir.resolve("version-2/damaged.snapshot." + Long.toHexString(zxidOf(10) + 5)));
    assertThat(database.hasHoles()).isTrue();
  }

  /** As when another voter's folder was copied over this one's, whose logs began elsewhere. */
  @Test
  void aLogThatLiesInsideAnotherUndoesTheWritesAfterIt() throws IOException {
    logAgain(13, 14);
    assertThat(database.hasHoles()).isTrue();
  }

  @Test
  void aLogInsideAnotherUndoesTheWritesAfterItIfOnlySomeOfThemFollowAgain() throws IOException {
    logAgain(13, 14, 19, 20);
    assertThat(database.hasHoles()).isTrue();
  }

  @Test
  void aLogInsideAnotherUndoesNoWritesIfAllOfThemFollowAgain() throws IOException {
    logAgain(18, 19, 20, 21);
    assertThat(database.hasHoles()).isFalse();
  }

  private void logAgain(int... numbers) throws IOException {
    database.rollLog();
    for (int number : numbers) {
      log(number);
    }
    reopen();
  }

  @Test
  void aWriteThatIsLoggedTwiceIsNotForeign() throws IOException {
    database.rollLog();
    log(20);
    snapshot();
    reopen();
    assertThat(database.hasForeignFiles(null)).isFalse();
  }

  @Test
  void aLogThatHasOtherWritesAtTheSamePositionsIsForeign() throws IOException {
    database.rollLog();
    timeMs = 1;
    log(20);
    log(21);
    reopen();
    assertThat(database.hasForeignFiles(null)).isTrue();
  }

  @Test
  void aSnapshotWhoseEntriesOtherWritesHaveMadeIsForeign() throws IOException {
    leaveASnapshotOfADrillWithTheWrites(15, 30);
    assertThat(database.hasForeignFiles(null)).isTrue();
  }

  @Test
  void aSnapshotWhoseEntriesAreAllNewerThanTheLogsIsForeign() throws IOException {
    leaveASnapshotOfADrillWithTheWrites(25, 30);
    assertThat(database.unlistedFiles()).containsExactly("snapshot.200000014");
  }

  @Test
  void anUnlistedLogThatBeginsWhereOursEndIsForeign() throws IOException {
    byte[] backedUp = Files.readAllBytes(inventory());
    database.rollLog();
    log(21);
    Files.write(inventory(), backedUp);
    reopen();
    assertThat(database.unlistedFiles()).containsExactly("log.20000000b");
  }

  @Test
  void aLogIsForeignEvenIfThisVoterWasAboutToBeginOneOfThatName() throws IOException {
    database.files().inventory().addLog("log.20000000b", 1);
    anUnlistedLogThatBeginsWhereOursEndIsForeign();
  }

  @Test
  void aSnapshotUnderAnotherNameIsNotTheVoters() throws IOException {
    Path snapshot = snapshot();
    log(21);
    log(22);
    Files.move(snapshot, snapshot.resolveSibling("snapshot.20000000b"));
    reopen();
    assertThat(database.unlistedFiles()).containsExactly("snapshot.20000000b");
  }

  @Test
  void aSnapshotInThePlaceOfAnotherIsNotTheVoters() throws IOException {
    Path earlier = snapshot();
    apply(21);
    Files.write(snapshot(), Files.readAllBytes(earlier));
    reopen();
    assertThat(database.unlistedFiles()).containsExactly("snapshot.20000000b");
  }

  @Test
  void aSnapshotThatAppearsWhileTheVoterRunsIsNotLoadedAfterCuttingBack() throws IOException {
    DataTree foreign = new DataTree();
    foreign.lastProcessedZxid = zxidOf(12);
    Path snapshot = dir.resolve("version-2/snapshot." + Long.toHexString(zxidOf(12)));
    new FileSnap(dir.toFile()).serialize(foreign, new HashMap<>(), snapshot.toFile(), false);

    assertThatIOException().isThrownBy(() -> database.truncateLog(zxidOf(15)));
    assertThat(failures).hasSize(1);
  }

  @Test
  void aLogThatAppearsWhileTheVoterRunsIsNotLoadedAtTheEndOfATerm() throws IOException {
    byte[] backedUp = Files.readAllBytes(inventory());
    database.rollLog();
    log(21);
    Path foreign = Files.move(logFrom(21), dir.resolve("foreign"));
    Files.write(inventory(), backedUp);
    reopen();
    Files.move(foreign, logFrom(21));

    assertThatIOException().isThrownBy(database::fastForwardDataBase);
    assertThat(database.getNode(pathOf(21))).isNull();
    assertThat(failures).hasSize(1);
  }

  /** ZooKeeper ignores the suffix, and would load it. */
  @Test
  void aStrayCopyOfALogIsNamedAndHarmsNothingOnceItIsRemoved() throws IOException {
    Path copy = Files.copy(logFrom(11), Path.of(logFrom(11) + ".bak"));
    reopen();
    assertThat(database.unlistedFiles()).containsExactly("log.200000001.bak");

    Files.delete(copy);
    reopen();
    assertThat(database.unlistedFiles()).isEmpty();
    assertThat(database.hasHoles()).isFalse();
    assertThat(database.getDataTreeLastProcessedZxid()).isEqualTo(zxidOf(20));
  }

  @Test
  void aCrashBeforeAListedFileGetsItsNameRaisesNoAlarm() throws IOException {
    Path snapshot = snapshot();
    byte[] earlier = Files.readAllBytes(snapshot);
    database.getSessionWithTimeOuts().put(7L, 6000);
    Files.write(snapshot(), earlier);
    database.rollLog();
    log(21);
    Files.delete(logFrom(21));
    reopen();
    assertThat(database.unlistedFiles()).isEmpty();
  }

  @Test
  void aLogThatFollowsACutRaisesNoAlarm() throws IOException {
    database.truncateLog(zxidOf(15));
    log(16);
    reopen();
    assertThat(database.unlistedFiles()).isEmpty();
  }

  @Test
  void aPurgedLogThatReturnsRaisesNoAlarm() throws IOException {
    byte[] purged = Files.readAllBytes(logFrom(1));
    for (int number = 21; number <= 24; number++) {
      database.purge();
      database.rollLog();
      apply(number);
      snapshot();
    }
    assertThat(inventory()).content(ISO_8859_1).doesNotContain("log.100000001");
    Files.write(logFrom(1), purged);
    reopen();
    assertThat(database.unlistedFiles()).isEmpty();
  }

  /** As one from before the voter's disk was replaced, in a backup that only ever adds files. */
  @Test
  void anUnlistedLogThatEndsBeforeTheSnapshotRaisesNoAlarm() throws IOException {
    database.rollLog();
    byte[] old = Files.readAllBytes(logFrom(11));
    Files.delete(logFrom(11));
    snapshot();
    log(21);
    Files.write(logFrom(11), old);
    reopen();
    assertThat(database.unlistedFiles()).isEmpty();
  }

  @Test
  void aLostInventoryRaisesNoAlarm() throws IOException {
    Files.delete(inventory());
    reopen();
    assertThat(database.unlistedFiles()).isEmpty();
    log(21);
    reopen();
    assertThat(database.unlistedFiles()).isEmpty();
  }

  @Test
  void aFileThatCannotBeListedIsNotMade() throws IOException {
    Files.createDirectory(dir.resolve("version-2/new.inventory"));
    database.rollLog();
    assertThatIOException().isThrownBy(() -> log(21));
    assertThat(failures).hasSize(1);
    assertThat(logFrom(21)).doesNotExist();
  }

  private Path inventory() {
    return dir.resolve("version-2/inventory");
  }

  private void apply(int number) throws IOException {
    Request request = log(number);
    database.processTxn(request.getHdr(), request.getTxn(), null);
  }

  private void leaveASnapshotOfADrillWithTheWrites(int... numbers) throws IOException {
    byte[] backedUp = Files.readAllBytes(inventory());
    DataTree tree = new DataTree();
    for (int number : numbers) {
      tree.processTxn(
          new TxnHeader(1, number, zxidOf(number), 1, ZooDefs.OpCode.create),
          new CreateTxn(pathOf(number), new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, number));
    }
    database.files().save(tree, database.getSessionWithTimeOuts(), false);
    Files.write(inventory(), backedUp);
    reopen();
  }

  private Path snapshot() throws IOException {
    return database
        .files()
        .save(database.getDataTree(), database.getSessionWithTimeOuts(), false)
        .toPath();
  }

  private void reopen() throws IOException {
    if (database != null) {
      database.close();
    }
    database = new Database(dir, failures::add);
    database.loadDataBase();
  }

  private Request log(int number) throws IOException {
    byte[] value = new byte[4 * SECTOR];
    Arrays.fill(value, (byte) 'v');
    int type = ZooDefs.OpCode.create;
    TxnHeader header = new TxnHeader(1, number, zxidOf(number), timeMs, type);
    CreateTxn create =
        new CreateTxn(pathOf(number), value, ZooDefs.Ids.OPEN_ACL_UNSAFE, false, number);
    Request request = new Request(1, number, type, header, create, header.getZxid());
    database.append(request);
    database.commit();
    return request;
  }

  private void zeroFrom(int log, int write) throws IOException {
    byte[] bytes = Files.readAllBytes(logFrom(log));
    Arrays.fill(bytes, placeOf(write, bytes), bytes.length, (byte) 0);
    Files.write(logFrom(log), bytes);
  }

  private void loseASectorOf(int write) throws IOException {
    byte[] bytes = Files.readAllBytes(logFrom(11));
    int sector = (placeOf(write, bytes) / SECTOR + 2) * SECTOR;
    Arrays.fill(bytes, sector, sector + SECTOR, (byte) 0);
    Files.write(logFrom(11), bytes);
  }

  private Path logFrom(int write) {
    return dir.resolve("version-2/log." + Long.toHexString(zxidOf(write)));
  }

  private static long zxidOf(int write) {
    return write <= 10 ? EPOCH + write : 2 * EPOCH + write - 10;
  }

  private static int placeOf(int write, byte[] log) {
    return new String(log, ISO_8859_1).indexOf(pathOf(write));
  }

  private static String pathOf(int write) {
    return "/write-" + write + "-";
  }
}
