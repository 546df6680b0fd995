package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.engine.storage.StorageCluster.Client;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three members among five machines, and a receipt needs all three, as in three zones. */
@Tag("slow")
class AllThreeTest extends TenEntriesFixture {
  private volatile boolean allThree = true;
  // The members beside a. The first is sent each entry first.
  private List<String> others = List.of();

  @BeforeEach
  void writeTenToThree() throws Exception {
    cluster.copies(() -> 3, () -> allThree);
    cluster.add("d", "e");
    cluster.start("a", "b", "c");
    writeTenTo(1, "a", "b", "c");
    others = members().stream().filter(node -> !node.equals("a")).toList();
    Stream.of("a", "b", "c").forEach(node -> cluster.node(node).documents().out = true);
    cluster.start("d", "e");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void receiptsGoOnInANewSegmentWithoutASilentMember(int silent) {
    own.documents.out = false;
    own.to(others.get(silent)).pause();

    written.append(writer, 10);

    assertThat(members()).doesNotContain(others.get(silent));
    written.check(own.store, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void twoMembersGiveNoReceipt(int silent) {
    own.to(others.get(silent)).reset(1);

    assertThatThrownBy(written.append(writer)::join).hasMessageContaining("waiting for storage");
  }

  @Test
  void twoDisksThatLoseTheirLastWritesLoseNothingThoughAMemberWasCutOff() throws Exception {
    cluster.node("a").snapshot();
    cluster.node("b").snapshot();
    own.documents.out = false;
    own.to("c").pause();
    written.append(writer, 10);
    own.close();
    cluster.stop("a", "b");
    cluster.node("a").rollBack();
    cluster.node("b").rollBack();
    cluster.start("a", "b");

    Client next = cluster.client();
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(20);
    written.check(next.store, 0);
  }

  /** The forgotten entry had no receipt, but a reader of three members believes any of them. */
  @Test
  void aResumedWriterLeavesNoSecondVersionOfAnEntry() {
    put(FORGOTTEN, 1, others.get(0));
    own.to(others.get(0)).reset(1);

    writer.append(AFTER_THE_RESUME).exceptionally(refused -> null).join();

    assertThat(own.store.own().bookies().read(others.get(1), ledger(), 11, 12).join()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aResumedWriterThatLeavesASilentMemberCutsOffNothing(int silent) throws Exception {
    put(FORGOTTEN, 5, "b", "c");
    cluster.stop(others.get(silent));

    assertARollOverCutsOffNoForgottenEntry();
  }

  @Test
  void theRuleChangesUnderAWriter() throws Exception {
    long first = ledger();
    own.documents.out = false;
    allThree = false;

    await(() -> ledger() != first);
    written.append(writer, 10);
    written.check(own.store, 0);
  }

  /** As when a zone is lost that got a second copy while another zone was out of reach. */
  @Test
  @ExpectedToFail(
      value = "the third member is as it would be had it been resumed from a snapshot",
      withExceptions = AssertionError.class)
  void aLogGoesOnWithoutTwoMembersThatAreLostTogether() throws Exception {
    own.close();
    cluster.stop("a", "b");

    assertThatCode(cluster.client().store.takeOver(LOG, 2)::join).doesNotThrowAnyException();
  }

  private List<String> members() {
    return requireNonNull(own.store.manifests().known(LOG).open()).members();
  }
}
