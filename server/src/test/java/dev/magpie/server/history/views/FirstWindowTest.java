package dev.magpie.server.history.views;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ViewDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A new definition names a first window that had no result when it was written. */
class FirstWindowTest {
  private static final ViewDefinition PAY =
      new ViewDefinition(
          "pay", List.of(), Map.of(), List.of(), new ViewDefinition.Objective(300, 0.99, 1000), 0);

  private final StoredDefinitions all = new StoredDefinitions(List.of(), List.of(), List.of());

  @Test
  void aWindowThatEndedDuringTheWriteIsNotTheFirst() {
    all.propose(PAY.from(10));
    all.settle(PAY, 11);
    assertThat(all.views()).containsExactly(PAY.from(11));
  }

  @Test
  void aFirstWindowThatWasConfirmedStays() {
    all.propose(PAY.from(10));
    all.settle(PAY, 10);
    all.propose(PAY.from(10));
    all.settle(PAY, 11);
    assertThat(all.views()).containsExactly(PAY.from(10));
  }

  @Test
  void oneThatWasNeverConfirmedDoesNot() {
    all.propose(PAY.from(10));
    all.propose(PAY.from(12));
    all.remove(PAY.name(), true);
    all.propose(PAY.from(14));
    all.settle(PAY, 14);
    assertThat(all.views()).containsExactly(PAY.from(14));
  }

  @Test
  void aRestoredOneIsKeptAsItIsStated() {
    all.propose(PAY.from(10));
    all.put(PAY.from(3));
    all.settle(PAY, 11);
    assertThat(all.views()).containsExactly(PAY.from(3));
  }
}
