package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A voter is replaced while its old process lives on, with its connections open. */
@Timeout(180)
@Tag("slow")
class TwinVoterTest {
  // Longer than a leader goes on without a quorum.
  private static final long GRACE_MS = 3000;
  private static final long PATIENCE_MS = 2500;

  @TempDir Path dir;

  @Test
  void theOldProcessCannotMakeAQuorumBehindItsReplacementsBack() throws Exception {
    try (Rig rig = new Rig(dir, 3)) {
      List<TestNode> first = List.of(rig.startVoter(0), rig.startVoter(1), rig.startVoter(2));
      await("all serve", () -> first.stream().allMatch(TestNode::serves));
      first.get(2).close();
      List<TestNode> stayers = first.subList(0, 2);
      await("one of the rest leads", () -> stayers.stream().anyMatch(node -> node.voter().leads()));
      TestNode old = rig.start(elsewhere(rig, 2));
      await("the old process follows", old::serves);

      Rig.delete(rig.dataDir(2));
      TestNode replacement = rig.startVoter(2);
      await("the replacement follows", replacement::serves);
      // These two could now elect a leader, so the two that are left must save nothing.
      TestNode leader = stayers.stream().filter(node -> node.voter().leads()).findAny().get();
      stayers.stream().filter(node -> node != leader).forEach(TestNode::close);
      replacement.close();

      Thread.sleep(GRACE_MS);
      for (long waited = 0; waited < PATIENCE_MS; waited += 20) {
        assertThat(List.of(leader, old)).noneMatch(TestNode::serves);
        Thread.sleep(20);
      }
    }
  }

  /** The same voter on other ports, as on a machine whose address has been given to another. */
  private NodeConfig elsewhere(Rig rig, int voter) {
    List<Endpoint> voters = new ArrayList<>(rig.voters);
    voters.set(voter, Rig.endpoint(voters.get(voter).id()));
    return NodeConfig.local(voters.get(voter), dir.resolve("old"), voters, 3, Rig.SETTINGS);
  }
}
