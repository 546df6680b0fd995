package dev.magpie.server.result.baseline;

import static dev.magpie.server.result.baseline.BaselineTest.EVENTS;
import static dev.magpie.server.result.baseline.BaselineTest.MIX;
import static dev.magpie.server.result.baseline.BaselineTest.USUAL;
import static dev.magpie.server.result.baseline.BaselineTest.findingsIn;
import static dev.magpie.server.result.baseline.BaselineTest.settled;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.magpie.protocol.Change;
import dev.magpie.protocol.Version;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.result.baseline.Windows.Request;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The findings of windows with redated events. */
@SuppressWarnings("UnnecessaryLambda") // The incidents are combined as values.
class BacklogTest {
  private static final int MANY_WINDOWS = 20;

  /** One request in fifty goes to a merchant that was small. */
  private static final Consumer<Request> SURGE =
      r -> r.merchant = r.latencyUs % 50 == 0 ? 4000 : r.merchant;

  @ParameterizedTest
  @CsvSource({"300, false", "300, true", "5000, false", "100000, false", "100000, true"})
  void aBacklogMakesNoMerchantSurge(int size, boolean cutShort) {
    Windows windows = settled();
    windows.beforeAssessment = result -> cutShort ? BaselineTest.cutShort(result) : result;

    for (int part : List.of(size, size, size / 3)) {
      assertThat(windows.next(EVENTS + part, backlogOf(part)).changes()).isEmpty();
    }
  }

  @Test
  void aBacklogDoesNotBecomeTheUsualTraffic() {
    Windows windows = settled();
    Consumer<Request> silence = r -> r.dropped = r.region == 0 || r.merchant == 3;
    List<Change> expected = settled().next(EVENTS, silence).changes();
    windows.next(11 * EVENTS, backlogOf(10 * EVENTS));
    windows.next(11 * EVENTS, backlogOf(10 * EVENTS));

    List<Change> changes = windows.next(EVENTS, silence).changes();

    assertThat(expected).extracting(Change::name).containsExactly("r0", "sources", "m3");
    assertThat(changes)
        .usingRecursiveFieldByFieldElementComparatorOnFields("kind", "name", "usual")
        .isEqualTo(expected);
  }

  @Test
  void aBacklogEndsNoChangeByDilutingIt() {
    Windows windows = settled();
    Consumer<Request> incident = SURGE.andThen(r -> r.failed |= r.latencyUs % 20 == 1);
    List<Change> changes = windows.next(EVENTS, incident).changes();
    assertThat(changes).extracting(Change::name).contains("r0", "m4000");

    WindowResult diluted =
        windows.next(
            21 * EVENTS,
            backlogOf(20 * EVENTS).andThen(r -> (r.late > 0 ? USUAL : incident).accept(r)));

    assertThat(diluted.changes())
        .usingRecursiveFieldByFieldElementComparatorOnFields("kind", "name", "since")
        .containsExactlyInAnyOrderElementsOf(changes);
  }

  @Test
  void aSurgeThatIsLargerThanTheBacklogIsListed() {
    Consumer<Request> large = r -> r.merchant = r.late == 0 && r.source < 10 ? 4000 : r.merchant;

    assertThat(findingsIn(settled().next(EVENTS + 2000, backlogOf(2000).andThen(large))))
        .containsExactly("merchant_surged m4000");
  }

  @Test
  void eventsOfTheWindowBeforeHideNoSurge() {
    Consumer<Request> justLate = r -> r.late = r.source < 10 ? 1 : 0;

    assertThat(findingsIn(settled().next(EVENTS, SURGE.andThen(justLate))))
        .containsExactly("merchant_surged m4000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendersThatAreAlwaysLateHideNoSurge(boolean newPublisher) {
    Windows windows = new Windows(MIX, 1);
    Consumer<Request> alwaysLate = r -> r.late = r.source < 10 ? MANY_WINDOWS : 0;
    windows.run(8, EVENTS, alwaysLate);
    if (newPublisher) {
      windows.readBaselineBack();
    }

    assertThat(findingsIn(windows.run(2, EVENTS, SURGE.andThen(alwaysLate)).get(1)))
        .containsExactly("merchant_surged m4000");
  }

  @Test
  void theBaselineLearnsAgainOnceLatenessHasBecomeUsual() {
    Windows windows = settled();
    Consumer<Request> late = r -> r.late = MANY_WINDOWS;
    windows.run(90 + 150, EVENTS / 10, late);

    Change silent = windows.next(EVENTS / 10, late.andThen(r -> r.region = 1)).changes().get(0);

    Change before = settled().next(EVENTS, r -> r.region = 1).changes().get(0);
    assertThat(silent.name()).isEqualTo(before.name());
    assertThat(silent.usual()).isCloseTo(before.usual() / 9, withinPercentage(20));
  }

  /** That release stops reading before the count of marks and the 90 counts of redated events. */
  @Test
  void aBaselineWithRedatedEventsMeansTheSameToTheLastRelease() {
    Windows kept = settled();
    Windows handedOver = settled();
    for (Windows windows : List.of(kept, handedOver)) {
      windows.next(EVENTS + 5, backlogOf(5).andThen(r -> r.dropped = r.region == 2));
    }
    byte[] bytes = handedOver.baseline.toBytes(Version.PREVIOUS_FORMAT);
    handedOver.baseline =
        Baseline.fromBytes(Arrays.copyOf(bytes, bytes.length - 91), Windows.LAYOUT, Map.of());

    for (Windows windows : List.of(kept, handedOver)) {
      windows.run(90, 100, r -> r.dropped = r.region == 2);
    }
    assertThat(handedOver.baseline.toBytes()).isEqualTo(kept.baseline.toBytes());
  }

  /** The first events of the window are those of one server, which has three merchants. */
  private static Consumer<Request> backlogOf(int size) {
    int[] left = {size};
    return r -> {
      if (left[0]-- > 0) {
        r.late = MANY_WINDOWS;
        r.source = 0;
        r.region = 0;
        r.latencyUs = 10_000;
        r.merchant = 50 + left[0] % 3;
      }
    };
  }
}
