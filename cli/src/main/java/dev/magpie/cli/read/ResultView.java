package dev.magpie.cli.read;

import static dev.magpie.cli.terminal.TextTable.number;

import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.Claims;
import dev.magpie.protocol.QueryAnswer;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Merchant;
import dev.magpie.protocol.WindowResult.Percentile;
import dev.magpie.protocol.WindowResult.Region;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A result as a person reads it, with every figure beside its bounds. */
public final class ResultView {
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  private ResultView() {}

  /** On a terminal each result replaces the last, under this heading. In a pipe it follows it. */
  public static String newPage(String heading) {
    return Terminal.OUT.canRedraw() ? CLEAR_SCREEN + heading : "\n";
  }

  static String heading(WindowResult result) {
    String heading =
        String.format(
            Locale.ROOT,
            "window %d, ended %s, %s\n%s events (%s a second), %s failed, %s redated\n",
            result.window(),
            Instant.ofEpochMilli(result.endMs()),
            verdict(
                result.complete() ? "" : "PARTIAL, without shards " + runs(result.missingShards()),
                result.cutShort()),
            number(result.events()),
            number(result.events() * 1000 / (result.endMs() - result.startMs())),
            number(result.failedEvents()),
            number(result.redatedEvents()));
    return heading + (result.cutShort() ? cutShort(result.sources()) : "");
  }

  /** {@code partial} is empty if no shard or window is missing. */
  static String verdict(String partial, boolean cutShort) {
    String faults =
        partial + (cutShort && !partial.isEmpty() ? ", " : "") + (cutShort ? "CUT SHORT" : "");
    return Terminal.OUT.verdict(faults.isEmpty(), "complete", faults);
  }

  private static String cutShort(WindowResult.@Nullable Sources sources) {
    String text =
        "The window closed before all its events had come, so the real traffic may be higher.\n";
    if (sources == null || sources.behindNames().isEmpty()) {
      return text;
    }
    long others = sources.behind() - sources.behindNames().size();
    return text
        + "Still awaited: "
        + TextTable.printable(String.join(", ", sources.behindNames()))
        + (others > 0 ? " and " + number(others) + " more\n" : "\n");
  }

  static String tables(Claims claims, Collection<String> registered, int rows) {
    List<Region> regions = claims.regionsWith(registered);
    return sampled(claims.sampledEvents())
        + doubtful(claims.doubtfulEvents())
        + (claims.events() == 0 ? "" : "\n" + merchants(claims, rows))
        + (regions.isEmpty() ? "" : "\n" + regions(regions, rows));
  }

  private static String doubtful(long spans) {
    return spans == 0
        ? ""
        : "DOUBTFUL: "
            + number(spans)
            + " of the events may repeat a request. The bounds allow for that.\n";
  }

  /** A line of warning, if any event is a sampled span. */
  static String sampled(long spans) {
    return spans == 0
        ? ""
        : "SAMPLED: "
            + number(spans)
            + " of the events are sampled spans, so there were more requests than is said here.\n";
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

  static String merchants(Claims result, int rows) {
    return ranking(
        "merchant", result.topMerchants(), result.unlistedUpper(), result.events(), rows);
  }

  static String sources(QueryAnswer answer, int rows) {
    List<Merchant> top =
        answer.topSources().stream()
            .map(
                one ->
                    new Merchant(
                        one.source(), one.count(), one.lower(), one.upper(), one.certain()))
            .toList();
    return ranking("source", top, answer.unlistedSourceUpper(), answer.events(), rows);
  }

  private static String ranking(
      String kind, List<Merchant> top, long unlistedUpper, long events, int rows) {
    TextTable table =
        new TextTable(
            ">#", kind.toUpperCase(Locale.ROOT), ">REQUESTS", ">SHARE", "BOUNDS", "TOP 100");

    for (int i = 0; i < Math.min(rows, top.size()); i++) {
      Merchant merchant = top.get(i);
      table.add(
          i + 1,
          merchant.merchant(),
          number(merchant.count()),
          percent((double) merchant.count() / events),
          number(merchant.lower()) + ".." + number(merchant.upper()),
          merchant.certain() ? "certain" : "unproven");
      if (!merchant.certain()) {
        table.stress(Terminal.Style.DOUBTFUL);
      }
    }
    return String.format(
        Locale.ROOT,
        "%s%d of the %d listed are certain. No other %s has more than %s.\n",
        table,
        top.stream().filter(Merchant::certain).count(),
        top.size(),
        kind,
        number(unlistedUpper));
  }

  private static String regions(List<Region> regions, int rows) {
    TextTable table =
        new TextTable(
            "REGION", ">REQUESTS", ">P50 ms", "BOUNDS", ">P99 ms", "BOUNDS", ">P99.9 ms", "BOUNDS");
    List<Region> shown =
        Stream.concat(
                regions.stream()
                    .filter(region -> region.events() > 0)
                    .sorted(Comparator.comparingLong(Region::events).reversed())
                    .limit(rows),
                regions.stream().filter(region -> region.events() == 0).limit(rows))
            .toList();
    for (Region region : shown) {
      List<String> cells = new ArrayList<>(List.of(region.region(), number(region.events())));
      for (Percentile percentile : region.percentiles()) {
        if (WindowResult.QUANTILES.contains(percentile.q())) {
          cells.add(millis(percentile.valueUs()));
          cells.add(millis(percentile.lowerUs()) + ".." + millis(percentile.upperUs()));
        }
      }
      if (region.events() == 0) {
        cells.addAll(Collections.nCopies(2 * WindowResult.QUANTILES.size(), "-"));
      }
      table.add(cells.toArray());
    }
    int others = regions.size() - shown.size();
    return table + (others > 0 ? others + " more regions.\n" : "");
  }

  static String percent(double share) {
    return String.format(Locale.ROOT, "%.2f%%", 100 * share);
  }

  /** Not rounded, since a rounded bound may not hold. */
  static String millis(long micros) {
    return BigDecimal.valueOf(micros, 3).toPlainString();
  }
}
