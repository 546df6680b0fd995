package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The writer's machine a is resumed from a snapshot of its memory, and uses the ids from 11 on
 * again. What it wrote before that is put on the other members by hand, since a has forgotten it.
 */
@Tag("slow")
class TwoVersionsTest extends FourCopiesFixture {

  @BeforeEach
  void recordNoMoreMarks() {
    Stream.of(FOUR).forEach(node -> cluster.node(node).documents().out = true);
  }

  @Test
  void aResumedMemberCannotDenyAnEntry() throws Exception {
    put(FORGOTTEN, 1, "b", "c");
    Client next = cluster.client();
    next.to("b").reset(1);
    next.to("c").reset(1);
    assertThatThrownBy(next.store.takeOver(LOG, 2)::join).hasMessageContaining("storage node");

    next.to("c").reset(cluster.node("c").port);
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(11);
  }

  @Test
  void aResumedWriterDoesNotConfirmItsOldEndBesideAMemberThatMissedAll() throws Exception {
    put(FORGOTTEN, 1, "b", "c");
    cluster.stop("b");

    assertThatThrownBy(writer.confirmEnd()::join).hasMessageContaining("put back");
    assertThat(writer.hasFailed()).isTrue();
  }

  @Test
  void aResumedWriterDoesNotConfirmItsEndInASegmentThatItHasLeft() throws Exception {
    cluster.client().takeOver(LOG, 1).append(FORGOTTEN).join();

    assertThatThrownBy(writer.confirmEnd()::join).hasMessageContaining("put back");
  }

  @Test
  void aResumedWriterThatRollsOverCutsOffNothing() throws Exception {
    put(FORGOTTEN, 5, "b", "c");
    copies = 3;

    assertARollOverCutsOffNoForgottenEntry();
  }

  /** The members that have the forgotten entries refuse appends without looking at them. */
  @Test
  void aResumedWriterDoesNotTakeTheForgottenEntriesForAsManyPendingOnes() throws Exception {
    put(FORGOTTEN, 5, "b", "c");
    cluster.stop("b", "c");
    cluster.start("b", "c");
    own.to("d").pause();
    for (int entry = 0; entry < 5; entry++) {
      writer.append(AFTER_THE_RESUME);
    }

    assertThatThrownBy(writer.confirmEnd()::join).hasMessageContaining("put back");
  }

  @Test
  void anEndIsConfirmedByThreeMembersAndNotByTwo() throws Exception {
    cluster.stop("b");
    assertThat(writer.confirmEnd().join()).isEqualTo(10);

    cluster.stop("c");
    assertThatThrownBy(writer.confirmEnd()::join).hasMessageContaining("storage node b or c");

    cluster.start("b");
    await(() -> writer.confirmEnd().exceptionally(failure -> 0L).join() == 10);
  }

  @Test
  void aResumedWriterAcknowledgesNothingBesideAMemberThatMissedAll() throws Exception {
    put(FORGOTTEN, 5, "b", "c");
    cluster.stop("b");

    assertThatThrownBy(writer.append(AFTER_THE_RESUME)::join).hasMessageContaining("taken over");
  }

  @Test
  void twoMembersOutsideTheWritersMachineDecideAndATieWaits() throws Exception {
    put(FORGOTTEN, 1, "b", "c");
    put(AFTER_THE_RESUME, 1, "a", "d");
    Client next = cluster.client();
    next.to("c").reset(1);
    await(
        () ->
            next.store
                .takeOver(LOG, 2)
                .handle((taken, failure) -> String.valueOf(failure))
                .join()
                .contains("waiting for storage node c,"));

    next.to("c").reset(cluster.node("c").port);
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(11);
    assertThat(next.store.read(LOG, 10, 11).join()).containsExactly(FORGOTTEN);
  }

  @Test
  void anEntryIsNotKeptBehindAnotherVersionOfTheOneBefore() throws Exception {
    put(FORGOTTEN, 1, "b", "c");
    put(AFTER_THE_RESUME, 3, "a", "d");

    assertThat(cluster.client().takeOver(LOG, 2).start()).isEqualTo(11);
  }

  @Test
  void aTakeoverThatComesLateWritesOverNoVersion() throws Exception {
    put(FORGOTTEN, 1, "b");
    Bookies bookies = cluster.client().store.own().bookies();
    LedgerEntry rival = entryOn("b", 10).next(10, AFTER_THE_RESUME);

    assertThat(bookies.offer("b", rival).join()).isEqualTo(Added.FENCED);
    assertThat(entryOn("b", 11).payload()).isEqualTo(FORGOTTEN);
  }

  @Test
  void aReaderOfTheOpenSegmentIsNotGivenTheLosingVersion() throws Exception {
    put(FORGOTTEN, 1, "b", "c");
    put(AFTER_THE_RESUME, 3, "a", "d");

    for (String node : FOUR) {
      assertThat(cluster.client(node).store.read(LOG, 10, 11).join()).containsExactly(FORGOTTEN);
    }
  }

  /**
   * The takeover sees only one version. The other ends before the segment's end, at it, or beyond.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 5, 7})
  void aMemberThatReturnsWithTheLosingVersionIsNeitherReadNorCopied(int entries) throws Exception {
    put(FORGOTTEN, 5, "b", "c");
    put(AFTER_THE_RESUME, entries, "d");
    Client next = cluster.client();
    next.to("d").reset(1);
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(15);

    Client reader = cluster.client();
    Stream.of("a", "b", "c").forEach(node -> reader.to(node).reset(1));
    assertThatThrownBy(reader.store.read(LOG, 10, 11)::join).hasMessageContaining("entry 10");

    Stream.of(FOUR).forEach(node -> cluster.node(node).documents().out = false);
    for (String node : FOUR) {
      await(() -> holdsTheForgottenEntries(node));
    }
    // The journal has both versions.
    cluster.stop("d");
    cluster.start("d");
    assertThat(holdsTheForgottenEntries("d")).isTrue();
  }

  private boolean holdsTheForgottenEntries(String node) {
    List<LedgerEntry> held =
        cluster.node(node).store().own().bookies().read(node, ledger(), 11, 16).join();
    return held.size() == 5 && held.stream().allMatch(entry -> entry.payload()[0] == FORGOTTEN[0]);
  }
}
