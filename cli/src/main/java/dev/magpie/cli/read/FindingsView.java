package dev.magpie.cli.read;

import static dev.magpie.cli.terminal.TextTable.number;

import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.Amounts;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Suspect;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** The changes and the suspects of a run of results, as a person reads them. */
final class FindingsView {
  /** A small suspect is not proven in every window, so it stays for so many whole ones. */
  private static final int QUIET_WINDOWS = 3;

  private record Seen(Suspect suspect, long endMs, int quietWindows) {}

  private record Line(String name, String evidence) {}

  private Map<String, Seen> suspects = new LinkedHashMap<>();

  /** Takes results in their order. */
  void add(WindowResult result) {
    Map<String, Seen> next = new LinkedHashMap<>();
    for (Suspect suspect : result.suspects()) {
      next.put(titleOf(suspect) + " " + suspect.name(), new Seen(suspect, result.endMs(), 0));
    }
    suspects.forEach(
        (key, seen) -> {
          int quiet = seen.quietWindows() + (result.complete() && !result.cutShort() ? 1 : 0);
          if (quiet < QUIET_WINDOWS) {
            next.putIfAbsent(key, new Seen(seen.suspect(), seen.endMs(), quiet));
          }
        });
    suspects = next;
  }

  /** For the result that was added last, with the worst {@code most} of each kind. May be empty. */
  String render(WindowResult result, int most) {
    Map<String, List<Line>> byTitle = new LinkedHashMap<>();
    long windowMs = result.endMs() - result.startMs();
    for (Change change : result.changes()) {
      String lasted = Durations.roughly((result.window() - change.since() + 1) * windowMs);
      byTitle
          .computeIfAbsent(change.kind().replace('_', ' '), title -> new ArrayList<>())
          .add(
              new Line(
                  change.name(),
                  evidenceOf(change, windowMs)
                      + ageOf(change, result)
                      + ", for "
                      + lasted
                      + touched(change)));
    }
    for (Seen seen : suspects.values()) {
      byTitle
          .computeIfAbsent(titleOf(seen.suspect()), title -> new ArrayList<>())
          .add(new Line(seen.suspect().name(), evidenceOf(seen, result)));
    }
    // The name is last, so that a long one makes only its own line wrap.
    TextTable table = new TextTable("FINDING", "EVIDENCE", "NAME");
    byTitle.forEach(
        (title, lines) -> {
          for (int i = 0; i < Math.min(most, lines.size()); i++) {
            int others = i == most - 1 ? lines.size() - most : 0;
            Line line = lines.get(i);
            table.add(
                title,
                line.evidence(),
                line.name() + (others > 0 ? " and " + others + " more" : ""));
            table.stress(Terminal.Style.BAD);
          }
        });
    return byTitle.isEmpty() ? "" : "\n" + table;
  }

  /** Only of figures that the result repeats. A label's are always a window behind. */
  private static String ageOf(Change change, WindowResult result) {
    Long window = change.window();
    if (window == null || window == result.window() || change.events() != null) {
      return "";
    }
    long ageMs = (result.window() - window) * (result.endMs() - result.startMs());
    return " (" + Durations.roughly(ageMs) + " ago)";
  }

  /** The amount of one window's requests, or of those that failed if that is the finding. */
  private static String touched(Change change) {
    List<Amounts> amounts = change.amounts();
    boolean failing = change.kind().equals(Change.LABEL_FAILING);
    return amounts == null || amounts.isEmpty()
        ? ""
        : ", "
            + BreakdownView.amounts(amounts, failing ? Amounts::failedSum : Amounts::sum)
            + " a window";
  }

  private static String titleOf(Suspect suspect) {
    return (suspect.kind().equals(Suspect.SLOW) ? "slow " : "failing ")
        + (suspect.source() != null ? "source" : "merchant");
  }

  private static String evidenceOf(Seen seen, WindowResult result) {
    Suspect suspect = seen.suspect();
    return seen.endMs() < result.endMs()
        ? "last proven " + Durations.roughly(result.endMs() - seen.endMs()) + " ago"
        : "%s+ %s, %sx+ its share"
            .formatted(number(suspect.lower()), suspect.kind(), number(suspect.atLeastTimes()));
  }

  private static String evidenceOf(Change change, long windowMs) {
    String usual = figure(change, change.usual(), windowMs);
    String now = figure(change, change.now(), windowMs);
    return switch (change.kind()) {
      case Change.REGION_SLOW -> "p99 " + usual + " -> " + now;
      case Change.LABEL_SLOW ->
          "p" + Math.round(100 * Objects.requireNonNull(change.q())) + " " + usual + " -> " + now;
      case Change.MERCHANT_SURGED -> "<=" + usual + " -> " + now;
      case Change.MERCHANT_VANISHED -> usual + " -> <=" + now;
      default -> usual + " -> " + now;
    };
  }

  private static String figure(Change change, double value, long windowMs) {
    return switch (change.kind()) {
      case Change.REGION_FAILING, Change.LABEL_FAILING -> ResultView.percent(value);
      case Change.REGION_SLOW, Change.LABEL_SLOW ->
          String.format(Locale.ROOT, "%,.1fms", value / 1000);
      case Change.SOURCES_SILENT -> number(Math.round(value));
      default -> number((long) Math.ceil(value * 1000 / windowMs)) + "/s";
    };
  }
}
