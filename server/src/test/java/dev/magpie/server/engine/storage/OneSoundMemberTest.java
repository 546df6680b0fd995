package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Of a segment's three members, a and b lose their last ten entries, and the marks show it. */
@Tag("slow")
class OneSoundMemberTest extends TenEntriesFixture {
  private volatile boolean allThree = true;

  @Test
  void theThirdShowsTheEndIfEachReceiptTookAllThree() throws Exception {
    writeTwentyAndCrash();

    restartWithOldDisks("a", "b");

    assertThatTheLogGoesOnWithAll();
  }

  @Test
  void soItDoesInASegmentThatARollOverBegan() throws Exception {
    allThree = false;
    writeTen();
    changeTheRuleTo(true);
    writeTenMoreAndCrash();

    restartWithOldDisks("a", "b");

    assertThatTheLogGoesOnWithAll();
  }

  @Test
  void itDoesNotAfterTheWriterFellBackToTwoOfThree() throws Exception {
    writeTen();
    changeTheRuleTo(false);
    writeTenMoreAndCrash();
    allThree = true;

    restartWithOldDisks("a", "b");

    assertThatTheLogWaitsFor("have lost what they held");
  }

  @Test
  void norIfItsOwnDiskIsOldToo() throws Exception {
    writeTwentyAndCrash();

    restartWithOldDisks("a", "b", "c");

    assertThatTheLogWaitsFor("have lost what they held");
  }

  @Test
  void norWhileAnotherMemberIsSilent() throws Exception {
    writeTwentyAndCrash();
    cluster.node("a").rollBack();

    cluster.start("a", "c", "d", "e");

    assertThatTheLogWaitsFor("waiting for storage node b");
  }

  @Test
  void givingUpBothOthersCostsNothing() throws Exception {
    writeTwentyAndCrash();
    cluster.start("c", "d", "e");

    giveUp("a", "b");

    assertThatTheLogGoesOnWithAll();
  }

  @Test
  void unlessTheThirdDiskIsOld() throws Exception {
    writeTwentyAndCrash();
    cluster.node("c").rollBack();
    cluster.start("c", "d", "e");

    giveUp("a", "b");

    Client next = cluster.client();
    awaitLoss(next, next.takeOver(LOG, 2).start() - 1);
  }

  private void writeTwentyAndCrash() throws Exception {
    writeTen();
    writeTenMoreAndCrash();
  }

  private void writeTen() throws Exception {
    cluster.copies(() -> 3, () -> allThree);
    cluster.add("d", "e");
    cluster.start("a", "b", "c");
    writeTenTo(1, "a", "b", "c");
  }

  private void changeTheRuleTo(boolean all) throws Exception {
    long first = ledger();
    allThree = all;
    own.documents.out = false;
    await(() -> ledger() != first);
    written.append(writer, 1);
    own.documents.out = true;
  }

  /** The members leave no last mark, so nothing says how far they came. */
  private void writeTenMoreAndCrash() throws Exception {
    List<String> members = List.of("a", "b", "c");
    for (String node : members) {
      cluster.node(node).snapshot();
    }
    written.append(writer, 10);
    Client observer = cluster.client();
    Segment open = requireNonNull(observer.manifest(LOG).open());
    long entries = open.entryOf(written.end());
    Map<String, Long> all = Map.of("a", entries, "b", entries, "c", entries);
    await(() -> observer.store.own().recordedProgress(open).join().equals(all));
    observer.close();
    own.close();
    members.forEach(node -> cluster.node(node).documents().out = true);
    cluster.stop("a", "b", "c");
  }

  private void restartWithOldDisks(String... nodes) throws Exception {
    for (String node : nodes) {
      cluster.node(node).rollBack();
    }
    cluster.start("a", "b", "c");
  }

  private void giveUp(String... nodes) throws Exception {
    Client operator = cluster.client();
    for (String node : nodes) {
      operator.store.declareLost(node).join();
    }
  }

  private void assertThatTheLogGoesOnWithAll() throws Exception {
    Client next = cluster.client();
    LogWriter heir = next.takeOver(LOG, 2);
    assertThat(heir.start()).isEqualTo(written.end());
    written.append(heir, 1);
    written.check(next.store, 0);
  }

  private void assertThatTheLogWaitsFor(String reason) {
    assertThatThrownBy(() -> cluster.client().store.takeOver(LOG, 2).join())
        .hasMessageContaining(reason);
  }
}
