package dev.magpie.cli;

import dev.magpie.lab.http.ClusterApi;
import dev.magpie.lab.http.NodeApi;
import dev.magpie.lab.http.ResultFeed;
import dev.magpie.lab.verify.ReplayVerifier;
import dev.magpie.lab.verify.Verdict;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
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
      "Exits with 1 if a claim is false, and also if a window cannot be checked."
    })
@SuppressWarnings("NullAway.Init")
final class VerifyCommand implements Callable<Integer> {
  private static final long GIVE_UP_MS = 120_000;

  @Spec private CommandSpec spec;
  @Mixin private UrlOption url;

  @Option(names = "--from", paramLabel = "W", description = "The first window (the newest).")
  private @Nullable Long from;

  @Option(
      names = "--to",
      paramLabel = "W",
      description = "The last window (the newest; with --follow, none).")
  private @Nullable Long to;

  @Option(names = "--follow", description = "Checks each new result as it is published.")
  private boolean follow;

  @Option(
      names = "--rollup",
      description = "Checks the range's rollup, in place of each result. Needs 4 bytes an event.")
  private boolean rollup;

  private long checked;
  private long partial;
  private long wrong;
  private long events;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (from != null && to != null && from > to) {
      throw new IllegalArgumentException("--from must not be after --to");
    }
    if (rollup && follow) {
      throw new IllegalArgumentException("--rollup checks one range, so it cannot --follow");
    }
    ClusterApi cluster = url.discover();
    try (ReplayVerifier verifier = new ReplayVerifier(cluster)) {
      long last = to != null ? to : follow ? Long.MAX_VALUE : newest(cluster);
      long first = from != null ? from : Math.min(last, newest(cluster));
      if (rollup) {
        return verifyRollup(cluster, verifier, first, last);
      } else if (follow) {
        follow(cluster, verifier, first, last);
      } else {
        // The first is checked in any case, so that a range with no result is not a pass.
        for (long window = first; window <= Math.max(first, last); window++) {
          report(verifier.verify(window));
        }
      }
    }
    out()
        .printf(
            Locale.ROOT,
            "%s: %d windows (%d partial), %,d events, %d windows with false claims%n",
            wrong == 0 ? "ok" : "FAILED",
            checked,
            partial,
            events,
            wrong);
    return wrong == 0 ? 0 : 1;
  }

  private int verifyRollup(ClusterApi cluster, ReplayVerifier verifier, long first, long last)
      throws IOException, InterruptedException {
    Rollup answer = cluster.read(node -> node.rollup(first, last));
    if (answer.from() != first || answer.to() != last || answer.windows() == 0) {
      throw new IOException(
          "there is no summary of windows " + first + " to " + last + " to check");
    }
    Verdict verdict = verifier.verify(answer);
    print("rollup of " + answer.windows() + " windows", verdict);
    answer.missing().forEach(run -> out().println("  without " + run.describe()));
    return verdict.holds() ? 0 : 1;
  }

  /** Ends at the first false claim if it would otherwise run for ever. */
  private void follow(ClusterApi cluster, ReplayVerifier verifier, long first, long last)
      throws IOException, InterruptedException {
    try (ResultFeed feed = ResultFeed.from(cluster.urls(), first)) {
      for (long window = first; window <= last && (to != null || wrong == 0); window++) {
        long dueMs = Math.max(0, verifier.layout().endOf(window) - System.currentTimeMillis());
        Optional<ResultFeed.Arrival> next = feed.next(dueMs + GIVE_UP_MS);
        if (next.isEmpty() || next.get().result().window() != window) {
          throw new IOException("window " + window + " did not come. " + feed.trouble());
        }
        report(verifier.verify(next.get().result()));
      }
    }
  }

  private static long newest(ClusterApi cluster) throws IOException, InterruptedException {
    return cluster
        .read(NodeApi::latest)
        .orElseThrow(() -> new IOException("no window is published yet"))
        .window();
  }

  private void report(Verdict verdict) {
    checked++;
    events += verdict.events();
    partial += verdict.complete() ? 0 : 1;
    wrong += verdict.holds() ? 0 : 1;
    print("window " + verdict.window(), verdict);
  }

  private void print(String subject, Verdict verdict) {
    out()
        .printf(
            Locale.ROOT,
            "%s %s: %s, %,d events, %d certain, widest count bound %.3f%%, latency %.3f%%%n",
            subject,
            verdict.holds() ? "ok" : "FAILED",
            verdict.complete() ? WindowResult.COMPLETE : WindowResult.PARTIAL,
            verdict.events(),
            verdict.certain(),
            100 * verdict.widestCount(),
            100 * verdict.widestLatency());
    verdict.violations().forEach(violation -> out().println("  " + TextTable.printable(violation)));
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
