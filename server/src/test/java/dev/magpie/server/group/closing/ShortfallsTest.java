package dev.magpie.server.group.closing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.group.Directories;
import dev.magpie.server.group.NoPeers;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.NewLimits;
import dev.magpie.server.group.entry.Shortfall.Totals;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.state.GroupState;
import dev.magpie.server.group.state.Replayer;
import dev.magpie.server.retention.Stamp;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShortfallsTest {
  private final Layout layout = Layout.of(10_000, 16, 16);
  private final ClusterSettings settings =
      new ClusterSettings(layout, "auto", "auto", 500, 8000, 3_600_000);

  /** Formats 8 and 9 have no roster, and their entries pass for those of format 10. */
  @ParameterizedTest
  @CsvSource({"500, 7", "0, 0"})
  @SuppressWarnings("NullAway")
  void aNewOwnerWithoutARosterMarksAMinuteIfTheLastWindowLackedEvents(long owed, int marked) {
    Context context =
        new Context(
            "n",
            settings,
            0,
            Directories.empty(),
            null,
            NoPeers.OF_NEWEST_FORMAT,
            () -> 11_000,
            Runnable::run,
            new HeapShares(2L << 30));
    GroupState state = new GroupState(context, 0, 0);
    SourcesBehind behind =
        SourcesBehind.of(
            new TreeMap<>(Map.of(0L, Totals.owing((double) owed))),
            List.of(),
            ImmutableRangeSet.of());
    GroupEntry checkpoint =
        new GroupEntry(
            Version.OLDEST_ENTRY_FORMAT,
            GroupEntry.Kind.CHECKPOINT_END,
            new OpenWindows(1, 2),
            1,
            0,
            Stamp.NONE,
            10_500,
            0,
            behind,
            NewLimits.NONE,
            state.saved().checkpoint());
    new Replayer(state, 0).apply(checkpoint, -1);

    new Shortfalls(context, state, null, null, null, null);

    int windows = 0;
    while (!state.senders().unaffirmed(1 + windows).isEmpty() && windows < 100) {
      windows++;
    }
    assertThat(windows).isEqualTo(marked);
  }
}
