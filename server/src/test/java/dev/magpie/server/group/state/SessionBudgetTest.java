package dev.magpie.server.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.contracts.runtime.HeapShares;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionBudgetTest {
  private static final HeapShares LAUNCHERS = new HeapShares(2L << 30);

  @ParameterizedTest
  @CsvSource({"16, 16, 1", "16, 1, 3", "16, 1, 40", "64, 64, 3", "256, 256, 3", "256, 16, 100"})
  void sessionsLeaveMostOfAGroupsAllowanceToItsWindows(int groups, int spread, int nodes) {
    GroupMemory memory = new GroupMemory(LAUNCHERS.groups(), () -> 0, 0);
    memory.planFor(groups, nodes);

    assertThat(
            GroupMemory.sessionBudget(
                LAUNCHERS, new Layout(10_000, 256, spread, groups), () -> nodes))
        .isLessThan(memory.allowance() / 2);
  }

  /** With one token for the whole fleet, and all the restarts within one retention. */
  @ParameterizedTest
  @CsvSource({
    "6000, 1, 1, 3",
    "6000, 3, 1, 3",
    "6000, 3, 16, 50",
    "60000, 3, 16, 5",
    "60000, 16, 4, 5",
    "60000, 16, 1, 2"
  })
  void theDefaultsAdmitAFleetAndItsRestarts(int sources, int nodes, int spread, int restarts) {
    Layout layout = Layout.of(10_000, 256, spread);
    ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", 500, 8000, 3_600_000);
    long budget = GroupMemory.sessionBudget(LAUNCHERS, layout, () -> nodes);
    SavedBatches memory = new SavedBatches(settings, budget);
    OpenWindows open = new OpenWindows(0, 1);
    for (int source = 0; source < sources; source++) {
      String name = "api-" + source;
      for (long start = 0; start <= restarts && layout.rowStartOf(name) == 0; start++) {
        BatchId id = new BatchId(name, HexFormat.of().toHexDigits(start), 0);
        Batch batch =
            Batch.of(id, List.of(new Event(0, "m", "r", 1)))
                .sentWith("ingest", TokenLimits.DEFAULT);
        memory.checkRoom(batch, open);
        memory.sessions().add(batch, open);
      }
    }

    assertThat(memory.usage().all()).isGreaterThan(sources / spread * restarts);
  }
}
