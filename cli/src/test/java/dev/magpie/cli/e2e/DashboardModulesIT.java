package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/**
 * The dashboard's modules in Chromium, with no cluster. scripted-cluster.js makes up the answers
 * and holds the clock still, so the outcomes do not depend on the machine's speed.
 */
@EndToEnd(cores = 2)
class DashboardModulesIT {
  private static final Map<String, String> TYPES =
      Map.of("html", "text/html", "js", "text/javascript", "css", "text/css");

  private interface Story {
    void tell(Browser page) throws Exception;
  }

  @BeforeAll
  static void needsChromium() {
    Browser.assumeInstalled();
  }

  @Test
  void changesAndSuspectsLeadThePageUntilTheyEnd() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const slow = { source: "api-17", kind: "slow", lower: 59, upper: 60, events_upper: 70, at_least_times: 21 };
              const failing = { kind: "region_failing", name: "eu", since: 990, usual: 0.002, now: 0.2 };
              const calm = { failed_events: 0, suspects: [], changes: [] };
              const full = { ...calm, suspects: [..."0123456789"].map((source) => ({ ...slow, source })) };
              test.cluster.oddResults = {
                1000: { failed_events: 400, suspects: [slow], changes: [failing] },
                500: { ...calm, suspects: [slow] }, 501: full, 502: full, 503: full,
                1001: calm, 1002: { ...calm, cut_short: true }, 1003: calm, 1004: calm,
              };
              return test.start();
              """);
          page.await("#incidents", "400 of 2,000", "Region failing", "20% failed, usually 0.2%");
          page.click("#incidents a[href*=source]");
          page.await("#detail", "api-17", "59 to 60 slow of at most 70", "Slow requests a second");
          page.await("#breakdown", "needs a token with the replay scope");
          assertThat(page.texts("dialog")).isEmpty();
          page.click("#detail .close");
          await(page, "location.hash", "\"#view=overview\"");

          page.run("test.cluster.publish(1001, 1002, 1003)");
          page.awaitWindow(1003);
          assertThat(page.texts("#incidents .chip")).containsExactly("Slow source");
          page.run("test.cluster.publish(1004)");
          page.await("#incidents h2", "No change or suspect found");
          page.await("#incidents .ended", "api-17", "Region failing");
          page.click("#incidents .ended a");
          page.awaitWindow(1000);

          page.follow("at=503");
          page.await("#incidents", "11 findings", "api-17");
          page.run(
              "[1005, 1006, 1007, 1008].forEach((w) => test.cluster.oddResults[w] = test.cluster.oddResults[w === 1005 ? 501 : 1001])");
          page.run("test.cluster.publish(1005, 1006, 1007, 1008)");
          page.follow("at=1008");
          page.await("#incidents .ended", "and 8 more");
          page.click("#incidents .ended button");
          page.await("#incidents .ended", "api-17");
          page.follow("from=995&to=1004");
          page.await("#incidents", "2 findings");
          for (long unknown : new long[] {1002, 900}) {
            page.follow("at=" + unknown);
            page.awaitWindow(unknown);
            assertThat(page.text("#incidents")).doesNotContain("No change");
          }
        });
  }

  @Test
  void aFindingInARangeHasTheFiguresOfAllItsWindows() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const failing = (n) => ({ changes: [], suspects: [{ source: "api-7", kind: "failed", lower: n, upper: n, events_upper: n, at_least_times: 21 }] });
              test.cluster.oddResults = { 999: failing(355), 1000: failing(44) };
              return test.start();
              """);
          page.follow("from=999&to=1000");
          page.await("#incidents", "399 failed of at most 399");
          page.follow("");
          page.await("#incidents", "44 failed of at most 44", "in this window");
          page.run("test.cluster.publish(1001)");
          page.await("#incidents", "399 failed of at most 399");
          page.run("test.cluster.oddResults[1002] = test.cluster.oddResults[1000]");
          page.run("test.cluster.publish(1002, 1003)");
          page.await("#incidents", "443 failed of at most 443 in the 3 windows that name it");
        });
  }

  @Test
  void aChangeThatAResultOnlyRepeatsHasTheTimeOfItsFigures() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const changes = [{ kind: "region_slow", name: "eu", since: 400, usual: 100_000, now: 545_900 }];
              const repeated = { changes, suspects: [], cut_short: true, sources: { behind_names: [] } };
              test.cluster.oddResults = { 500: repeated, 998: { changes, suspects: [] }, 999: repeated, 1000: repeated };
              return test.start();
              """);
          page.await("#incidents", ":38: p99 at least 545 ms");
          assertThat(page.texts("#region-charts .chip")).isEmpty();
          page.follow("at=500");
          page.await("#incidents", "In an earlier window: p99");
        });
  }

  @Test
  void aChangeThatAMarkedWindowProvesHasThatWindowsFigures() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const marked = (now) => ({
                changes: now ? [{ kind: "region_failing", name: "eu", since: 999, usual: 0.002, now }] : [],
                suspects: [], cut_short: true, sources: { behind_names: [] },
              });
              test.cluster.oddResults = { 998: marked(), 999: marked(0.1), 1000: marked(0.2) };
              return test.start();
              """);
          page.await("#incidents .evidence", "20% failed", "since");
          page.await("#region-charts .chip", "ailing");
          assertThat(page.text("#incidents .evidence")).startsWith("20% failed");
          page.follow("at=999");
          eventually(() -> assertThat(page.text("#incidents .evidence")).startsWith("10% failed"));
          page.follow("at=998");
          page.await("#incidents h2", "Nothing found in the requests that are included");
        });
  }

  @Test
  void inARangeAChangeShowsItsWorstWindowAndWhetherItStillLasts() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const suspect = { source: "api-7", kind: "failed", lower: 44, upper: 44, events_upper: 44, at_least_times: 21 };
              [0.1, 0.2, 0.2, 0.1, 0].forEach((now, i) => test.cluster.oddResults[996 + i] = {
                changes: now ? [
                  { kind: "region_failing", name: "eu", since: 996, usual: 0.002, now },
                  { kind: "sources_silent", name: "sources", since: 996, usual: 90, now: 80 - 100 * now },
                ] : [],
                suspects: now ? [suspect] : [],
              });
              return test.start();
              """);
          page.follow("from=996&to=999");
          page.await("#incidents", "3 findings", ":37: 20% failed", ":37: 60 report");
          assertThat(page.texts("#incidents small"))
              .hasSize(3)
              .allMatch(t -> t.matches("since .*:36.*"));
          page.follow("from=996&to=1000");
          eventually(
              () ->
                  assertThat(page.texts("#incidents small"))
                      .hasSize(3)
                      .allMatch(time -> time.matches(".*:36 – .*:40.*")));
          page.await("#incidents", ":37: 20% failed");
        });
  }

  @Test
  void aNewFindingComesBeforeManyOldOnesAndTakesNoFocusFromThem() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const surge = (name, since) => ({ kind: "merchant_surged", name, since, usual: 1, now: 500 });
              const old = Array.from({ length: 140 }, (_, i) => surge(`old-${i}`, 900));
              test.cluster.oddResults = {
                1000: { changes: old, suspects: [] },
                1001: { changes: [...old, surge("newcomer", 1001)], suspects: [] },
              };
              return test.start();
              """);
          page.await("#incidents", "140 findings");
          page.run("document.querySelector('#incidents a').focus(); test.cluster.publish(1001)");
          page.await("#incidents", "141 findings");
          assertThat(page.texts("#incidents a")).startsWith("newcomer", "old-0");
          assertThat(json(page, "document.activeElement.textContent")).isEqualTo("\"old-0\"");
        });
  }

  @Test
  void keysAndButtonsThatHaveNothingToDoDoNothing() throws Exception {
    onAPage(
        page -> {
          page.run("return test.start()");
          page.await("#ranking", "shop_12");
          page.run("document.getElementById('later').click()");
          assertThat(json(page, "location.hash")).isEqualTo("\"\"");

          page.follow("merchant=cafe");
          page.await("#detail", "cafe");
          page.press("j");
          assertThat(json(page, "document.activeElement.closest('#ranking')")).isEqualTo("null");
        });
  }

  @Test
  void onAPhoneTheHeaderAndTheLegendKeepTheirLinesAndAMerchantsChartComesFirst() throws Exception {
    onAPage(
        page -> {
          page.resize(360, 740);
          page.run(
              """
              test.cluster.down = ["n3"];
              window.box = (selector) => document.querySelector(selector).getBoundingClientRect();
              return test.start();
              """);
          page.await("#connection", "1 node down");
          await(page, "box('#help').top < box('h1').bottom", "true");
          await(
              page,
              "[...document.querySelectorAll('.legend li')].every((one) => one.offsetHeight < 24)",
              "true");
          page.photograph("phone-node-down");
          await(
              page,
              "document.documentElement.scrollWidth - document.documentElement.clientWidth",
              "0");

          page.follow("merchant=cafe");
          page.await("#breakdown", "needs a token");
          await(page, "box('#detail-charts').top < box('#breakdown').top", "true");
        });
  }

  @Test
  void everyChipHasEnoughContrastInEitherTheme() throws Exception {
    onAPage(
        page -> {
          Object tooFaint =
              page.run(
                  """
                  const pen = document.createElement("canvas").getContext("2d");
                  const luminance = (...layers) => {
                    layers.forEach((colour) => { pen.fillStyle = colour; pen.fillRect(0, 0, 1, 1); });
                    const [r, g, b] = [...pen.getImageData(0, 0, 1, 1).data].map((x) => ((x / 255 + 0.055) / 1.055) ** 2.4);
                    return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
                  };
                  return ["light", "dark"].flatMap((theme) => {
                    document.documentElement.dataset.theme = theme;
                    return ["complete", "partial", "cut-short", "delayed", "redated", "idle", "failing", "degraded"].filter((kind) => {
                      const chip = Object.assign(document.body.appendChild(document.createElement("span")), { className: `chip ${kind}` });
                      const { color, backgroundColor } = getComputedStyle(chip);
                      const ratio = luminance(getComputedStyle(document.body).backgroundColor, backgroundColor) / luminance(color);
                      return Math.max(ratio, 1 / ratio) < 4.5;
                    });
                  });
                  """);
          assertThat(tooFaint).isEqualTo(List.of());
        });
  }

  @Test
  void aSumThatFailsWhileNodesAreDownSaysSo() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              test.cluster.down = ["n2", "n3"];
              const scripted = fetch;
              window.fetch = async (url, options) => url.includes("v1/rollup")
                ? Response.json({ detail: "log summaries: no answer came in time" }, { status: 503 })
                : scripted(url, options);
              return test.start();
              """);
          page.follow("from=990&to=999");
          page.await(".alert.idle", "no answer for this time", "may need a node that is down");
        });
  }

  @Test
  void aMerchantWhoseEventsHaveExpiredIsNotSaidToHaveNone() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const scripted = fetch;
              const expired = { from: 900, to: 900, start_ms: 900_000, end_ms: 901_000, status: "partial", windows: 0, events: 0 };
              window.fetch = async (url, options) => url.includes("v1/query") ? Response.json(expired) : scripted(url, options);
              return test.start();
              """);
          page.follow("at=900&merchant=cafe");
          page.await("#breakdown", "not kept any longer");
          assertThat(page.text("#breakdown")).doesNotContain("No requests");
        });
  }

  @Test
  void theBusiestSixteenRegionsGetAChartAndAListOpensTheOthers() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const percentiles = [0.5, 0.99, 0.999].map((q) => ({ q, value_us: 5, lower_us: 5, upper_us: 5 }));
              const regions = Array.from({ length: 20 }, (_, i) => ({ region: `r${i + 10}`, events: 1000 * (i + 1), percentiles }));
              for (let window = 1; window <= 1000; window++) test.cluster.oddResults[window] = { regions };
              return test.start();
              """);
          page.await("#region-charts", "r14", "r29");
          assertThat(page.texts("#region-charts article"))
              .hasSize(16)
              .noneMatch(t -> t.contains("r13"));
          page.run(
              "Object.assign(document.getElementById('any-region'), { value: 'r10' }).dispatchEvent(new Event('change'))");
          page.await("#detail-heading", "r10");
        });
  }

  @Test
  void onFlatTrafficNoMerchantIsCalledCertainOrExact() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const top_merchants = Array.from({ length: 100 }, (_, i) => ({ merchant: `m${i}`, count: 8, lower: 2, upper: 14, certain: false }));
              test.cluster.oddResults[1000] = { top_merchants, unlisted_upper: 12 };
              return test.start();
              """);
          page.await("#tiles", "of 100 certain", "counts within ±6");
          assertThat(page.texts("#ranking .yes")).isEmpty();
          assertThat(page.text("#ranking tbody")).contains("−6 +6").doesNotContain("exact");
        });
  }

  @Test
  void longChartsSayThatTheyOmitEndedFindings() throws Exception {
    onAPage(
        page -> {
          page.run("location.hash = 'span=15m'; return test.start()");
          page.await("#incidents", "Choose shorter charts");
        });
  }

  @Test
  void theSumThatAYoungClusterOffersBeginsWithItsFirstWindow() throws Exception {
    onAPage(
        page -> {
          page.run("test.cluster.firstWindow = 990; return test.start()");
          page.await("#timeline-note", "Click for a window");
          page.press("r", Keys.ENTER);
          await(page, "location.hash", "\"#from=990&to=1000\"");
        });
  }

  /** In Berlin, 02:30 on that day is both 00:30 and 01:30 in UTC. */
  @Test
  void aSumKeepsItsTimesInTheHourThatOccursTwice() throws Exception {
    onAPage(
        page -> {
          page.setZone("Europe/Berlin");
          page.open("");
          long latest = Instant.parse("2026-10-25T01:45:00Z").getEpochSecond();
          page.run("return test.start(arguments[0])", latest);
          for (long from : List.of(latest - 900, latest - 900 - 3600)) {
            page.follow("from=" + from + "&to=" + (from + 59));
            page.await("#moment", "60 windows", "02:30:00");
            page.press("r");
            page.run("document.getElementById('range-to').value = '2026-10-25T02:32:00'");
            page.press(Keys.ENTER);
            await(page, "location.hash", "\"#from=%d&to=%d\"".formatted(from, from + 119));
          }
        });
  }

  /** It skips one window, as small suspects do. */
  @Test
  void aSuspectThatMayBeOlderThanTheChartsSaysSo() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const suspect = { source: "api-7", kind: "failed", lower: 44, upper: 44, events_upper: 44, at_least_times: 21 };
              for (let window = 1; window <= 1000; window++) {
                test.cluster.oddResults[window] = { changes: [], suspects: window >= 690 && window !== 701 ? [suspect] : [] };
              }
              return test.start();
              """);
          page.await("#incidents", ":42 or before");
          page.follow("at=900");
          page.await("#incidents", ":30");
          eventually(() -> assertThat(page.text("#incidents")).doesNotContain("or before"));
          page.follow("from=600&to=650");
          page.await("#incidents", "No change or suspect found");
        });
  }

  @Test
  void totalsAllowForDoubtfulSpans() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const percentiles = [0.5, 0.99, 0.999].map((q) => ({ q, value_us: 5, lower_us: 5, upper_us: 5 }));
              test.cluster.oddResults[1000] = { regions: [{ region: "eu", events: 2_000, doubtful_events: 30, percentiles }] };
              return test.start();
              """);
          page.await("#tiles", "2,000 in all; 30 may be repeats");
          page.await("#ranking tfoot", "400", "−30 +0");
        });
  }

  @Test
  void theNodesAreNotCalledReadyOnceNoneAnswers() throws Exception {
    onAPage(
        page -> {
          page.run("location.hash = 'view=nodes'; return test.start()");
          page.await("#nodes", "none down");
          page.await("#connection", "Live");
          page.run("window.fetch = () => new Promise(() => {}); test.cluster.endStream()");
          page.await("#outage", "Connection lost");
          assertThat(page.text("#nodes")).contains("not known").doesNotContain("none down");
        });
  }

  @Test
  void aWindowThatAnotherNodeHadInTimeLosesItsMark() throws Exception {
    onAPage(
        page -> {
          page.run("test.cluster.nowMs = 110_000; test.stayConnected()");
          await(page, "test.overdueMs()", "8000");
          // Its node catches up before the page has moved. The other had 102 in time, but not 101.
          page.run(
              """
              test.cluster.publish(101, 102, 109);
              Object.assign(test.cluster, { otherNodeIsAhead: true, arrivedThereMs: 106_000 });
              """);
          await(page, "[test.live.latest, ...test.live.delaysMs.keys()]", "[109,101]");
        });
  }

  @Test
  void aRangeWhoseFindingsWereNotReadDeniesNone() throws Exception {
    onAPage(
        page -> {
          page.run("return test.start()");
          page.follow("from=995&to=1000");
          page.awaitWindow(-1);
          for (int look = 0; look < 300; look++) {
            assertThat(page.text("#incidents")).doesNotContain("No change");
            Thread.sleep(100);
          }
          page.await("#moment", "6 windows", "Complete");
          page.await("#timeline-note", "Click for a window");
          assertThat(page.text("#incidents")).contains("not known").doesNotContain("No change");
        });
  }

  @Test
  void theFocusFollowsItsMerchantWhenTheListIsSortedAnew() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const merchant = (merchant, count) => ({ merchant, count, lower: count, upper: count });
              test.cluster.oddResults[1001] = { top_merchants: [merchant("cafe", 900), merchant("shop_12", 700)] };
              return test.start();
              """);
          page.await("#ranking", "shop_12");
          page.press("j");
          await(page, "document.activeElement.textContent", "\"shop_12\"");
          page.run("test.cluster.publish(1001)");
          page.awaitWindow(1001);
          assertThat(json(page, "document.activeElement.textContent")).isEqualTo("\"shop_12\"");
        });
  }

  @Test
  void aLinkShowsTheTimeThatItNamesOrSaysWhyNot() throws Exception {
    onAPage(
        page -> {
          page.run("location.hash = 'at=1970-01-01T00:15:00Z'; return test.start()");
          page.await("#moment", "window 900");
          page.follow("at=1970-01-01T01:15:07.5+01:00");
          page.await("#moment", "window 907");
          page.follow("at=-1m");
          page.await("#moment", "window 941");
          page.follow("from=-30s");
          await(page, "location.hash", "\"#from=971&to=1000\"");
          Map<String, String> problems =
              Map.of(
                  "at=yesterday", "“yesterday”",
                  "at=1970-01-01T00:15:00", "“1970-01-01T00:15:00”",
                  "at=1970-02-30T00:15:00Z", "“1970-02-30T00:15:00Z”",
                  "at=1799000000000", "“1799000000000”",
                  "window=900", "“window” is none of its fields",
                  "span=2h", "“2h”",
                  "to=900", "no from",
                  "at=900&from=1&to=2", "both one window and a range",
                  "from=950&to=900", "ends before it begins");
          for (Map.Entry<String, String> problem : problems.entrySet()) {
            page.follow(problem.getKey());
            page.await("#alerts", "This link cannot be shown", problem.getValue());
            await(page, "document.getElementById('overview').hidden", "true");
          }
          page.follow("from=2000&to=2100");
          page.await("#alerts", "it has not been published yet");
        });
  }

  @Test
  void aPageMovesOnFromANodeWithoutTheRoleApi() throws Exception {
    onAPage(
        page -> {
          page.run("test.cluster.nowMs = 101_600; test.cluster.roles = []; test.stayConnected()");
          await(page, "[test.live.node, test.live.latest, test.live.lost]", "[\"n2\",100,null]");
        });
  }

  @Test
  void aPageThatIsOpenedDuringAStallMarksTheWindowsThatItAwaited() throws Exception {
    onAPage(
        page -> {
          page.run("test.cluster.nowMs = 110_000; test.stayConnected()");
          await(page, "test.overdueMs()", "8000");
          page.run("test.cluster.publish(100, 101, 102, 109)");
          await(page, "test.live.latest", "109");
          // Window 100 was published before the page was opened, and 109 has come in time.
          await(page, "[...test.live.delaysMs]", "[[101,8000],[102,7000]]");
        });
  }

  /** The results resume while no stream is open, and the next one begins after them. */
  @Test
  void aWindowThatWasOverdueWhenTheStreamEndedStaysMarked() throws Exception {
    onAPage(
        page -> {
          page.run("test.cluster.nowMs = 107_000; test.stayConnected()");
          await(page, "test.overdueMs()", "5000");
          page.run("test.cluster.latestWindow = 106; test.cluster.endStream()");
          await(page, "test.live.latest", "106");
          await(page, "[...test.live.delaysMs]", "[[101,5000],[102,4000]]");
        });
  }

  @Test
  void aPageThatIsOpenedAtANodeThatIsBehindBlamesNoEarlierWindow() throws Exception {
    onAPage(
        page -> {
          page.run("test.cluster.nowMs = 110_000; test.stayConnected()");
          await(page, "test.overdueMs()", "8000");
          page.run("test.cluster.latestWindow = 102; test.cluster.otherNodeIsAhead = true");
          await(page, "test.live.latest", "102");
          assertThat(json(page, "[...test.live.delaysMs]")).isEqualTo("[]");
        });
  }

  /** Unlike a node that is behind, the other node got the results late too. */
  @Test
  void aPageThatMovesJustAsAStallEndsKeepsTheMarksOfItsWindows() throws Exception {
    onAPage(
        page -> {
          page.run("test.cluster.nowMs = 110_000; test.stayConnected()");
          await(page, "test.overdueMs()", "8000");
          page.run(
              "Object.assign(test.cluster, {latestWindow: 102, otherNodeIsAhead: true, arrivedThereMs: 110_000})");
          await(page, "test.live.latest", "102");
          assertThat(json(page, "[101, 102].map(window => test.live.delaysMs.get(window))"))
              .isEqualTo("[8000,7000]");
        });
  }

  @Test
  void anAnswerThatLacksRequestsIsNeitherCompleteNorExactAndGivesNoUpperBound() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              test.cluster.oddResults = {
                990: { cut_short: true, sources: { behind: 12, behind_names: ["api-17", "api-90"] } },
                993: { status: "partial", missing_shards: [3] },
                996: { sampled_events: 40 },
              };
              return test.start();
              """);
          page.await("#alerts", "1 window cut short", "1 window with shards missing");
          Map<String, String> banners =
              Map.of(
                  "at=990", "Still awaited: api-17, api-90 and 10 more",
                  "from=985&to=991", "Cut short: 1 window of this range",
                  "at=993", "Partial window",
                  "at=996", "Sampled: 40 requests of 2,000");
          for (Map.Entry<String, String> banner : banners.entrySet()) {
            page.follow(banner.getKey() + "&merchant=small");
            page.await("#alerts", banner.getValue());
            page.await("#detail-heading", "At least 20 requests. There is no upper bound");
            assertThat(page.text("#moment, #tiles, #ranking").toLowerCase(Locale.ROOT))
                .as(banner.getKey())
                .doesNotContain("complete", "exact");
          }
          page.follow("at=991");
          page.await("#moment", "Complete");
          assertThat(page.texts("#ranking td.change")).containsOnly("n/a");
        });
  }

  @Test
  void aBacklogMarksTheWindowsOfItsOutageInTheLiveCharts() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              test.cluster.lateEvents = { 980: 700, 981: 800, 982: 900 };
              test.cluster.oddResults = { 995: { redated_events: 1_900 } };
              return test.start();
              """);
          page.await("#alerts", "3 windows cut short");
          page.follow("at=981");
          page.await(".alert.cut-short", "800 requests of this time came late");
          page.follow("at=983");
          page.await("#moment", "Complete");
          assertThat(page.texts("#ranking td.change")).containsOnly("n/a");
        });
  }

  @Test
  void aSearchFindsAPastedNameAndLooksUpAnUnlistedOneWithItsOwnBounds() throws Exception {
    onAPage(
        page -> {
          page.run("return test.start()");
          page.follow("q=cafe%20%E2%80%8B");
          eventually(() -> assertThat(page.texts("#ranking tbody a")).containsExactly("cafe"));
          page.follow("q=shop_1");
          page.await("#ranking tbody", "shop_12", "Look up this exact name");
          assertThat(page.text("#ranking")).doesNotContain("is not in the top 100");
          page.click("#ranking td.empty a");
          page.await("#detail-heading", "shop_1", "20 to 22 requests");
          page.follow("merchant=CAFE");
          page.await("#detail-heading", "“cafe” is another merchant");

          page.await("#silent-regions", "sa");
          page.await("#region-charts article:last-child", "sa", "0 requests");
        });
  }

  @Test
  void deadNodesAreNamedOnEveryViewAndALinkLeadsToALiveOne() throws Exception {
    onAPage(
        page -> {
          page.run("test.cluster.roles = []; test.cluster.down = ['n3']; return test.start()");
          page.await("#alerts", "1 of 3 nodes is down: n3");
          page.await("#connection.down", "Live · 1 node down");
          page.await("#alerts", "moved to n2");
          page.click("#share");
          await(page, "window.copied", "\"http://n2.invalid/#at=1000\"");
          page.follow("view=nodes");
          page.await(".groups .delayed", "1 copy");

          page.follow("");
          page.run("test.cluster.nowMs += 8000");
          page.await(".alert.delayed", "Waiting for: n3, which is down");
          assertThat(page.text("#alerts, #moment")).doesNotContain("group-0", "Complete");
        });
  }

  /** Until its first stream, a page has only the browser's clock, which is an hour fast here. */
  @Test
  void aPageThatMovesBeforeItKnowsTheTimeStillMarksDelays() throws Exception {
    onAPage(
        page -> {
          page.run("test.cluster.nowMs = 3_701_600; test.cluster.roles = []; test.stayConnected()");
          await(page, "test.live.latest", "100");
          page.run("test.cluster.nowMs = 110_000");
          await(page, "test.overdueMs()", "8000");
          page.run("test.cluster.publish(101)");
          await(page, "test.live.latest", "101");
          assertThat(json(page, "[...test.live.delaysMs]")).isEqualTo("[[101,8000]]");
        });
  }

  /** The browser's clock is an hour fast, and a node that has just been paused states no time. */
  @Test
  void aPageKeepsTheClustersTimeIfItsNextStreamStatesNone() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const realGet = Headers.prototype.get;
              test.timesAsked = 0;
              Headers.prototype.get = function (name) {
                if (name !== "Magpie-Time") return realGet.call(this, name);
                return ++test.timesAsked === 1 ? "101600" : null;
              };
              test.cluster.nowMs = 3_701_600;
              test.stayConnected();
              """);
          await(page, "test.live.latest", "100");
          page.run("test.cluster.endStream()");
          await(page, "test.timesAsked > 1", "true");
          page.run("test.cluster.nowMs = 3_710_000");
          await(page, "test.overdueMs()", "8000");
        });
  }

  @Test
  void aMachineThatHasSleptMarksOnlyTheFirstSecondsOfItsSleep() throws Exception {
    onAPage(
        page -> {
          page.run("test.cluster.nowMs = 101_600; test.stayConnected()");
          await(page, "test.live.latest", "100");
          page.run(
              "test.cluster.nowMs = 9_001_600; test.cluster.latestWindow = 9000;"
                  + " test.cluster.endStream()");
          await(page, "test.live.latest", "9000");
          await(page, "Math.max(...test.live.delaysMs.keys())", "109");
        });
  }

  @Test
  void theChartOfAnUnlistedMerchantHasTheMarksOfWindowsAndOfSteps() throws Exception {
    onAPage(
        page -> {
          for (int step : new int[] {1, 8}) {
            page.open("");
            eventually(
                () -> {
                  page.run("test.drawUnlistedMerchant(arguments[0])", step);
                  assertThat(json(page, "['redated', 'delayed'].map(test.timesMarked)"))
                      .as("in steps of %d", step)
                      .isEqualTo("[1,1]");
                });
          }
        });
  }

  @Test
  void labelFindingsLooseRowsAndUnprovenObjectivesSayOnlyWhatIsKnown() throws Exception {
    onAPage(
        page -> {
          page.run(
              """
              const sum = (lower, upper) => ({ lower, upper });
              const amounts = [{ unit: "USD", sum: sum("9007199254740993", "9007199254740999"), failed_sum: sum("9100", "9100") }];
              const found = { since: 990, window: 999, events: 70, amounts };
              test.cluster.oddResults[1000] = { changes: [
                { ...found, kind: "label_failing", name: "network=visa", usual: 0.05, now: 0.4 },
                { ...found, kind: "label_failing", name: "version=v1", usual: 0.05, now: 0.1, since: 995 },
                { ...found, kind: "label_surged", name: "status=402", usual: 20, now: 1999, amounts: [] },
              ] };
              const range = { from: 990, to: 999, start_ms: 990_000, end_ms: 1_000_000, status: "complete", missing: [], cut_short: [] };
              const rows = Array.from({ length: 150 }, (_, i) => ({
                labels: { network: i === 149 ? "visa" : `n${i}` }, events: sum(300, 310), failed_events: sum(1, 4),
                percentiles: [], amounts, unlisted_unit_upper: "0",
              }));
              const slo = { name: "quick", where: {}, under_us: 1000, target: 0.999, period_ms: 36e5, listed_merchants: 0 };
              const answers = {
                "v1/labels": { keys: ["network", "slow"] },
                "v1/breakdown": { ...range, by: ["network"], events: 50_000, events_upper: 50_010, rows, unlisted_upper: 10 },
                "v1/slos": { slos: [slo] },
                "v1/slos/quick": {
                  ...range, slo, verdict: "unproven", cut_short: [{ from: 991, to: 992 }],
                  missing: [{ from: 995, to: 995, reason: "shards", shards: [3, 4] }],
                  events: sum(3000, 3001), bad_events: sum(1, 2), slow_events: 1, failed_events: 0,
                  good: sum(0.99933355, 0.99966677), burn: 1 / 3, budget_left: 2 / 3,
                },
              };
              const scripted = fetch;
              window.fetch = async (url, options) => {
                if (url.includes("slow")) return new Promise(() => (window.scan = options.signal));
                const answer = answers[url.split("?")[0]];
                return answer ? Response.json(answer) : scripted(url, options);
              };
              return test.start();
              """);
          page.await(
              "#incidents",
              "40% of its requests failed, usually 5%.",
              "70 requests, worth at least 9,007,199,254,740,993 USD. The failed ones were worth 9,100 USD.",
              "It had at least 1.99K requests a second, usually 20.");
          assertThat(page.texts("#incidents a"))
              .containsExactly("network=visa", "version=v1", "status=402");
          page.click("#incidents a[href*=network]");
          page.await("#split-rows tr.chosen", "visa", "300 – 310", "0.322% – 1.34%", "1 – 4");
          assertThat(page.fragment()).contains("from=990&to=999");
          assertThat(page.texts("#split-rows tbody tr")).hasSize(101);
          page.await("#split-rows .footnote", "50,000 – 50,010", "at most 10 requests");
          assertThat(page.text("#split-rows")).doesNotContain("exact");

          page.click("#split-keys [data-key=slow]");
          page.await("#split-rows", "Loading");
          page.click("#split-keys [data-key=slow]");
          page.await("#split-rows", "Show all 150 rows");
          assertThat(page.run("return scan.reason?.name")).isEqualTo("AbortError");
          page.click("#split-rows button");
          eventually(() -> assertThat(page.texts("#split-rows tbody tr")).hasSize(150));

          page.press("5");
          page.await(".standing", "Unproven", "66.6%", "0.334×", "99.9333% – 99.9667%");
          page.await(".doubts", "shards 3–4", "2 windows cut short");
          page.photograph("unproven");
        });
  }

  private static void onAPage(Story story) throws Exception {
    HttpServer files =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    files.createContext("/", DashboardModulesIT::serveFile);
    files.start();
    try (Browser page =
        new Browser(URI.create("http://127.0.0.1:" + files.getAddress().getPort()))) {
      page.open("");
      story.tell(page);
    } finally {
      files.stop(0);
    }
  }

  private static void serveFile(HttpExchange request) throws IOException {
    String path = request.getRequestURI().getPath();
    String name = path.equals("/") ? "index.html" : path.substring(path.lastIndexOf('/') + 1);
    try (request;
        InputStream file = DashboardModulesIT.class.getResourceAsStream(resourceOf(name))) {
      String type = TYPES.get(name.substring(name.lastIndexOf('.') + 1));
      if (file == null || type == null) {
        request.sendResponseHeaders(404, -1);
        return;
      }
      request.getResponseHeaders().add("Content-Type", type + "; charset=utf-8");
      request.sendResponseHeaders(200, 0);
      file.transferTo(request.getResponseBody());
    }
  }

  private static String resourceOf(String name) {
    if (name.equals("app.js")) {
      return "/scripted-cluster.js";
    }
    return name.startsWith("uPlot")
        ? "/META-INF/resources/webjars/uplot/1.6.30/dist/" + name
        : "/dev/magpie/server/api/dashboard/" + name.replace("real-", "");
  }

  private static void await(Browser page, String expression, String json) throws Exception {
    eventually(() -> assertThat(json(page, expression)).as(expression).isEqualTo(json));
  }

  private static String json(Browser page, String expression) {
    return String.valueOf(page.run("return JSON.stringify(" + expression + ")"));
  }
}
