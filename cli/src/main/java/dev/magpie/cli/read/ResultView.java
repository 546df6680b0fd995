package dev.magpie.cli.read;

import static dev.magpie.cli.terminal.TextTable.number;

import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.Claims;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Merchant;
import dev.magpie.protocol.WindowResult.Percentile;
import dev.magpie.protocol.WindowResult.Region;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** A result as a person reads it, with every figure beside its bounds. */
public final class ResultView {
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  private ResultView() {}

  /** On a terminal each result replaces the last, under this heading. In a pipe it follows it. */
  public static String newPage(String heading) {
    return Terminal.OUT.canRedraw() ? CLEAR_SCREEN + heading : "\n";
  }

  /** Shows at most {@code rows} merchants and as many regions. */
  public static String render(WindowResult result, int rows) {
    String heading =
        String.format(
            Locale.ROOT,
            "window %d, ended %s, %s\n%s events (%s a second), %s redated\n",
            result.window(),
            Instant.ofEpochMilli(result.endMs()),
            Terminal.OUT.verdict(
                result.complete(),
                "complete",
                "PARTIAL, without shards " + runs(result.missingShards())),
            number(result.events()),
            number(result.events() * 1000 / (result.endMs() - result.startMs())),
            number(result.redatedEvents()));
    return heading + tables(result, rows);
  }

  static String tables(Claims claims, int rows) {
    return claims.events() == 0
        ? ""
        : "\n" + merchants(claims, rows) + "\n" + regions(claims, rows);
  }

  /** Rising numbers, as {@code 0-15,32}. */
  static String runs(List<Integer> numbers) {
    List<String> runs = new ArrayList<>();
    for (int start = 0, end = 0; start < numbers.size(); start = ++end) {
      while (end + 1 < numbers.size() && numbers.get(end + 1) == numbers.get(end) + 1) {
        end++;
      }
      runs.add(numbers.get(start) + (end > start ? "-" + numbers.get(end) : ""));
    }
    return String.join(",", runs);
  }

  private static String merchants(Claims result, int rows) {
    TextTable table = new TextTable(">#", "MERCHANT", ">REQUESTS", ">SHARE", "BOUNDS", "TOP 100");
    List<Merchant> top = result.topMerchants();
    for (int i = 0; i < Math.min(rows, top.size()); i++) {
      Merchant merchant = top.get(i);
      table.add(
          i + 1,
          merchant.merchant(),
          number(merchant.count()),
          String.format(Locale.ROOT, "%.2f%%", 100.0 * merchant.count() / result.events()),
          number(merchant.lower()) + ".." + number(merchant.upper()),
          merchant.certain() ? "certain" : "unproven");
      if (!merchant.certain()) {
        table.stress(Terminal.Style.DOUBTFUL);
      }
    }
    return String.format(
        Locale.ROOT,
        "%s%d of the %d listed are certain. No other merchant has more than %s.\n",
        table,
        top.stream().filter(Merchant::certain).count(),
        top.size(),
        number(result.unlistedUpper()));
  }

  private static String regions(Claims result, int rows) {
    TextTable table =
        new TextTable(
            "REGION", ">REQUESTS", ">P50 ms", "BOUNDS", ">P99 ms", "BOUNDS", ">P99.9 ms", "BOUNDS");
    List<Region> regions = new ArrayList<>(result.regions());
    regions.sort(Comparator.comparingLong(Region::events).reversed());
    for (Region region : regions.subList(0, Math.min(rows, regions.size()))) {
      List<String> cells = new ArrayList<>(List.of(region.region(), number(region.events())));
      for (Percentile percentile : region.percentiles()) {
        if (WindowResult.QUANTILES.contains(percentile.q())) {
          cells.add(millis(percentile.valueUs()));
          cells.add(millis(percentile.lowerUs()) + ".." + millis(percentile.upperUs()));
        }
      }
      table.add(cells.toArray());
    }
    return table + (regions.size() > rows ? (regions.size() - rows) + " more regions.\n" : "");
  }

  /** Not rounded, since a rounded bound may not hold. */
  private static String millis(long micros) {
    return BigDecimal.valueOf(micros, 3).toPlainString();
  }
}
