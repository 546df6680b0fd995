package dev.magpie.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.cli.terminal.Screen;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Fold;
import dev.magpie.protocol.WindowResult.Merchant;
import dev.magpie.protocol.WindowResult.Percentile;
import dev.magpie.protocol.WindowResult.Region;
import dev.magpie.protocol.WindowResult.Suspect;
import dev.magpie.protocol.WindowResult.Tree;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LiveViewTest {
  private static final Suspect SLOW = new Suspect("api-17", null, Suspect.SLOW, 598, 600, 900, 53);

  private final LiveView view = new LiveView(List.of());

  @Test
  void anIncidentFitsIn80By24AndManySuspectsOfOneKindHideNoOtherKind() {
    List<Suspect> suspects = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      suspects.add(new Suspect("api-" + i, null, Suspect.FAILED, 70, 70, 90, 60));
    }
    suspects.add(SLOW);
    List<Change> changes = List.of(new Change(Change.REGION_FAILING, "region-15", 5, 0.002, 0.2));
    String text = view.next(result(7, suspects, changes), Screen.USUAL, "");
    assertThat(text.lines()).hasSizeBetween(20, 23).allMatch(line -> line.length() <= 80);
    assertThat(text)
        .containsSubsequence("400 failed", "0.20% -> 20.00%", " more", "598+ slow, 53x+", "api-17")
        .containsSubsequence("MERCHANT", "OF 16 REGIONS", "region-15", "180..182", "region-0");
  }

  @Test
  void aRepeatedChangeSaysHowOldItsFiguresAre() {
    List<Change> changes =
        List.of(new Change(Change.REGION_FAILING, "region-15", 5, 0.002, 0.2).withFiguresOf(7));

    assertThat(view.next(result(7, List.of(), changes), 5)).contains("20.00%, for");
    assertThat(view.next(result(9, List.of(), changes), 5)).contains("20.00% (20s ago), for");
  }

  @Test
  void aSuspectStaysForTwoWindowsThatDoNotProveIt() {
    view.next(result(7, List.of(SLOW), List.of()), 5);
    assertThat(view.next(result(8, List.of(), List.of()), 5)).contains("api-17", "last proven");
    assertThat(view.next(result(9, List.of(), List.of()), 5)).contains("api-17");
    assertThat(view.next(result(10, List.of(), List.of()), 5)).doesNotContain("api-17", "FINDING");
  }

  private static WindowResult result(long window, List<Suspect> suspects, List<Change> changes) {
    List<Percentile> percentiles =
        WindowResult.QUANTILES.stream()
            .map(q -> new Percentile(q, 181_000, 180_900, 181_100))
            .toList();
    return new WindowResult(
        window,
        window * 10_000,
        (window + 1) * 10_000,
        WindowResult.COMPLETE,
        List.of(),
        false,
        30_000_000,
        0,
        0,
        400,
        null,
        IntStream.range(0, 100)
            .mapToObj(i -> new Merchant("acct_%016d".formatted(i), 200_000, 199_999, 200_001, true))
            .toList(),
        18_870,
        IntStream.range(0, 16)
            .mapToObj(i -> new Region("region-" + i, 2_000_000 - i, percentiles))
            .toList(),
        suspects,
        changes,
        new Fold(new Tree("flat", 1), new Tree("chain", 2)));
  }
}
