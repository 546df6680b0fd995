package dev.magpie.server.engine.metadata.voter;

import static org.apache.zookeeper.server.util.ZxidUtils.makeZxid;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.metadata.voter.Standing.Position;
import dev.magpie.server.engine.metadata.voter.Standing.Term;
import org.junit.jupiter.api.Test;

class EpochHistoryTest {
  private static final long REAL = 1;
  private static final long COPY = 2;
  private static final EpochHistory FOUNDED = served(EpochHistory.EMPTY, 1, REAL, 0);
  private static final EpochHistory AT_TEN = FOUNDED.committedUpTo(makeZxid(1, 10));

  @Test
  void anEarlierStateIsNoConflict() {
    EpochHistory later = served(served(AT_TEN, 2, REAL, makeZxid(1, 12)), 5, REAL, makeZxid(2, 0));

    assertThat(later.conflictsWith(EpochHistory.EMPTY)).isFalse();
    assertThat(later.conflictsWith(FOUNDED)).isFalse();
    assertThat(later.conflictsWith(AT_TEN)).isFalse();
  }

  @Test
  void anEpochThatCameToNothingIsNoConflict() {
    EpochHistory failed = entered(AT_TEN, 2, REAL, makeZxid(1, 15));

    assertThat(failed.conflictsWith(served(AT_TEN, 3, REAL, makeZxid(1, 10)))).isFalse();
  }

  @Test
  void aCopyThatWentOnFromTheMiddleOfAnEpochIsAConflict() {
    EpochHistory copy = served(AT_TEN, 2, COPY, makeZxid(1, 10));

    assertThat(copy.conflictsWith(AT_TEN)).isFalse();
    assertThat(copy.conflictsWith(AT_TEN.committedUpTo(makeZxid(1, 11)))).isTrue();
  }

  @Test
  void aCopyThatUsedTheSameEpochOrSkippedItIsAConflict() {
    EpochHistory real = served(AT_TEN, 2, REAL, makeZxid(1, 10));

    assertThat(real.conflictsWith(served(AT_TEN, 2, COPY, makeZxid(1, 10)))).isTrue();
    assertThat(real.conflictsWith(served(AT_TEN, 3, COPY, makeZxid(1, 10)))).isTrue();
  }

  @Test
  void aLongChainStillKnowsItsClusterAndItsOwnPast() {
    EpochHistory early = served(AT_TEN, 2, REAL, makeZxid(1, 10));
    EpochHistory late = early;
    for (long epoch = 3; epoch < 2 * EpochHistory.KEPT_EPOCHS; epoch++) {
      late = served(late, epoch, REAL, makeZxid(epoch - 1, 5));
    }

    assertThat(late.epochs()).hasSize(EpochHistory.KEPT_EPOCHS);
    assertThat(late.conflictsWith(AT_TEN)).isFalse();
    assertThat(late.conflictsWith(early)).isFalse();
    assertThat(late.conflictsWith(served(EpochHistory.EMPTY, 2, COPY, 0))).isTrue();

    EpochHistory cut = new EpochHistory(3, late.chainUpTo(late.lastEpoch() - 1).orElseThrow(), 0);
    assertThat(cut.conflictsWith(early)).isFalse();
    assertThat(cut.conflictsWith(late)).isFalse();
    assertThat(cut.isNext(makeZxid(2, 5), makeZxid(3, 1))).isTrue();
  }

  @Test
  void aHoleThatBeginsInAForgottenEpochIsStillAHole() {
    EpochHistory late = AT_TEN;
    for (long epoch = 2; epoch <= 300; epoch++) {
      late = served(late, epoch, REAL, makeZxid(epoch - 1, 5));
    }

    assertThat(late.isNext(makeZxid(3, 5), makeZxid(300, 1))).isFalse();
    assertThat(late.isNext(makeZxid(3, 0), makeZxid(300, 1))).isFalse();
    assertThat(late.isNext(makeZxid(299, 5), makeZxid(300, 1))).isTrue();
  }

  @Test
  void anEpochsFirstWriteFollowsExactlyWhatItsLeaderHad() {
    EpochHistory history =
        served(served(AT_TEN, 2, REAL, makeZxid(1, 12)), 3, REAL, makeZxid(2, 0));

    assertThat(history.isNext(makeZxid(1, 12), makeZxid(3, 1))).isTrue();
    assertThat(history.isNext(makeZxid(2, 0), makeZxid(3, 1))).isTrue();
    assertThat(history.isNext(makeZxid(1, 11), makeZxid(3, 1))).isFalse();
    assertThat(history.isNext(makeZxid(1, 13), makeZxid(3, 1))).isFalse();
  }

  @Test
  void aLogThatWasCutBackNeedNotReachWhatWasDropped() {
    EpochHistory failed = entered(AT_TEN, 2, REAL, makeZxid(1, 15));

    assertThat(failed.leastEnd()).isEqualTo(makeZxid(1, 15));
    assertThat(failed.cutBackTo(makeZxid(1, 12)).leastEnd()).isEqualTo(makeZxid(1, 12));
  }

  private static EpochHistory served(EpochHistory before, long epoch, long mark, long from) {
    return entered(before, epoch, mark, from).committedUpTo(makeZxid(epoch, 0));
  }

  private static EpochHistory entered(EpochHistory before, long epoch, long mark, long from) {
    Term term = new Term(new VoterRun(1, 1, mark), epoch, new Position(before.lastEpoch(), from));
    return new EpochHistory(3, before.chainThrough(term), before.committed());
  }
}
