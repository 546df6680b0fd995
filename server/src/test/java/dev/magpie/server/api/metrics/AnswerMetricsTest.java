package dev.magpie.server.api.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Merchant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AnswerMetricsTest {
  @Test
  void merchantsThatAreLeftOutRaiseTheBoundOnTheUnlisted() {
    assertThat(linesOf(page -> LatestAnswer.write(page, result(4), Set.of(), 100, 0)))
        .contains(
            "magpie_window_unlisted_events_upper 7.0",
            "magpie_merchant_events_lower{merchant=\"c\"} 10.0",
            "magpie_merchant_events_upper{merchant=\"c\"} 35.0",
            "magpie_merchant_certain{merchant=\"c\"} 0.0");
    assertThat(linesOf(page -> LatestAnswer.write(page, result(4), Set.of(), 1, 0)))
        .contains("magpie_window_unlisted_events_upper 35.0")
        .filteredOn(line -> line.contains("merchant="))
        .hasSize(4);
  }

  @Test
  void changesAndSuspectsHaveSeriesByName() {
    WindowResult result =
        result(4)
            .with(
                List.of(),
                List.of(new WindowResult.Suspect("api-7", null, "slow", 50, 52, 60, 9)),
                List.of(new Change(Change.REGION_SLOW, "eu", 2, 1, 3)));
    assertThat(linesOf(page -> LatestAnswer.write(page, result, Set.of(), 100, 0)))
        .contains(
            "magpie_change_age_seconds{kind=\"region_slow\",name=\"eu\"} 3.0",
            "magpie_change_age_seconds{kind=\"region_silent\",name=\"\"} 0.0",
            "magpie_suspect_events_lower{kind=\"slow\",source=\"api-7\"} 50.0",
            "magpie_suspect_times_lower{kind=\"slow\",source=\"api-7\"} 9.0",
            "magpie_suspect_times_lower{kind=\"failed\",source=\"\"} 0.0");
  }

  @Test
  void aSilentRegionHasNoEventsAndNoLatency() {
    assertThat(linesOf(page -> LatestAnswer.write(page, result(4), Set.of("sa"), 100, 0)))
        .filteredOn(line -> line.contains("region="))
        .containsExactly(
            "magpie_region_events{region=\"sa\"} 0.0",
            "magpie_region_failed_events{region=\"sa\"} 0.0");
  }

  @Test
  void aWindowThatWasCutShortNamesItsSources() {
    assertThat(linesOf(page -> LatestAnswer.write(page, result(2), Set.of(), 100, 0)))
        .contains(
            "magpie_window_complete 1.0",
            "magpie_window_cut_short 1.0",
            "magpie_window_sources_reporting 9.0",
            "magpie_window_sources_behind 1.0",
            "magpie_window_source_behind{source=\"api-17\"} 1.0");
  }

  @Test
  void aWindowThatWasCutShortBeforeTheFirstScrapeStillShows() {
    ResultTally tally =
        new ResultTally((from, to) -> completedFuture(List.of(Json.toBytes(result(from)))));
    tally.catchUp(0, 9, Runnable::run).join();
    assertThat(linesOf(tally::writeTo))
        .contains(
            "magpie_published_cut_short_timestamp_seconds 3.0",
            "magpie_published_cut_short_windows_total 0.0",
            "magpie_published_events_total 100.0");
  }

  @Test
  void aPartialResultBeforeTheFirstScrapeStillShows() {
    ResultTally tally =
        new ResultTally(
            (from, to) -> {
              ObjectNode result = Json.MAPPER.valueToTree(result(from));
              result.put("status", from == 6 ? WindowResult.PARTIAL : WindowResult.COMPLETE);
              return completedFuture(List.of(Json.toBytes(result)));
            });
    tally.catchUp(0, 9, Runnable::run).join();
    assertThat(linesOf(tally::writeTo)).contains("magpie_published_partial_timestamp_seconds 7.0");
  }

  @Test
  void aStaleAnswerIsWithdrawn() {
    assertThat(
            linesOf(
                page ->
                    LatestAnswer.write(page, result(4), Set.of(), 100, LatestAnswer.STALE_MS + 1)))
        .containsExactly("magpie_window_end_timestamp_seconds 5.0");
  }

  @Test
  void aPartialWindowBetweenTwoScrapesIsCountedOnce() {
    CompletableFuture<Void> gate = new CompletableFuture<>();
    ResultTally tally =
        new ResultTally(
            (from, to) ->
                (from == 4 ? completedFuture(null) : gate)
                    .thenApply(open -> List.of(Json.toBytes(result(from)))));
    tally.catchUp(0, 4, Runnable::run);
    tally.catchUp(0, 6, Runnable::run);
    tally.catchUp(0, 6, Runnable::run);
    gate.complete(null);
    assertThat(linesOf(tally::writeTo))
        .contains(
            "magpie_published_windows_total{status=\"complete\"} 2.0",
            "magpie_published_windows_total{status=\"partial\"} 1.0",
            "magpie_published_events_total 300.0");
  }

  @Test
  void aScrapeGoesOnWithoutResultsThatCannotBeRead() {
    ResultTally refused =
        new ResultTally(
            (from, to) -> {
              throw Refusal.unavailable("no storage");
            });
    ResultTally silent = new ResultTally((from, to) -> new CompletableFuture<>());
    for (ResultTally tally : List.of(refused, silent)) {
      tally.catchUp(0, 4, Runnable::run).join();
      assertThat(tally.latest()).isNull();
    }
  }

  @Test
  void aResultThatCannotBeReadHoldsUpNoLaterOneAndIsCountedOnceItCan() {
    AtomicBoolean readable = new AtomicBoolean();
    ResultTally tally =
        new ResultTally(
            (from, to) ->
                from == 5 && !readable.get()
                    ? CompletableFuture.failedFuture(Refusal.unavailable("no copy answers"))
                    : completedFuture(List.of(Json.toBytes(result(from)))));
    tally.catchUp(0, 4, Runnable::run).join();
    tally.catchUp(0, 7, Runnable::run).join();
    assertThat(tally.latest()).isEqualTo(result(7));
    assertThat(linesOf(tally::writeTo)).contains("magpie_published_events_total 300.0");

    readable.set(true);
    tally.catchUp(0, 7, Runnable::run).join();
    assertThat(tally.latest()).isEqualTo(result(7));
    assertThat(linesOf(tally::writeTo)).contains("magpie_published_events_total 400.0");
  }

  @Test
  void theResultsOnBothSidesOfALostOneAreCounted() {
    ResultTally tally =
        new ResultTally(
            (from, to) -> {
              if (from == 6) {
                throw new Refusal(Refusal.EXPIRED, null, "the result of window 6 is lost");
              }
              return completedFuture(List.of(Json.toBytes(result(from))));
            });
    tally.catchUp(0, 4, Runnable::run).join();
    tally.catchUp(0, 7, Runnable::run).join();
    assertThat(linesOf(tally::writeTo)).contains("magpie_published_events_total 300.0");
  }

  /** Window 5 is partial, and window 2 is cut short. */
  private static WindowResult result(long window) {
    WindowResult.Tree tree = new WindowResult.Tree("flat", 1);
    return new WindowResult(
        window,
        window * 1000,
        window * 1000 + 1000,
        window == 5 ? WindowResult.PARTIAL : WindowResult.COMPLETE,
        window == 5 ? List.of(3) : List.of(),
        window == 2,
        100,
        0,
        0,
        0,
        new WindowResult.Sources(9, 1, List.of("api-17")),
        List.of(
            new Merchant("a", 50, 50, 50, true),
            new Merchant("b", 20, 20, 22, true),
            new Merchant("c", 10, 10, 35, false)),
        7,
        List.of(),
        new WindowResult.Fold(tree, tree));
  }

  private static List<String> linesOf(Consumer<Page> writer) {
    Page page = new Page();
    writer.accept(page);
    return new String(page.toBytes(), UTF_8).lines().filter(line -> !line.startsWith("#")).toList();
  }
}
