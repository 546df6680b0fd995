package dev.magpie.server.engine.metadata;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FinalizationTest {
  @Test
  void aMemberWhoseSessionHasOutlivedItIsDown(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 1).onOneMachine()) {
      Metadata voter = rig.startVoter(0).join();
      TestNode other = rig.startOther("n");
      other.join();
      voter.finalizeUpgrade().join();

      other.peers.close();

      assertThatThrownBy(voter.finalizeUpgrade()::join)
          .hasMessageContaining("remove them first: n");
    }
  }
}
