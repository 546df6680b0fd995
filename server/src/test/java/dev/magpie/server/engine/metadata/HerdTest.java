package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What one node costs the metadata store while hundreds of others come and go. */
@Timeout(120)
@Tag("slow")
class HerdTest {
  private static final int OTHERS = 600;

  @Test
  void hundredsOfChangesCostAFewRequestsAndNoneIsMissed(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 1)) {
      TestNode voter = rig.startVoter(0);
      Metadata node = rig.startOther("n").join();
      ZooKeeper machine = connect(rig);
      machine.multi(creations("members", CreateMode.PERSISTENT));
      await("all are members", () -> node.directory().view().members().size() == OTHERS + 1);

      long before = node.requests();
      long beganMs = System.nanoTime() / 1_000_000;
      machine.multi(creations("present", CreateMode.EPHEMERAL));
      await("all are present", () -> node.directory().view().present().size() == OTHERS + 1);
      machine.close();
      await("all are gone", () -> node.directory().view().present().equals(Set.of("n")));
      // A slow machine sends more heartbeats meanwhile.
      long heartbeats = (System.nanoTime() / 1_000_000 - beganMs) / 200;
      assertThat(node.requests() - before).isLessThanOrEqualTo(10 + heartbeats);

      voter.close();
      await("it has lost the store", () -> !node.connected());
      rig.restartSingleVoter();
      try (ZooKeeper again = connect(rig)) {
        again.delete("/magpie/view/members/other-7", -1);
        again.setData(
            "/magpie/view/members/other-8",
            Json.toBytes(other(8).with(Availability.LEAVING, null)),
            -1);
      }
      await(
          "it has caught up",
          () ->
              !node.directory().view().members().containsKey("other-7")
                  && other(8)
                      .with(Availability.LEAVING, null)
                      .equals(node.directory().view().members().get("other-8")));
    }
  }

  private static ZooKeeper connect(Rig rig) throws Exception {
    ZooKeeper client =
        new ZooKeeper("127.0.0.1:" + rig.voters.get(0).ports().metadata(), 30_000, event -> {});
    WriteAccess.claim(client);
    await("it is connected", () -> client.getState().isConnected());
    return client;
  }

  private static List<Op> creations(String folder, CreateMode mode) {
    List<Op> steps = new ArrayList<>();
    for (int i = 0; i < OTHERS; i++) {
      String path = "/magpie/view/" + folder + "/" + other(i).id();
      steps.add(Op.create(path, Json.toBytes(other(i)), ZooDefs.Ids.OPEN_ACL_UNSAFE, mode));
    }
    return steps;
  }

  private static Member other(int number) {
    return new Member(
        "other-" + number, "big", null, Set.of(Role.API), "", "", "", Availability.READY);
  }
}
