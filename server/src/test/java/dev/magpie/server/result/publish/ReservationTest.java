package dev.magpie.server.result.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.engine.storage.MemoryDocuments;
import dev.magpie.server.failover.takeover.OwnerTerm;
import org.junit.jupiter.api.Test;

class ReservationTest {
  private static final long WINDOW_MS = 10_000;

  private final MemoryDocuments documents = MemoryDocuments.withoutThreads();
  private final SteppedLoop loop = new SteppedLoop();
  private long timeMs = 100 * WINDOW_MS;

  @SuppressWarnings("NullAway")
  private final Context context =
      new Context(
          "n",
          new ClusterSettings(Layout.of(WINDOW_MS, 16, 16), "auto", "auto", 500, 8000, 3_600_000),
          0,
          null,
          null,
          null,
          () -> timeMs,
          null,
          null);

  @Test
  void aClusterThatHasReservedNothingMayHavePublishedUpToTheOpenWindow() {
    assertThat(takeOver(term(1)).belowWindow()).isEqualTo(101);
  }

  @Test
  void aTakeoverNeitherWidensNorNarrowsTheReservation() {
    extend(takeOver(term(1)));

    timeMs = 500 * WINDOW_MS;
    assertThat(takeOver(term(2)).belowWindow()).isEqualTo(106);
    timeMs = 50 * WINDOW_MS;
    extend(takeOver(term(3)));
    assertThat(takeOver(term(4)).belowWindow()).isEqualTo(106);
  }

  @Test
  void aDeposedPublisherReservesNothingMoreAndStops() {
    OwnerTerm deposed = term(1);
    Reservation old = takeOver(deposed);
    extend(old);
    long known = takeOver(term(2)).belowWindow();

    timeMs += 50 * WINDOW_MS;
    extend(old);

    assertThat(old.covers(known)).isFalse();
    assertThat(deposed.hasEnded()).isTrue();
    assertThat(takeOver(term(3)).belowWindow()).isEqualTo(known);
    assertThatThrownBy(() -> takeOver(term(2))).hasMessageContaining("a later publisher");
  }

  private OwnerTerm term(long epoch) {
    return new OwnerTerm(Context.RESULTS_LOG, epoch, loop);
  }

  private Reservation takeOver(OwnerTerm term) {
    return Reservation.takeOver(context, documents, term).join();
  }

  private void extend(Reservation reservation) {
    reservation.keepAhead();
    loop.runUntil(loop.nowMs() + 1);
  }
}
