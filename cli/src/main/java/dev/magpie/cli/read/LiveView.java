package dev.magpie.cli.read;

import static dev.magpie.cli.terminal.TextTable.number;

import dev.magpie.cli.terminal.Screen;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Percentile;
import dev.magpie.protocol.WindowResult.Region;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Shows results one after another, and remembers the regions and the suspects of earlier ones. */
public final class LiveView {
  private static final MathContext DOWN = new MathContext(3, RoundingMode.FLOOR);
  private static final MathContext UP = new MathContext(3, RoundingMode.CEILING);

  /** Of each kind. The other tables are left out before any of these is. */
  private static final int FEW_FINDINGS = 3;

  private final FindingsView findings = new FindingsView();
  private final Set<String> regions;

  public LiveView(Collection<String> registered) {
    regions = new HashSet<>(registered);
  }

  /** The next result in full width, with at most so many rows in each list. */
  public String next(WindowResult result, int rows) {
    remember(result);
    return ResultView.heading(result)
        + findings.render(result, rows)
        + ResultView.tables(result, regions, rows);
  }

  /**
   * The next result with as many rows as the screen holds beside {@code otherText}. The findings
   * are the last to give way.
   */
  public String next(WindowResult result, Screen screen, String otherText) {
    remember(result);
    for (int rows = Math.min(screen.lines(), WindowResult.TOP); rows > 0; rows--) {
      String text =
          ResultView.heading(result)
              + findings.render(result, Math.max(rows, FEW_FINDINGS))
              + (result.events() == 0 ? "" : "\n" + ResultView.merchants(result, rows))
              + (regions.isEmpty() ? "" : "\n" + narrowRegions(result, rows));
      if (screen.holds(text + otherText)) {
        return text;
      }
    }
    for (int rows = screen.lines(); ; rows--) {
      String text = ResultView.heading(result) + findings.render(result, rows);
      if (rows == 1 || screen.holds(text + otherText)) {
        return text;
      }
    }
  }

  private void remember(WindowResult result) {
    findings.add(result);
    result.regions().forEach(region -> regions.add(region.region()));
  }

  /** Those that have changed come first. A percentile is given by its bounds alone. */
  private String narrowRegions(WindowResult result, int rows) {
    List<String> changed =
        result.changes().stream()
            .filter(change -> change.kind().startsWith("region_"))
            .map(Change::name)
            .toList();
    List<Region> all = new ArrayList<>(result.regionsWith(regions));
    all.sort(
        Comparator.comparing((Region region) -> changed.contains(region.region()))
            .thenComparingLong(Region::events)
            .reversed());
    String heading = all.size() > rows ? rows + " OF " + all.size() + " REGIONS" : "REGION";
    TextTable table =
        new TextTable(heading, ">REQUESTS", ">FAILED", "P50 ms", "P99 ms", "P99.9 ms");
    for (Region region : all.subList(0, Math.min(rows, all.size()))) {
      List<String> cells = new ArrayList<>(List.of(region.region(), number(region.events())));
      cells.add(
          region.events() == 0
              ? "-"
              : ResultView.percent((double) region.failedEvents() / region.events()));
      for (double q : WindowResult.QUANTILES) {
        cells.add(
            region.percentiles().stream()
                .filter(percentile -> percentile.q() == q)
                .map(LiveView::roundedOutwards)
                .findAny()
                .orElse("-"));
      }
      table.add(cells.toArray());
    }
    return table.toString();
  }

  private static String roundedOutwards(Percentile percentile) {
    return BigDecimal.valueOf(percentile.lowerUs(), 3).round(DOWN).toPlainString()
        + ".."
        + BigDecimal.valueOf(percentile.upperUs(), 3).round(UP).toPlainString();
  }
}
