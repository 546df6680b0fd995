package dev.magpie.server.history.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartFoldTest {
  private static final Scans.Part PART =
      new Scans.Part(0, new byte[1 << 20], new byte[0], null, null);

  private final QueryMemory memory = new QueryMemory(4 << 20);
  private final List<Runnable> heldBack = new ArrayList<>();

  @Test
  void thePartsOfAllQueriesWaitForTheirThreadsWithinOneBudget() {
    List<PartFold> folds = List.of(newFold(), newFold());
    for (int i = 0; i < 4; i++) {
      assertThat(folds.get(i % 2).offer(i, PART)).isNotDone();
    }

    assertThat(folds.get(0).offer(4, PART)).isCompletedWithValue(false);
    List.copyOf(heldBack).forEach(Runnable::run);
    assertThat(newFold().offer(4, PART)).isNotDone();
  }

  /** No part gets as far as a fold, which would need the context. */
  @SuppressWarnings("NullAway")
  private PartFold newFold() {
    return new PartFold(null, heldBack::add, memory, bytes -> {});
  }
}
