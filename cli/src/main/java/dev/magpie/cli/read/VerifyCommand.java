package dev.magpie.cli.read;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.StoreOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.cli.terminal.StandardOutput;
import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.client.http.ResultFeed;
import dev.magpie.lab.verify.ReplayVerifier;
import dev.magpie.lab.verify.Verdict;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownQuestion;
import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "verify",
    description = {
      "Checks published results against an exact replay of the saved events.",
      "Exits with 1 if a claim is false, and also if a window cannot be checked.",
      WindowOptions.HELP
    },
    footer = {
      "  magpie verify --follow",
      "  magpie verify --from 179900000 --to 179900359 --rollup",
      "  magpie verify --from -1m --by endpoint,version"
    })
@SuppressWarnings("NullAway.Init")
public final class VerifyCommand implements Callable<Integer> {
  private record Total(
      boolean ok,
      long windows,
      long partialWindows,
      long events,
      long falseWindows,
      long uncheckedWindows) {}

  /** Windows of which nothing could be checked, both ends included, and the reason. */
  private record Unchecked(long from, long to, String notChecked) {}

  private static final long GIVE_UP_MS = 120_000;

  @Spec private CommandSpec spec;
  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  @Option(names = "--from", paramLabel = "W", description = "The first window (the newest).")
  private @Nullable String from;

  @Option(
      names = "--to",
      paramLabel = "W",
      description = "The last window (the newest; with --follow, none).")
  private @Nullable String to;

  // For a standing check. Off, since it never ends and replays every event. It only chooses what
  // the command does, so it has no figures and no journal entry.
  @Option(names = "--follow", description = "Checks each new result as it is published.")
  private boolean follow;

  // Checks the bounds of the merged range, which the check of each result does not; there is no
  // gain to measure. Off, since it holds 120 MB a window at the reference load. Turn it on for a
  // short range whose rollup you doubt. See journal/decisions/history/rollup.md.
  @Option(
      names = "--rollup",
      description = "Checks the range's rollup, in place of each result. Needs 4 bytes an event.")
  private boolean rollup;

  @Option(
      names = "--by",
      paramLabel = "KEY",
      split = ",",
      description = "Checks the range's breakdown by these keys, from a view and from the events.")
  private List<String> by = List.of();

  @Option(
      names = "--where",
      paramLabel = "KEY=VALUE",
      description = "A condition of that breakdown.")
  private List<String> where = List.of();

  @Option(
      names = "--archive",
      paramLabel = "PLACE",
      description = "Checks the files that export wrote there, and their rows. By default, all.")
  private @Nullable String archive;

  @Mixin private StoreOption stores;

