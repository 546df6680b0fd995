package dev.magpie.server.contracts.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LoansTest {
  private final Loans loans = new Loans(100);
  private final List<Runnable> recalls = new ArrayList<>();

  @Test
  void onlyWhatTheGroupsLeaveIsLentAndALineCountsOnce() {
    loans.setGroupBytes(50);
    Loans.Line shared = line(30);
    Loans.Loan first = shared.draw();
    Loans.Loan second = shared.draw();
    assertThatThrownBy(line(21)::draw).matches(Loans::isShortage);

    first.close();
    first.close();
    assertThat(loans.lentBytes()).isEqualTo(30);
    second.close();
    line(50).draw();
    assertThat(loans.lentBytes()).isEqualTo(50);
  }

  @Test
  void growingGroupsEndTheNewestWorkOnItsOwnThreadThoughItsReadHangs() {
    CompletableFuture<Void> older = hangingWork(line(30));
    Loans.Line line = line(30);
    CompletableFuture<Void> newer = hangingWork(line);

    loans.setGroupBytes(41);
    assertThat(newer).isNotDone();
    assertThatThrownBy(line::draw).matches(Loans::isShortage);
    recalls.forEach(Runnable::run);

    assertThatThrownBy(() -> newer.getNow(null)).matches(Loans::isShortage);
    assertThat(older).isNotDone();
    assertThat(loans.lentBytes()).isEqualTo(30);
    loans.setGroupBytes(40);
    assertThat(line.during(loan -> loan.guard(completedFuture(7)))).isCompletedWithValue(7);
  }

  @Test
  void workThatThrowsGivesItsLoanBack() {
    CompletableFuture<Void> work =
        line(30)
            .during(
                loan -> {
                  throw new IllegalStateException();
                });

    assertThat(work).isCompletedExceptionally();
    assertThat(loans.lentBytes()).isZero();
  }

  private Loans.Line line(long bytes) {
    return loans.line(bytes, recalls::add);
  }

  private static CompletableFuture<Void> hangingWork(Loans.Line line) {
    return line.during(loan -> loan.guard(new CompletableFuture<>()));
  }

  @Test
  void aTokenLeavesRoomForAnothersReplay() {
    long each = HeapShares.BYTES_PER_REPLAY;
    Loans few = new Loans(3 * each - 1);
    Loans.Loan first = few.lend("flood", each, recalls::add);

    assertThatThrownBy(() -> few.lend("flood", each, recalls::add)).matches(Loans::isShortage);
    few.lend("other", each, recalls::add);

    assertThatThrownBy(() -> first.growTo(2 * each)).matches(Loans::isShortage);
    first.growTo(2 * each - 1);
    assertThat(few.lentBytes()).isEqualTo(3 * each - 1);
    first.close();
    assertThatThrownBy(() -> first.growTo(2 * each)).matches(Loans::isShortage);
    assertThat(few.lentBytes()).isEqualTo(each);
  }

  @Test
  @ExpectedToFail(
      value = "The loans that all tokens' queries share know no token",
      withExceptions = Refusal.class)
  void queriesLeaveRoomForAnothersReplay() {
    long each = HeapShares.BYTES_PER_REPLAY;
    Loans few = new Loans(2 * each);
    for (int line = 0; line < 2; line++) {
      few.line(each, recalls::add).during(loan -> new CompletableFuture<>());
    }
    few.lend("other", each, recalls::add);
  }
}
