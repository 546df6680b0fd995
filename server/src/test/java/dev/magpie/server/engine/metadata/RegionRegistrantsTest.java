package dev.magpie.server.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RegionRegistrantsTest {
  @Test
  void openingTheListRetiresNoRegion(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 1)) {
      var regions = rig.startVoter(0).join().regions();
      regions.register(List.of("a", "b"), "shop", 2).join();

      assertThat(regions.replace(null, 10, false).join().regions()).containsExactly("a", "b");
    }
  }

  @Test
  void aRegionThatStaysOnANewListStillCountsForItsToken(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 1)) {
      var regions = rig.startVoter(0).join().regions();
      regions.register(List.of("a", "b"), "shop", 2).join();

      regions.replace(List.of("a"), 10, false).join();

      regions.register(List.of("c"), "shop", 2).join();
      assertThatThrownBy(regions.register(List.of("d"), "shop", 2)::join)
          .hasMessageContaining("token 'shop' may register 2 regions");
    }
  }
}
