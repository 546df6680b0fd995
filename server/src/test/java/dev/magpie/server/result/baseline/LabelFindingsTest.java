package dev.magpie.server.result.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Change;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.result.baseline.LabelledTraffic.Payment;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("UnnecessaryLambda")
class LabelFindingsTest {
  private static final int EVENTS = 5000;
  private static final Consumer<Payment> USUAL = payment -> {};
  private static final View DECLINES =
      View.of(Selection.of("network").where("status", Set.of("402")));

  // It has about 1.4% of the events, so 70 in a window.
  private static final int REFUNDS = 9;
  private static final Consumer<Payment> BAD_DEPLOY =
      payment -> payment.latencyUs *= payment.endpoint == REFUNDS ? 6 : 1;

  private final LabelledTraffic traffic = new LabelledTraffic(1);

  LabelFindingsTest() {
    traffic.mediansUs[REFUNDS] = 60_000;
  }

  private static List<String> titlesOf(List<Change> changes) {
    return changes.stream().map(one -> one.kind() + " " + one.name()).distinct().toList();
  }

  private void settle() {
    assertThat(traffic.run(6, EVENTS, USUAL)).isEmpty();
  }

  private void declineAmex(Payment payment, boolean fails) {
    if (payment.has("network", "amex") && traffic.dice.nextDouble() < 0.35 / 0.95) {
      payment.labels.put("status", "402");
    }
    payment.failed |= fails && payment.has("status", "402");
  }

  @Tag("slow")
  @ParameterizedTest
  @CsvSource({"1, 100", "2, 1000", "3, 3000", "4, 10000"})
  void halfAnHourOfOrdinaryTrafficShowsNothing(long seed, int events) {
    LabelledTraffic ordinary = new LabelledTraffic(seed);
    ordinary.views = List.of(View.LABELS, DECLINES, View.of(Selection.of("endpoint", "status")));
    assertThat(ordinary.next(events / 7, USUAL)).isEmpty();
    for (int window = 0; window < 180; window++) {
      int now = (int) (events * (1 + 0.4 * Math.sin(window / 20.0)));
      assertThat(ordinary.next(now, USUAL)).as("window %d", window).isEmpty();
    }
  }

  @Test
  void anEndpointThatGoesFrom60To360MsShowsInItsFirstWindowWithItsAmount() {
    settle();
    List<Change> found = traffic.next(EVENTS, BAD_DEPLOY);
    assertThat(titlesOf(found)).containsExactly("label_slow endpoint=/e9");
    Change slow = found.get(0);
    List<Payment> refunds = traffic.last.stream().filter(one -> one.endpoint == REFUNDS).toList();
    assertThat(slow.q()).isEqualTo(0.5);
    assertThat(slow.usual()).isBetween(50_000.0, 70_000.0);
    assertThat(slow.now()).isBetween(280_000.0, 440_000.0);
    assertThat(slow.window()).isEqualTo(slow.since()).isEqualTo(traffic.window);
    assertThat(slow.events()).isEqualTo(refunds.size());
    assertThat(slow.amounts())
        .singleElement()
        .satisfies(
            usd ->
                assertThat(usd.sum().lower())
                    .isEqualTo(usd.sum().upper())
                    .isEqualTo(refunds.stream().mapToLong(one -> one.amount).sum()));

    assertThat(traffic.run(100, EVENTS, BAD_DEPLOY))
        .hasSize(100)
        .allMatch(one -> one.since() == slow.since());
    assertThat(traffic.next(EVENTS, USUAL)).isEmpty();
  }

