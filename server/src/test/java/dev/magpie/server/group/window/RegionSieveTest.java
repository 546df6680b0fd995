package dev.magpie.server.group.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.NameList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RegionSieveTest {
  private static final BatchId ID = new BatchId("api", BatchId.RAW + "s", 0);
  private static final NameList LIST = NameList.of(1, List.of("eu", "us"), List.of("m"), List.of());

  private final Set<String> passing = new HashSet<>(Set.of("eu", "asia"));
  private final List<String> tested = new ArrayList<>();
  private final RegionSieve sieve =
      new RegionSieve(region -> tested.add(region) && passing.contains(region));

  @Test
  void onlyAListedRegionThatHasPassedIsNotTestedAgain() {
    Batch batch = coded(LIST, "eu", "us", "asia", "mars");
    assertThat(sieve.failing(batch)).containsExactly("us", "mars");

    tested.clear();
    passing.add("us");
    assertThat(sieve.failing(batch)).containsExactly("mars");
    assertThat(tested).containsExactly("us", "asia", "mars");
  }

  @Test
  void aRankSaysNothingOfTheSameRankInAnotherList() {
    NameList other = NameList.of(3, List.of("us", "eu"), List.of("m"), List.of());
    assertThat(sieve.failing(coded(LIST, "eu"))).isEmpty();
    assertThat(sieve.failing(coded(other, "us"))).containsExactly("us");
  }

  @Test
  void theRegionsOfOlderFormsAreAllTested() {
    assertThat(sieve.failing(coded(LIST, "eu").spelt())).isEmpty();
    assertThat(sieve.failing(coded(LIST, "us").spelt())).containsExactly("us");
  }

  private static Batch coded(NameList list, String... regions) {
    BatchBuilder builder = new BatchBuilder();
    for (String region : regions) {
      builder.add(new Event(1, "m", region, 10, false));
    }
    return Batch.parse(builder.toCoded(ID, 0, 1, 1, list, list.progress())).withList(list);
  }
}
