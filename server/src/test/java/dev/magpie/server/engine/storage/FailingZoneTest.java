package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.storage.fleet.Health;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Five machines in three zones. The writer shares one with d, and its links to the others are poor,
 * so that they seem slow.
 */
@Tag("slow")
class FailingZoneTest extends TenEntriesFixture {
  @BeforeEach
  void writeTenToThree() throws Exception {
    cluster.zones.putAll(Map.of("a", "x", "b", "y", "c", "z", "d", "x", "e", "y"));
    cluster.copies(() -> 3, () -> true);
    cluster.add("d", "e");
    cluster.start("a", "b", "c");
    writeTenTo(1, "a", "b", "c");
    cluster.start("d", "e");
    await(() -> Stream.of("d", "e").allMatch(node -> own.store.health().of(node).isFit()));
    own.documents.out = false;
  }

  @Test
  void aSlowZoneIsReplacedOutsideTheWritersOwn() throws Exception {
    await(() -> !membersIfSlow("c").contains("c"));

    assertThat(members()).containsExactlyInAnyOrder("a", "b", "e");
    for (int i = 0; i < 20; i++) {
      assertThat(own.store.health().choose(3)).doesNotContain("d");
    }
  }

  @Test
  void severalSlowMachinesDoNotPutTwoCopiesInTheWritersZone() throws Exception {
    for (String[] slow : List.of(new String[] {"b", "e"}, new String[] {"b", "e", "c"})) {
      membersIfSlow(slow);
      assertThat(own.store.health().choose(3)).contains("a", "c").doesNotContain("d");
    }
  }

  @Test
  void theLogOutlivesTheWritersZoneOnceAnotherIsBackThoughItSeemsSlow() throws Exception {
    cluster.stop("b", "e");
    await(() -> members().contains("d"));
    membersIfSlow("b", "e");
    cluster.start("b", "e");

    await(() -> !membersIfSlow("b", "e", "c").contains("d"));
    written.append(writer, 10);
    await(() -> own.manifest(LOG).untold().isEmpty());
    cluster.stop("a", "d");

    StorageCluster.Client next = cluster.client("b");
    written.append(next.takeOver(LOG, 2), 10);
    written.check(next.store, 0);
  }

  private List<String> membersIfSlow(String... nodes) {
    for (String node : nodes) {
      Health.State state = own.store.health().of(node);
      state.noteSynced();
      state.markSlow();
    }
    return members();
  }

  private List<String> members() {
    return Objects.requireNonNull(own.manifest(LOG).open()).members();
  }
}