  private long checked;
  private long partial;
  private long wrong;
  private long events;
  private long unchecked;
  private @Nullable String lastObstacle;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rollup && follow) {
      throw new IllegalArgumentException("--rollup checks one range, so it cannot --follow");
    }
    BreakdownQuestion split = new BreakdownQuestion(by, EventFilter.of(Conditions.parse(where)));
    boolean isBreakdown = !by.isEmpty() || !where.isEmpty();
    if (isBreakdown && (rollup || follow)) {
      throw new IllegalArgumentException("--by and --where do not go with --rollup or --follow");
    }
    if (archive != null && (rollup || follow || isBreakdown)) {
      throw new IllegalArgumentException("--archive does not go with --rollup, --follow or --by");
    }
    WindowOptions named = WindowOptions.parse(from, to);
    ClusterApi cluster = url.discover();
    WindowOptions.Windows windows = named.resolve(cluster);
    if (archive != null) {
      return ArchiveVerification.run(stores.open(archive), cluster, windows, json);
    }
    try (ReplayVerifier verifier = new ReplayVerifier(cluster)) {
      long last = windows.to() != null ? windows.to() : follow ? Long.MAX_VALUE : newest(cluster);
      long first = windows.from() != null ? windows.from() : Math.min(last, newest(cluster));
      if (isBreakdown) {
        return verifyBreakdown(cluster, verifier, split, new Rollup.Windows(first, last));
      } else if (rollup) {
        return verifyRollup(cluster, verifier, first, last);
      } else if (follow) {
        follow(cluster, verifier, first, last);
      } else {
        verifyRange(verifier, first, Math.max(first, last));
      }
    }
    return conclude();
  }

  /** Ends at a window without a result: the range may go on for ever, and results have no gaps. */
  private void verifyRange(ReplayVerifier verifier, long first, long last)
      throws InterruptedException {
    for (long window = first; window <= last; window++) {
      try {
        check(verifier, verifier.resultOf(window));
      } catch (IOException | Refusal noResult) {
        report(new Unchecked(window, last, String.valueOf(noResult.getMessage())));
        return;
      }
    }
  }

  private int conclude() throws IOException {
    boolean ok = wrong == 0 && unchecked == 0;
    json.print(
        new Total(ok, checked, partial, events, wrong, unchecked),
        String.format(
            Locale.ROOT,
            "%s: %d windows (%d partial), %,d events, %d windows with false claims, %d not checked",
            Terminal.OUT.verdict(ok, "ok", "FAILED"),
            checked,
            partial,
            events,
            wrong,
            unchecked));
    if (lastObstacle != null) {
      throw new IOException("not every window was checked: " + lastObstacle);
    }
    return ok ? 0 : 1;
  }

  private int verifyRollup(ClusterApi cluster, ReplayVerifier verifier, long first, long last)
      throws IOException, InterruptedException {
    Rollup answer = cluster.read(node -> node.rollup(first, last));
    if (answer.from() != first || answer.to() != last || answer.windows() == 0) {
      throw new IOException(
          "there is no summary of windows " + first + " to " + last + " to check");
    }
    Verdict verdict;
    try (Activity activity = new Activity("Replaying " + answer.windows() + " windows")) {
      verdict = verifier.verify(answer);
    }
    return conclude("rollup of " + answer.windows() + " windows", verdict, answer.missing());
  }

  /** If a view has answered, the answer of a scan is checked as well. */
  private int verifyBreakdown(
      ClusterApi cluster, ReplayVerifier verifier, BreakdownQuestion question, Rollup.Windows range)
      throws IOException, InterruptedException {
    BreakdownAnswer answer =
        cluster.read(node -> node.breakdown(range.from(), range.to(), question));
    if (answer.from() != range.from()
        || answer.to() != range.to()
        || !answer.by().equals(question.by())) {
      throw new IOException("the node has answered another question");
    }
    Verdict verdict;
    try (Activity activity = new Activity("Replaying " + answer.windows() + " windows")) {
      verdict = verifier.verify(question.filter().where(), answer);
    }
    String origin =
        answer.view() == null ? "the events" : "the view " + TextTable.printable(answer.view());
    int status = conclude(answer.rows().size() + " rows from " + origin, verdict, answer.missing());
    BreakdownQuestion scan =
        new BreakdownQuestion(question.by(), question.filter(), question.top(), true);
    return answer.view() == null || question.fromEvents()
        ? status
        : Math.max(status, verifyBreakdown(cluster, verifier, scan, range));
  }

  private int conclude(String subject, Verdict verdict, List<Rollup.Missing> missing)
      throws IOException {
    // Nothing but the answer's own word says that it had to leave these out.
    List<Rollup.Missing> leftOut = missing.stream().filter(Rollup.Missing::whole).toList();
    boolean ok = verdict.holds() && leftOut.isEmpty();
    json.print(
        Map.of("ok", ok, "verdict", verdict, "missing", missing),
        describe(subject, verdict, ok)
            + indented(missing.stream().map(run -> "not checked: " + run.describe())));
    if (!leftOut.isEmpty()) {
      throw new IOException("not every window was checked: " + leftOut.get(0).describe());
    }
    return ok ? 0 : 1;
  }

  /** Ends at the first window that does not pass, if it would otherwise run for ever. */
  private void follow(ClusterApi cluster, ReplayVerifier verifier, long first, long last)
      throws IOException, InterruptedException {
    try (ResultFeed feed = ResultFeed.from(cluster, first)) {
      for (long window = first;
          window <= last && (to != null || wrong + unchecked == 0);
          window++) {
        long dueMs = Math.max(0, verifier.layout().endOf(window) - System.currentTimeMillis());
        Optional<ResultFeed.Arrival> next = feed.next(dueMs + GIVE_UP_MS);
        if (next.isEmpty()) {
          throw new IOException("window " + window + " did not come. " + feed.trouble());
        }
        WindowResult result = next.get().result();
        if (result.window() > window) {
          long lastGone = Math.min(last, result.window() - 1);
          report(new Unchecked(window, lastGone, "the result is lost, or has expired"));
          window = result.window();
        }
        if (window <= last) {
          check(verifier, result);
        }
        StandardOutput.requireWritten(spec.commandLine().getOut());
      }
    }
  }

  private static long newest(ClusterApi cluster) throws IOException, InterruptedException {
    return cluster
        .read(NodeApi::latest)
        .orElseThrow(() -> new IOException("no window is published yet"))
        .window();
  }

  private void check(ReplayVerifier verifier, WindowResult result) throws InterruptedException {
    Verdict verdict;
    try {
      verdict = verifier.verify(result);
    } catch (IOException obstacle) {
      report(
          new Unchecked(result.window(), result.window(), String.valueOf(obstacle.getMessage())));
      return;
    }
    checked++;
    events += verdict.events();
    partial += verdict.complete() ? 0 : 1;
    wrong += verdict.holds() ? 0 : 1;
    ObjectNode data = Json.MAPPER.valueToTree(verdict);
    data.putPOJO("unchecked_shards", result.missingShards());
    String gap =
        "not checked: shards " + ResultView.runs(result.missingShards()) + ", which it lacks";
    json.print(
        data,
        describe("window " + result.window(), verdict, verdict.holds())
            + indented(result.complete() ? Stream.empty() : Stream.of(gap)));
  }

  private void report(Unchecked run) {
    unchecked += run.to() - run.from() + 1;
    lastObstacle = run.notChecked();
    json.print(
        run,
        (run.from() == run.to() ? "window " : "windows " + run.from() + " to ")
            + run.to()
            + " "
            + Terminal.OUT.paint(Terminal.Style.BAD, "NOT CHECKED")
            + ": "
            + TextTable.printable(run.notChecked()));
  }

  private static String describe(String subject, Verdict verdict, boolean ok) {
    return String.format(
            Locale.ROOT,
            "%s %s: %s, %,d events, %d certain, widest count bound %.3f%%, latency %.3f%%%n",
            subject,
            Terminal.OUT.verdict(ok, "ok", "FAILED"),
            verdict.complete() ? WindowResult.COMPLETE : WindowResult.PARTIAL,
            verdict.events(),
            verdict.certain(),
            100 * verdict.widestCount(),
            100 * verdict.widestLatency())
        + indented(verdict.violations().stream());
  }

  private static String indented(Stream<String> lines) {
    return lines.map(line -> "  " + TextTable.printable(line) + "\n").collect(joining());
  }
}
