package dev.magpie.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Fold;
import dev.magpie.protocol.WindowResult.Merchant;
import dev.magpie.protocol.WindowResult.Percentile;
import dev.magpie.protocol.WindowResult.Region;
import dev.magpie.protocol.WindowResult.Tree;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultViewTest {
  @Test
  void showsBoundsMissingShardsAndNoControlCharacters() {
    List<Merchant> top =
        List.of(
            new Merchant("big", 1500, 1500, 1500, true), new Merchant("\033[2J", 9, 7, 12, false));
    List<Percentile> percentiles =
        WindowResult.QUANTILES.stream().map(q -> new Percentile(q, 1001, 999, 1010)).toList();
    WindowResult result =
        new WindowResult(
            7,
            70_000,
            80_000,
            WindowResult.PARTIAL,
            List.of(0, 1, 2, 9, 254, 255),
            false,
            2000,
            3,
            0,
            0,
            null,
            top,
            8,
            List.of(new Region("eu", 2000, percentiles)),
            new Fold(new Tree("flat", 1), new Tree("chain", 2)));
    assertThat(new LiveView(List.of("eu")).next(result, 5))
        .isEqualTo(
            """
            window 7, ended 1970-01-01T00:01:20Z, PARTIAL, without shards 0-2,9,254-255
            2,000 events (200 a second), 0 failed, 3 redated

            #  MERCHANT  REQUESTS   SHARE  BOUNDS        TOP 100
            1  big          1,500  75.00%  1,500..1,500  certain
            2  ?[2J             9   0.45%  7..12         unproven
            1 of the 2 listed are certain. No other merchant has more than 8.

            REGION  REQUESTS  P50 ms  BOUNDS        P99 ms  BOUNDS        P99.9 ms  BOUNDS
            eu         2,000   1.001  0.999..1.010   1.001  0.999..1.010     1.001  0.999..1.010
            """);
  }

  @Test
  void aWindowThatWasCutShortIsNotCalledCompleteAndASilentRegionKeepsItsRow() {
    WindowResult.Sources sources = new WindowResult.Sources(0, 40, List.of("api-17", "\033[2J"));
    Fold fold = new Fold(new Tree("flat", 1), new Tree("chain", 2));
    WindowResult result =
        new WindowResult(
            7,
            70_000,
            80_000,
            WindowResult.COMPLETE,
            List.of(),
            true,
            0,
            0,
            0,
            0,
            sources,
            List.of(),
            0,
            List.of(),
            fold);
    assertThat(new LiveView(List.of("sa")).next(result, 5))
        .isEqualTo(
            """
            window 7, ended 1970-01-01T00:01:20Z, CUT SHORT
            0 events (0 a second), 0 failed, 0 redated
            The window closed before all its events had come, so the real traffic may be higher.
            Still awaited: api-17, ?[2J and 38 more

            REGION  REQUESTS  P50 ms  BOUNDS  P99 ms  BOUNDS  P99.9 ms  BOUNDS
            sa             0       -  -            -  -              -  -
            """);
  }
}
