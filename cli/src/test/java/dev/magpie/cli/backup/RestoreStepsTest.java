package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Piece;
import dev.magpie.protocol.Restore.Plan;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.protocol.StoredSummary.Shape;
import dev.magpie.server.Context;
import dev.magpie.server.history.restore.PackedResults;
import dev.magpie.server.history.rollup.Hours;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The requests of a restore, as the publisher takes them. */
class RestoreStepsTest extends MemoryClusters {
  private static final Run TWO_RESULTS = new Run(Kind.RESULTS, 7, 1, 2);

  @Test
  void aNewPublisherTakesOverTheLogOfARestoreThatWasGivenUpAtOnce() throws Exception {
    MemoryCluster cluster = heirAt(START);
    assertThatThrownBy(() -> sendOnce(cluster, planOf("a", TWO_RESULTS)))
        .hasMessageContaining("being opened");
    cluster.settle();
    long first = cluster.stores.epochOf(Context.RESTORED_LOG);

    cluster.restart();

    assertThat(first).isPositive().isLessThan(cluster.stores.epochOf(Context.RESTORED_LOG));
  }

  @Test
  void aDeposedPublisherCannotMixTwoBackups() throws Exception {
    MemoryCluster deposed = heirAt(START);
    send(deposed, planOf("a", TWO_RESULTS));
    MemoryCluster publisher = closedLater(deposed.withAnotherPublisher());
    send(publisher, pieceOf("a", 0));

    for (int tries = 0; tries < 3; tries++) {
      var unused = catchThrowable(() -> sendOnce(deposed, planOf("b", TWO_RESULTS)));
      deposed.settle();
    }
    publisher.restart();
    Restore progress = send(publisher, planOf("b", TWO_RESULTS));
    while (!progress.done()) {
      progress = send(publisher, pieceOf("b", progress.stored()));
    }

    assertThat(new String(publisher.api.get("/v1/windows/7"), UTF_8)).isEqualTo(resultOf("b", 7));
  }

  @Test
  void slicesThatDoNotMakeThePlannedPieceAreRefused() throws Exception {
    MemoryCluster cluster = heirAt(START);
    send(cluster, planOf("a", TWO_RESULTS.inSlices(1)));
    byte[] another = PackedResults.pack(List.of(resultOf("a", 8)));

    assertThatThrownBy(() -> send(cluster, pieceOf("a", 0))).hasMessageContaining("a slice of");
    assertThatThrownBy(() -> send(cluster, new Piece("a", 0, null, null, another)))
        .hasMessageContaining("does not hold");
    assertThatThrownBy(() -> send(cluster, new Piece("a", 0, null, null, new byte[] {9, 1, 0})))
        .hasMessageContaining("is damaged");
  }

  @Test
  void tenYearsOfWindowsThatDoNotDivideAnHourFitOnePlan() throws Exception {
    Hours clock = new Hours(32_000, 0);
    long hours = 10 * 365 * 24;
    long first = clock.startOf(400_000 + hours);
    Holdings held =
        RestorePlannerTest.holdingsOf(
            hours,
            clock.windowMs(),
            hour ->
                new Run(Kind.HISTORY, clock.startOf(400_000 + hour), 113 - (int) (hour % 2), 1));
    Plan plan =
        new Plan(
            "a", clock.windowMs(), new Shape(1, 1, false), RestorePlanner.plan(held, 1, first));
    MemoryCluster cluster = closedLater(new MemoryCluster(clock.windowMs(), first, MONTH_MS));
    cluster.publish(0);

    send(cluster, plan);
    cluster.restart();

    assertThat(plan.equals(Json.read(cluster.api.get("/v1/restore"), Restore.class).plan()))
        .isTrue();
    assertThat(cluster.stores.documents.read("restore").join().bytes().length).isLessThan(900_000);
  }

  private static Plan planOf(String backup, Run run) {
    return new Plan(backup, WINDOW_MS, null, List.of(run));
  }

  private static Piece pieceOf(String backup, long index) {
    return new Piece(backup, index, List.of(resultOf(backup, 7 + index)), null, null);
  }

  private static String resultOf(String backup, long window) {
    return "{\"window\":%d,\"start_ms\":%d,\"of\":\"%s\"}"
        .formatted(window, window * WINDOW_MS, backup);
  }

  private static Restore send(MemoryCluster cluster, Object step) throws Exception {
    return new ClusterApi(List.of(cluster.api.url())).read(node -> sendOnce(cluster, step));
  }

  private static Restore sendOnce(MemoryCluster cluster, Object step) throws IOException {
    String method = step instanceof Plan ? "PUT" : "POST";
    return Json.read(cluster.api.send(method, "/v1/restore", Json.toBytes(step)), Restore.class);
  }
}
