package dev.magpie.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopiesTest {
  @ParameterizedTest
  @CsvSource({
    "3, 3, 1, 3, false",
    "4, 4, 1, 4, false",
    "5, 5, 1, 4, false",
    "8, 3, 1, 3, false",
    "8, 4, 1, 4, false",
    "6, 6, 2, 4, false",
    "3, 3, 3, 3, false",
    "4, 4, 3, 3, true",
    "6, 3, 3, 3, false",
    "5, 5, 3, 3, true",
    "6, 6, 3, 3, true",
    "8, 8, 4, 4, false"
  })
  void aReceiptTakesThreeCopiesWhereverTheLogsCanThenDoWithoutAMachine(
      int nodes, int machines, int zones, int copies, boolean allThree) {
    List<Member> members =
        IntStream.range(0, nodes)
            .mapToObj(
                n ->
                    new Member(
                        "n" + n,
                        "m" + n % machines,
                        "z" + n % zones,
                        Set.of(Role.STORAGE),
                        "",
                        "",
                        "",
                        Availability.READY))
            .toList();

    assertThat(Copies.among(members, Copies.AUTO)).isEqualTo(new Copies.Choice(copies, allThree));
    assertThat(Copies.among(members, 3)).isEqualTo(new Copies.Choice(3, machines > 3));
    assertThat(Copies.among(members, 4)).isEqualTo(new Copies.Choice(4, false));
  }

  @Test
  void theSettingOfThreeTakesAllThreeAlsoWhileAMachineIsDown() {
    ClusterView view = fiveMachinesOfWhichOneIsDown();

    assertThat(Copies.in(view, 3)).isEqualTo(new Copies.Choice(3, true));
  }

  @Test
  void aDrainToFourMachinesNeedsThemAllUnlessItsNodeIsDown() {
    ClusterView view = fiveMachinesOfWhichOneIsDown();

    assertThat(List.of("d", "down"))
        .map(
            node -> Copies.machinesNeeded(view, Guidance.NONE.withDrainOf(node), node, Copies.AUTO))
        .containsExactly(4, 3);
  }

  private static ClusterView fiveMachinesOfWhichOneIsDown() {
    SortedMap<String, Member> members = new TreeMap<>();
    for (String id : List.of("a", "b", "c", "d", "down")) {
      members.put(
          id, new Member(id, id, null, Set.of(Role.STORAGE), "", "", "", Availability.READY));
    }
    return new ClusterView(members, Set.of("a", "b", "c", "d"), new TreeMap<>(), Guidance.NONE);
  }
}