  @Test
  void declinesThatAreFailuresNameTheirNetworkWithoutAView() {
    Consumer<Payment> usual = payment -> payment.failed |= payment.has("status", "402");
    assertThat(traffic.run(6, EVENTS, usual)).isEmpty();
    List<Change> found = traffic.next(EVENTS, payment -> declineAmex(payment, true));
    assertThat(titlesOf(found))
        .contains("label_failing network=amex")
        .noneMatch(title -> title.matches(".*(visa|mc)"));
    long lost =
        traffic.last.stream()
            .filter(one -> one.failed && one.has("network", "amex"))
            .mapToLong(one -> one.amount)
            .sum();
    assertThat(found)
        .filteredOn(one -> one.name().equals("network=amex"))
        .singleElement()
        .satisfies(
            amex ->
                assertThat(amex.amounts())
                    .singleElement()
                    .satisfies(usd -> assertThat(usd.failedSum().lower()).isEqualTo(lost)));
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void declinesThatAreOnlyAStatusNameTheirNetworkByOneView(boolean filtered) {
    traffic.views =
        List.of(View.LABELS, filtered ? DECLINES : View.of(Selection.of("status", "network")));
    settle();
    assertThat(titlesOf(traffic.next(EVENTS, payment -> declineAmex(payment, false))))
        .containsExactly("label_surged network=amex,status=402");
  }

  @Test
  void aNewVersionIsComparedWithTheOthersAndItsRollbackEndsTheFinding() {
    settle();
    Consumer<Payment> canary =
        payment -> {
          if (traffic.dice.nextInt(100) == 0) {
            payment.labels.put("version", "v42");
            payment.failed = traffic.dice.nextBoolean();
          }
        };
    assertThat(titlesOf(traffic.next(EVENTS, canary))).containsExactly("label_failing version=v42");
    assertThat(traffic.run(20, EVENTS, canary))
        .filteredOn(one -> one.name().equals("version=v42"))
        .hasSize(20);
    assertThat(traffic.next(EVENTS, USUAL)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"label_slow", "label_failing"})
  void theValueAtFaultComesBeforeTheLargerOnesThatShareItsRequests(String kind) {
    Consumer<Payment> usual =
        payment -> {
          payment.labels.put("rack", "r" + traffic.dice.nextInt(12));
          payment.labels.put("shop", "s" + traffic.dice.nextInt(12));
          payment.labels.put("pool", "p" + traffic.dice.nextInt(20));
        };
    assertThat(traffic.run(12, 4 * EVENTS, usual)).isEmpty();
    Consumer<Payment> incident =
        payment -> {
          if (payment.has("pool", "p7")) {
            payment.latencyUs *= kind.equals("label_slow") ? 100 : 1;
            payment.failed |= kind.equals("label_failing");
          }
        };
    assertThat(titlesOf(traffic.next(4 * EVENTS, usual.andThen(incident))))
        .hasSize(20)
        .startsWith(kind + " pool=p7");
  }

  @Test
  void aGoodDeployAndItsRollbackRaiseNothing() {
    settle();
    for (double share : List.of(0.02, 0.2, 1.0, 0.0)) {
      Consumer<Payment> deploy =
          payment ->
              payment.labels.put("version", traffic.dice.nextDouble() < share ? "v42" : "v41");
      assertThat(traffic.run(15, EVENTS, deploy)).as("a share of %s", share).isEmpty();
    }
  }

  @Test
  void valuesThatVanishAndARiseOfAllTrafficRaiseNothing() {
    settle();
    assertThat(traffic.run(5, EVENTS, payment -> payment.dropped = payment.has("network", "visa")))
        .isEmpty();
    assertThat(traffic.run(2, 5 * EVENTS, USUAL)).isEmpty();
  }

  @Test
  void aBacklogMakesNothingSurgeButTheSameEventsOnTimeDo() {
    settle();
    Consumer<Payment> flood =
        payment ->
            payment.labels.compute(
                "status",
                (key, old) -> traffic.dice.nextBoolean() && !payment.failed ? "402" : old);
    traffic.backlog = EVENTS + 200;
    assertThat(traffic.next(2 * EVENTS, flood)).isEmpty();
    traffic.backlog = 0;
    assertThat(titlesOf(traffic.next(2 * EVENTS, flood)))
        .containsExactly("label_surged status=402");
  }

  @Test
  void aWindowThatLacksTheEndpointsEventsRepeatsItsFinding() {
    settle();
    List<Change> found = traffic.next(EVENTS, BAD_DEPLOY);
    traffic.mayLackEvents = true;
    assertThat(traffic.next(EVENTS, payment -> payment.dropped = payment.endpoint == REFUNDS))
        .isEqualTo(found)
        .isNotEmpty();
  }

  @Test
  void aFindingThatOnlyMayLastKeepsTheWindowOfItsFigures() {
    settle();
    List<Change> found = traffic.next(EVENTS, payment -> payment.failed |= payment.endpoint == 1);
    Change cause = found.get(0);
    assertThat(cause.kind() + " " + cause.name()).isEqualTo("label_failing endpoint=/e1");

    traffic.mayLackEvents = true;
    for (int i = 0; i < 3; i++) {
      assertThat(traffic.next(EVENTS * 2 / 3, USUAL)).contains(cause);
      traffic.readBaselineBack();
    }
    traffic.mayLackEvents = false;
    assertThat(traffic.next(EVENTS, USUAL)).isEmpty();
  }

  private static List<Payment> ofShop(String shop, int count, long latencyUs, boolean failed) {
    Payment payment = new Payment();
    payment.labels.put("shop", shop);
    payment.latencyUs = latencyUs;
    payment.failed = failed;
    return Collections.nCopies(count, payment);
  }

  /** The first group has 1,100 busier shops, so it drops the shop's 36 quick successes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFindingsFigureHoldsOfTheEventsThatAGroupHasDropped(boolean fails) {
    List<Payment> crowded = new ArrayList<>(ofShop("x", 36, 100_000, false));
    for (int shop = 0; shop < 1100; shop++) {
      crowded.addAll(ofShop("s" + shop, 40, 100_000, false));
    }
    for (int i = 0; i < 8; i++) {
      assertThat(traffic.next(crowded, ofShop("x", 30, 100_000, false))).isEmpty();
    }
    assertThat(traffic.next(crowded, ofShop("x", 30, fails ? 100_000 : 900_000, fails)))
        .singleElement()
        .satisfies(
            found -> {
              if (fails) {
                assertThat(found.now()).isBetween(0.3, 30.0 / 66 + 1e-6);
              } else {
                assertThat(found.q()).isEqualTo(0.9);
              }
            });
  }

  @Test
  void idsAsLabelsKeepTheStateSmallAndHideNothing() {
    Consumer<Payment> ids =
        payment -> {
          for (String key : List.of("request", "card", "order", "user")) {
            payment.labels.put(
                key,
                "x".repeat(100) + traffic.dice.nextInt(key.equals("request") ? 1 << 30 : 1000));
          }
        };
    assertThat(traffic.run(8, EVENTS, ids)).isEmpty();
    assertThat(traffic.baseline.bytes().length).isBetween(100_000, 160_000);
    assertThat(titlesOf(traffic.next(EVENTS, ids.andThen(BAD_DEPLOY))))
        .containsExactly("label_slow endpoint=/e9");
  }

  @Test
  void aFloodOfRareSlowValuesDoesNotHideALaterSlowOne() {
    int few = 500;
    assertThat(traffic.run(6, few, USUAL)).isEmpty();
    traffic.run(
        3,
        10 * few,
        payment -> {
          if (traffic.dice.nextInt(10) > 0) {
            payment.labels.put("endpoint", "/probe" + traffic.dice.nextInt(2000));
            payment.latencyUs = traffic.dice.nextLong(1L << 40);
          }
        });
    assertThat(traffic.run(3, few, USUAL)).isEmpty();

    Consumer<Payment> slow =
        payment -> {
          if (traffic.dice.nextInt(10) == 0) {
            payment.labels.put("endpoint", "/new");
            payment.latencyUs = 9_000_000;
          }
        };
    assertThat(titlesOf(traffic.next(few, slow))).contains("label_slow endpoint=/new");
  }

  @Test
  void aPublisherThatReadsTheBaselineBackFindsTheSame() {
    LabelledTraffic replaced = new LabelledTraffic(1);
    replaced.mediansUs[REFUNDS] = 60_000;
    for (int window = 0; window < 14; window++) {
      Consumer<Payment> incident = window < 6 || window > 11 ? USUAL : BAD_DEPLOY;
      replaced.mayLackEvents = traffic.mayLackEvents = window == 8;
      replaced.next(EVENTS, incident);
      replaced.readBaselineBack();
      assertThat(replaced.baseline.findings())
          .isEqualTo(traffic.next(EVENTS, incident))
          .hasSize(incident == USUAL ? 0 : 1);
      assertThat(replaced.baseline.bytes()).isEqualTo(traffic.baseline.bytes());
    }
  }

  @Test
  void theNextResultListsThemAlsoFromANewPublisher() {
    Windows results = new Windows(new Windows.Mix(20, 2, 100, 1, 0), 1);
    for (int i = 0; i < 7; i++) {
      WindowResult result = results.next(1000, request -> {});
      assertThat(result.changes()).isEmpty();
      results
          .baseline
          .labels()
          .observe(
              result.window(), traffic.rowsOf(result.window(), EVENTS, i < 6 ? USUAL : BAD_DEPLOY));
    }
    List<Change> listed = results.next(1000, request -> {}).changes();
    assertThat(titlesOf(listed)).containsExactly("label_slow endpoint=/e9");
    results.readBaselineBack();
    assertThat(results.next(1000, request -> {}).changes()).isEqualTo(listed);
  }
}
