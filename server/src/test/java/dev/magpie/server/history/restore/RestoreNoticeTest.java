package dev.magpie.server.history.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.result.publish.SteppedLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** When a reader of a range must have the voters rule a restore out. */
class RestoreNoticeTest {
  private static final long FIRST = 100;

  private final SteppedLoop loop = new SteppedLoop();
  private int format = Version.FORMAT;
  private Document stored = Document.NONE;
  private Document cached = Document.NONE;
  private int votes;

  private final RestoredPast past =
      new RestoredPast(
          new Context(
              "n",
              null,
              FIRST,
              null,
              null,
              Reflection.newProxy(Peers.class, (proxy, method, given) -> format),
              null,
              null,
              null),
          Reflection.newProxy(Documents.class, (proxy, method, given) -> read(method.getName())),
          loop,
          null);

  @Test
  void oneVoteServesTheReadersOfASecond() {
    for (long ms = 0; ms < 2000; ms += 50) {
      marksAt(ms);
    }

    assertThat(votes).isEqualTo(2);
  }

  @Test
  void eachReaderNeedsOneWhileTheLastReleaseMayStoreARestore() {
    format = Version.PREVIOUS_FORMAT;
    marksAt(0);
    stored = restore(true);

    assertThat(marksAt(50)).isOne();
  }

  @Test
  void eachReaderNeedsOneWhileARestoreIsUnderWay() {
    stored = restore(false);
    assertThat(marksAt(0)).isZero();
    stored = restore(true);

    assertThat(marksAt(50)).isOne();
  }

  @Test
  void aNodeThatHasMissedAWholeRestoreAsksAgain() {
    marksAt(0);
    stored = restore(true);

    assertThat(marksAt(RestoredPast.NOTICE_MS)).isOne();
  }

  @Test
  void soDoesOneWhoseClockStoodStillOnceItIsToldOfTheRecord() {
    marksAt(0);
    stored = restore(true);
    cached = restore(false);

    assertThat(marksAt(50)).isOne();
  }

  private int marksAt(long ms) {
    loop.schedule(ms - loop.nowMs(), () -> {});
    loop.runUntil(ms);
    CompletableFuture<Void> look = past.lookForMarks();
    loop.runUntil(ms);
    assertThat(look).isCompleted();
    return past.cutShort(FIRST, FIRST).size();
  }

  private CompletableFuture<Document> read(String method) {
    boolean isVote = method.equals("readLatest");
    votes += isVote ? 1 : 0;
    return completedFuture(isVote ? stored : cached);
  }

  private static Document restore(boolean done) {
    List<Restore.Run> runs = List.of(new Restore.Run(Restore.Kind.RESULTS, FIRST - 1, 1, 1));
    Restore.Plan plan =
        new Restore.Plan("b", 1000, null, runs, List.of(new Windows(FIRST, FIRST)), null);
    return new Document(new StoredRestore(plan, 0, done).toBytes(), 0);
  }
}
