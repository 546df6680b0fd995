package dev.magpie.server.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.metrics.Jvm;
import dev.magpie.server.api.metrics.LatestAnswer;
import dev.magpie.server.api.metrics.Page;
import dev.magpie.server.api.metrics.RegionHistograms;
import dev.magpie.server.api.metrics.ResultTally;
import dev.magpie.server.api.metrics.SloCounters;
import dev.magpie.server.contracts.runtime.Throttle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@code /metrics}. It asks no other node, so it answers whatever state the cluster is in. */
final class Scrapes {
  private final Backend backend;
  private final Executor workers;
  private final Consumer<Page> port;
  private final ResultTally tally;
  private final RegionHistograms histograms;
  private final SloCounters slos;
  private final Throttle pages;

  Scrapes(Backend backend, Executor workers, Consumer<Page> port) {
    this.backend = backend;
    this.workers = workers;
    this.port = port;
    this.pages = new Throttle(2, 64, "this node has too many scrapes to answer", workers);
    this.tally = new ResultTally(backend::results);
    this.histograms = new RegionHistograms((from, to) -> backend.rollups().buckets(from, to));
    this.slos = new SloCounters(backend::views);
  }

  CompletableFuture<Response> answer(Request request) {
    String only = request.parameter("only");
    if (only != null && !only.equals("node") && !only.equals("answer")) {
      throw Refusal.invalid("only", "must be node or answer");
    }
    int merchants = merchantsOf(request);
    return pages.run(() -> page(only, merchants));
  }

  private CompletableFuture<Response> page(@Nullable String only, int merchants) {
    return catchUp(!"node".equals(only))
        .thenApplyAsync(
            done -> {
              Page page = new Page();
              if (!"answer".equals(only)) {
                backend.describe(page);
                port.accept(page);
                tally.writeTo(page);
                Jvm.writeTo(page);
              }
              WindowResult latest = tally.latest();
              if (!"node".equals(only) && latest != null) {
                long nextDueMs = backend.layout().endOf(latest.window() + 1) + backend.graceMs();
                LatestAnswer.write(
                    page,
                    latest,
                    backend.regions().names(),
                    merchants,
                    backend.confirmedTimeMs().orElse(Long.MAX_VALUE) - nextDueMs);
                histograms.writeTo(page, backend.regions().names());
                slos.writeTo(page);
              }
              return Response.of(200, Page.CONTENT_TYPE, page.toBytes());
            },
            workers);
  }

  private CompletableFuture<?> catchUp(boolean forAnswer) {
    try {
      Backend.Published known = backend.known();
      // Restored results were counted by the cluster that published them.
      long first = Math.max(known.first(), backend.firstWindow());
      return CompletableFuture.allOf(
          tally.catchUp(first, known.latest(), workers),
          forAnswer ? histograms.catchUp(first, known.latest()) : completedFuture(null),
          forAnswer ? slos.catchUp(first, known.latest()) : completedFuture(null));
    } catch (Refusal notJoinedOrNoReader) {
      return completedFuture(null);
    }
  }

  private static int merchantsOf(Request request) {
    String text = request.parameter("merchants");
    long merchants = text == null ? WindowResult.TOP : Request.number("merchants", text);
    if (merchants < 0 || merchants > WindowResult.TOP) {
      throw Refusal.invalid("merchants", "must lie in [0, " + WindowResult.TOP + "]");
    }
    return (int) merchants;
  }
}
