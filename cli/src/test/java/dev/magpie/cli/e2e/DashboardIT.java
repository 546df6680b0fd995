package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Merchant;
import dev.magpie.server.security.Scope;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The dashboard in Chromium, on real clusters. What it shows is held to what the API says. */
@EndToEnd
class DashboardIT {
  private static final String MARKUP = "<img src=//evil.example/x onerror=alert(1)>";
  private static final List<String> HOSTILE =
      List.of(
          MARKUP, "</td><script>alert(1)</script>", "__proto__", "..", "a&q=b#c%", "W".repeat(128));
  private static final String REVERSING = "pay\u202Egro.evil\n";
  private static final long HOUR_MS = 3_600_000;
  private static final String NAMES = "#ranking tbody .name";

  @BeforeAll
  static void needsChromium() {
    Browser.assumeInstalled();
  }

  @Test
  void anOperatorWatchesExploresAndSeesEveryOutage() throws Exception {
    try (Rig rig = new Rig(3, 16);
        Browser page = new Browser(rig.node(1).url())) {
      rig.cluster.start();
      rig.awaitWhole();
      // The page must go by the node's clock: by this one, every result is an hour overdue.
      page.skewClock(HOUR_MS);
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        followsTheStream(page);
        long window = save(rig, 0, hostileEvents(System.currentTimeMillis()));
        long late = save(rig, 1, hostileEvents(System.currentTimeMillis() - HOUR_MS));
        rig.awaitPublished(Math.max(window, late) + 1);
        WindowResult result = rig.sameOnEveryNode(window);
        showsTheResultAndHostileNamesAsText(page, result);
        worksByKeyboardAndLinks(page, window);
        breaksAMerchantAndItsSourceDownByRegion(page, window);
        sumsARange(page, rig, window);
        showsTreesAndNodes(page, result);
        fitsAPhoneInEitherTheme(page, window);

        page.follow("at=" + late);
        page.await(
            ".alert.redated", "Heavily redated", whole(rig.sameOnEveryNode(late).redatedEvents()));
        page.photograph("redated");
        page.assertQuietAndAtHome(false);

        showsADelay(page, rig);
        showsALostConnectionAndResumes(page, rig);
        page.assertQuietAndAtHome(true);
      }
    }
  }

  @Test
  void aFindingHasTheFiguresOfTheWindowsThatAreShown() throws Exception {
    try (Rig rig = new Rig(1, 16);
        Browser page = new Browser(rig.node(1).url())) {
      rig.cluster.start();
      rig.awaitWhole();
      long from = rig.now();
      long to = from;
      for (int batch = 0; batch < 3; batch++) {
        long timeMs = System.currentTimeMillis();
        List<Event> events =
            new ArrayList<>(Collections.nCopies(3000, new Event(timeMs, "m", "r", 9)));
        events.addAll(Collections.nCopies(100 + batch, new Event(timeMs, "broken", "r", 9, true)));
        to = save(rig, batch, events);
      }
      assertThat(rig.sameOnEveryNode(to).suspects().get(0).lower()).isEqualTo(102);

      page.open("at=" + to);
      page.await("#incidents", "broken", "102 failed of at most 102 in this window");
      page.follow("from=" + from + "&to=" + to);
      page.await("#incidents", "303 of 9,303 requests");
      // On a slow machine the batches lie so far apart that they are several findings.
      eventually(
          () ->
              assertThat(
                      page.texts("#incidents .evidence").stream()
                          .mapToLong(text -> Long.parseLong(text.replaceAll("(?s) .*", "")))
                          .sum())
                  .isEqualTo(303));
    }
  }

  @Test
  void aWindowThatWasPublishedAsCompleteIsShownAsLackingOnceItsRequestsCome() throws Exception {
    try (Rig rig = new Rig(1, 16);
        Browser page = new Browser(rig.node(1).url())) {
      rig.cluster.start();
      rig.awaitWhole();
      long window = rig.now() + 2;
      rig.awaitPublished(window + 3);
      assertThat(rig.sameOnEveryNode(window).cutShort()).isFalse();
      Event event = new Event(rig.layout.startOf(window), "shop", "eu", 7000);
      rig.awaitPublished(save(rig, 0, Collections.nCopies(1234, event)));

      page.open("at=" + window);
      page.await(".alert.cut-short", "this window", "1,234 requests of this time came late");
      assertThat(page.text("#moment")).doesNotContain("Complete");
      page.photograph("came-late");
      page.follow("from=" + (window - 1) + "&to=" + (window + 1));
      page.await(".alert.cut-short", "1 window of this range", "1,234 requests of this time");
      page.assertQuietAndAtHome(false);
    }
  }

  @Test
  void clocksThatDisagreeWithTheClustersTimeAreShownUntilTheyAreMended() throws Exception {
    try (Rig rig = new Rig(3, 16);
        Browser page = new Browser(rig.node(1).url())) {
      ClockIT.startWithMovableClocks(rig);
      page.open("");
      page.await("#connection", "Live");
      ClockIT.setClocks(rig, HOUR_MS);
      page.await("#alerts", "disagrees with its clocks", "1h ahead");
      ClockIT.setClocks(rig, 0);
      eventually(() -> assertThat(page.text("#alerts")).doesNotContain("clocks"));
    }
  }

  /** The browser's clock and the node's are an hour ahead, and the node tells an old time. */
  @Test
  void delaysAreJudgedByTheClustersTimeWhateverTheClocksSay() throws Exception {
    try (Rig rig = new Rig(3, 16);
        Browser page = new Browser(rig.node(1).url())) {
      rig.cluster.start();
      rig.awaitWhole();
      page.skewClock(HOUR_MS);
      page.runBeforeEachPage(
          """
          const realGet = Headers.prototype.get;
          Headers.prototype.get = function (name) {
            if (name === "Date") return new Date(Date.now()).toUTCString();
            return name === "Magpie-Time" ? realGet.call(this, name) - 600_000 : realGet.call(this, name);
          };
          """);
      page.open("");
      page.awaitWindowAfter(rig.now() + 2);
      page.await("#connection", "Live");

      rig.node(2).pause();
      rig.node(3).pause();
      page.await("#connection", "Delayed");
      rig.node(2).resume();
      rig.node(3).resume();
    }
  }

  @Test
  void aPartialWindowIsUnmistakable() throws Exception {
    try (Rig rig = Rig.withThreeVoters(6, 16);
        Browser page = new Browser(rig.node(1).url())) {
      rig.assignRoles(
          "voter storage ingest api", "voter", "voter", "storage shard", "storage shard", "shard");
      WaitingIT.allowPartialResults(rig);
      rig.cluster.start();
      rig.awaitWhole();
      page.open("");
      page.awaitWindowAfter(0);

      // Without a majority of voters, nobody can take over a dead node's shards.
      rig.node(2).kill();
      rig.node(3).kill();
      LocalNode lost = rig.node("n6".equals(rig.status().publisher()) ? 5 : 6);
      lost.kill();
      page.awaitWindowAfter(rig.now());
      page.await(".alert.partial", "Partial window");
      page.click("#pause");
      page.await("#pause", "Go live");

      long window = page.window();
      List<Integer> missing = rig.sameOnEveryNode(window).missingShards();
      page.await(
          ".alert.partial",
          missing.size() + " of 256 shards are missing",
          "shards " + missing.get(0) + "–");
      assertThat(page.run("return document.title")).asString().contains("⚠");
      // Whatever the map's layout, the crossed-out cells must be those shards in reading order.
      assertThat(
              page.run(
                  """
                  const map = document.querySelector('.alert.partial .shards');
                  const columns = Math.ceil(map.viewBox.baseVal.width / 10);
                  return [...Array(256).keys()].filter(shard => map.querySelector('.away').isPointInFill(
                    new DOMPoint(shard % columns * 10 + 4, Math.floor(shard / columns) * 10 + 4)));
                  """))
          .hasToString(missing.toString());
      page.photograph("partial");

      page.press("3");
      page.await("#nodes tbody", lost.id() + "\tDown");
      page.await(".groups .partial", "not served");
      page.photograph("nodes-down");
      page.assertQuietAndAtHome(true);
    }
  }

  @Test
  void aPartialWindowIsNotCalledExact() throws Exception {
    try (Rig rig = Rig.withThreeVoters(6, 16);
        Browser page = new Browser(rig.node(1).url())) {
      rig.assignRoles(
          "voter storage ingest api", "voter", "voter", "storage shard", "storage shard", "shard");
      WaitingIT.allowPartialResults(rig);
      rig.cluster.start();
      rig.awaitWhole();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        page.open("");
        page.await("#tiles", "every count is exact");

        rig.node(2).kill();
        rig.node(3).kill();
        rig.node("n6".equals(rig.status().publisher()) ? 5 : 6).kill();
        page.await("#tiles", "true counts may be higher", "for the included events only");
        page.await("#ranking", "Everything else");
        assertThat(page.text("#ranking")).doesNotContain("exact");
        page.photograph("partial-tiles");
      }
    }
  }

  @Test
  void lostResultsAreNamedAndTheOthersAreShown() throws Exception {
    try (Rig rig = new Rig(3, 16);
        Browser page = new Browser(rig.node(1).url())) {
      long lost = DamagedJournalIT.giveUpEveryCopy(rig);
      // The windows that were reserved at the crash count as lost too.
      eventually(() -> assertThat(rig.readers().readOnce(NodeApi::latest)).isPresent());
      page.open("");
      page.await("#alerts", "Lost: ", "given up");
      page.awaitWindowAfter(rig.now());
      page.follow("at=" + lost);
      page.await("#alerts", "is lost");
    }
  }

  @Test
  void aResultThatExpiresWhileItIsAskedForIsNotCalledLost() throws Exception {
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.start();
      try (Browser page = new Browser(rig.node(1).url())) {
        page.open("");
        page.awaitWindowAfter(rig.now());
        long old = page.window() - 5000;
        page.run(
            """
            const real = window.fetch;
            const detail = `the result of window ${arguments[0]} has expired`;
            window.fetch = (url, options) => url.endsWith(`&to=${arguments[0]}`)
              ? Promise.resolve(Response.json({ detail }, { status: 410 }))
              : real(url, options);
            """,
            old);

        page.follow("at=" + old);

        page.await("#alerts", "it has expired");
        assertThat(page.text("#alerts")).doesNotContain("Lost: ");
      }
    }
  }

  @Test
  void anotherClusterAtThePagesAddressIsShownOnlyAfterAReload() throws Exception {
    try (Rig rig = new Rig(1, 16);
        Browser page = new Browser(rig.node(1).url())) {
      rig.cluster.start();
      page.open("");
      page.awaitWindowAfter(rig.now());

      rig.cluster.kill();
      page.await("#connection", "Disconnected");
      long last = page.window();
      rig.node(1).wipe();
      rig.cluster.start();
      rig.awaitPublished(rig.now());

      page.await("#outage", "reload");
      assertThat(page.text("#connection")).isEqualTo("Disconnected");
      assertThat(page.window()).isEqualTo(last);
      page.open("");
      page.awaitWindowAfter(last);
      page.await("#connection", "Live");
    }
  }

  @Test
  void aSecuredClusterGetsItsTokenFromAFormAndNeverFromALink() throws Exception {
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.secure();
      rig.cluster.start();
      String token = Files.readString(rig.cluster.secrets().token(Scope.READ)).strip();
      try (Browser page = new Browser(rig.node(1).url())) {
        page.open("");
        page.await("dialog", "needs a token");
        page.photograph("token");
        page.press(Files.readString(rig.cluster.secrets().token(Scope.INGEST)).strip(), Keys.ENTER);
        page.await("dialog", "was refused");
        assertThat(page.window()).isEqualTo(-1);
        page.press(token, Keys.ENTER);
        page.awaitWindowAfter(rig.now());

        page.open("view=nodes");
        page.await("#nodes", "publisher");
        assertThat(page.requests()).noneMatch(url -> url.contains(token));
        assertThat(page.run("return localStorage.length")).isEqualTo(0L);
        page.assertQuietAndAtHome(true);
      }
    }
  }

  private static void followsTheStream(Browser page) throws Exception {
    page.open("");
    page.await("#connection", "Live");
    page.await("#timeline-note", "Click for a window");
    // On a busy machine a result may be late. Only then may the page ask another node for it, and
    // move there. The window and the grace are the rig's.
    page.run(
        """
        const app = document.querySelector("script[type=module]").src;
        return import(new URL("live.js", app)).then(({ live, nowMs }) => {
          const realFetch = fetch;
          const isLate = () => nowMs() - (live.latest + 2) * 1000 > 300 + 1000;
          const [late, asked] = [new Set(), new Set()];
          let seen = live.latest;
          const noteLate = () => {
            for (let one = seen + 1; nowMs() - (one + 1) * 1000 > 300 + 1000; one++) late.add(one);
            seen = live.latest;
          };
          setInterval(noteLate, 20);
          // Those from before this test's own watch began.
          live.delaysMs.forEach((ms, one) => late.add(one));
          const isOfDelayed = (url) => {
            noteLate();
            return late.has(Number(url.split("v1/windows/")[1])) && !asked.has(url) && asked.add(url);
          };
          let mayMove = isLate();
          window.needless = [];
          window.fetch = (url, options) => {
            if (isLate() && url.endsWith(`v1/windows/${live.latest + 1}`)) mayMove = true;
            else if (mayMove && url.includes("v1/stream?")) mayMove = false;
            else if (!url.endsWith("v1/status") && !isOfDelayed(url)) needless.push(url);
            return realFetch(url, options);
          };
        });
        """);
    int asked = page.requests().size();
    page.awaitWindowAfter(page.window() + 2);
    assertThat(page.run("return needless")).isEqualTo(List.of());
    assertThat(page.requests().stream().skip(asked))
        .filteredOn(url -> url.contains("/v1/"))
        .allMatch(url -> url.matches(".*/v1/(status|windows/\\d+|stream\\?from=\\d+)"));
  }

  private static void showsTheResultAndHostileNamesAsText(Browser page, WindowResult result)
      throws Exception {
    page.open("at=" + result.window());
    page.awaitWindow(result.window());
    List<Merchant> top = result.topMerchants();
    assertThat(page.texts(NAMES))
        .containsAll(HOSTILE)
        .containsExactlyElementsOf(
            top.stream()
                .map(m -> m.merchant().replace(REVERSING, "pay‹202E›gro.evil‹000A›"))
                .toList());
    assertThat(page.texts("#ranking tbody td:nth-child(3)"))
        .containsExactlyElementsOf(top.stream().map(m -> whole(m.count())).toList());
    assertThat(page.texts("#ranking .yes"))
        .hasSize((int) top.stream().filter(Merchant::certain).count());
    long rest = result.events() - top.stream().mapToLong(Merchant::count).sum();
    page.await("#ranking tfoot", "Everything else", whole(rest), whole(result.unlistedUpper()));
    page.await("#regions", MARKUP);
    assertThat(page.texts("main img, main script")).isEmpty();
    page.photograph("hostile");
  }

  private static void worksByKeyboardAndLinks(Browser page, long window) throws Exception {
    page.press(Keys.ARROW_LEFT);
    page.awaitWindow(window - 1);
    page.press(Keys.ARROW_RIGHT);
    page.awaitWindow(window);
    page.press("/", "A&Q=b#");
    eventually(() -> assertThat(page.texts(NAMES)).containsExactly("a&q=b#c%"));
    page.press(Keys.ARROW_DOWN, Keys.ENTER);
    page.await("#detail h2", "a&q=b#c%");

    page.open(page.fragment());
    page.awaitWindow(window);
    assertThat(page.texts(NAMES)).containsExactly("a&q=b#c%");
    page.await("#detail", "a&q=b#c%", "500 requests");
    page.press(Keys.ESCAPE);
    eventually(() -> assertThat(page.texts("#detail")).isEmpty());

    page.press(Keys.SPACE);
    page.awaitWindowAfter(window);
    page.press(Keys.SPACE);
    page.await("#pause", "Go live");
    assertThat(page.fragment()).contains("at=" + page.window());
  }

  private static void breaksAMerchantAndItsSourceDownByRegion(Browser page, long window)
      throws Exception {
    page.follow("at=" + window + "&merchant=__proto__");
    page.await("#breakdown tbody", MARKUP, "500", "900 µs");
    page.click("#breakdown a[href*=intruder]");
    page.await("#breakdown tbody", MARKUP, "3,500", "900 µs");
    page.await("#breakdown .counterparts", "Top merchants", "14%");
  }

  private static void sumsARange(Browser page, Rig rig, long window) throws Exception {
    long events = 0;
    for (long each : LongStream.rangeClosed(window - 1, window + 1).toArray()) {
      events += rig.sameOnEveryNode(each).events();
    }
    page.follow("from=" + (window - 1) + "&to=" + (window + 1));
    page.await("#tiles", whole(events) + " in all");
    page.drag("#traffic .u-over", -100, 500);
    eventually(
        () -> assertThat(page.fragment()).isEqualTo("from=" + window + "&to=" + (window + 1)));
    page.await("#moment", "2 windows");
    page.press("r", Keys.ENTER);
    eventually(() -> assertThat(page.texts("dialog")).isEmpty());
    assertThat(page.fragment()).isEqualTo("from=" + window + "&to=" + (window + 1));

    page.follow("span=1h&merchant=..");
    page.await("#timeline-note", "In steps of");
    page.await("#detail", "The truth lies within the band");
  }

  private static void showsTreesAndNodes(Browser page, WindowResult result) throws Exception {
    page.follow("at=" + result.window());
    page.press("2");
    for (WindowResult.Tree tree : List.of(result.fold().counters(), result.fold().latency())) {
      page.await("#trees", tree.shape() + ", depth " + tree.depth());
      for (WindowResult.Level level : tree.levels()) {
        page.await("#trees tbody", whole(level.sizeOut()));
      }
    }
    page.press("3");
    page.await("#nodes", "n1", "n2", "n3", "publisher", "240–255");
  }

  private static void fitsAPhoneInEitherTheme(Browser page, long window) throws Exception {
    page.resize(360, 740);
    for (String view : List.of("overview", "trees", "nodes")) {
      page.follow("view=" + view + "&at=" + window);
      page.await("#" + view + " h2", "e");
      String background = "return getComputedStyle(document.body).backgroundColor";
      Object before = page.run(background);
      page.press("t");
      assertThat(page.run(background)).isNotEqualTo(before);
      String overflowing =
          "return [...document.querySelectorAll('html, #ranking, .card')].filter(e => e.scrollWidth > e.clientWidth + 1).map(e => e.id || e.className)";
      eventually(() -> assertThat(page.run(overflowing)).isEqualTo(List.of()));
      page.photograph("phone-" + view);
    }
    page.follow("at=" + window + "&merchant=__proto__");
    page.await("#breakdown thead", "p99.9");
    page.run("document.getElementById('detail').scrollTop = 10_000");
    assertThat(
            page.run(
                """
                const top = (selector) => document.querySelector(selector).getBoundingClientRect().top;
                return top("#detail .close") >= top("#detail");
                """))
        .isEqualTo(true);
    page.photograph("phone-merchant");
    page.resize(1440, 900);
  }

  /** Alone, the page's node is alive but can publish nothing. */
  private static void showsADelay(Browser page, Rig rig) throws Exception {
    page.follow("");
    page.await("#connection", "Live");
    rig.node(2).pause();
    rig.node(3).pause();
    long held = rig.now() + 1;
    // Long enough for that window, and not only the one before, to count as delayed.
    eventually(() -> assertThat(rig.now()).isGreaterThan(held + 6));
    page.await("#connection", "Delayed");
    page.await(".alert.delayed", "results are overdue", "Waiting for");
    page.await("#alerts", "2 of 3 nodes are down: n2, n3");
    page.photograph("delayed");
    rig.node(2).resume();
    rig.node(3).resume();
    page.awaitWindowAfter(held);
    page.await("#connection", "Live");
    page.follow("at=" + held);
    page.await(".alert.delayed", "this window arrived");
  }

  /** A paused node closes nothing, so only its silence gives it away. Then it dies outright. */
  private static void showsALostConnectionAndResumes(Browser page, Rig rig) throws Exception {
    page.follow("");
    page.await("#connection", "Live");
    rig.awaitVoters();
    rig.node(1).pause();
    page.awaitWindowAfter(rig.now() + 1);
    page.await("#connection", "Live");

    rig.node(2).pause();
    rig.node(3).pause();
    long missed = rig.now() + 2;
    page.await("#outage", "Connection lost");
    page.await("#connection", "Disconnected");
    page.photograph("lost");
    rig.node(1).kill();
    rig.node(1).start();
    rig.node(2).resume();
    rig.node(3).resume();
    page.awaitWindowAfter(missed);
    page.await("#connection", "Live");
    assertThat(page.text("#outage")).isEmpty();
    page.follow("at=" + missed);
    page.await("#tiles", whole(rig.sameOnEveryNode(missed).events()) + " in all");
  }

  private static List<Event> hostileEvents(long timeMs) {
    List<Event> events = new ArrayList<>();
    HOSTILE.forEach(
        name -> events.addAll(Collections.nCopies(500, new Event(timeMs, name, MARKUP, 900))));
    events.addAll(Collections.nCopies(500, new Event(timeMs, REVERSING, MARKUP, 900)));
    return events;
  }

  /** Returns the window in which the events count, once it is published. */
  private static long save(Rig rig, int sequence, List<Event> events) throws Exception {
    Receipt receipt = rig.save(rig.node(1), new BatchId("intruder", "s", sequence), events);
    long window =
        receipt.redated().isEmpty()
            ? rig.layout.windowOf(events.get(0).timeMs())
            : receipt.redated().get(0).window();
    rig.awaitPublished(window);
    return window;
  }

  private static String whole(long number) {
    return String.format(Locale.US, "%,d", number);
  }
}
