package dev.magpie.server.engine.storage.fleet;

import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.MachineRing;
import dev.magpie.server.contracts.cluster.MachineRing.Machine;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The few machines on which a node stores its logs while they are well: those with storage that are
 * nearest to it in the {@link MachineRing}, its own among them.
 */
final class CopySet {
  private final Map<String, Integer> distances = new HashMap<>();

  CopySet(ClusterView view, String self) {
    Member own = view.members().get(self);
    MachineRing ring = new MachineRing(view);
    List<Machine> storing =
        ring.outwardFrom(own == null ? "" : own.machine())
            .filter(machine -> machine.nodes().stream().anyMatch(node -> stores(view, node)))
            .toList();
    // A few writers must still use all of many storage machines.
    int writers = (int) ring.machines().stream().filter(one -> one.has(Role.SHARD)).count();
    int size = 1 + Math.max(MachineRing.PARTNERS, (storing.size() - 1) / Math.max(1, writers));
    for (int place = size; place < storing.size(); place++) {
      distances.put(storing.get(place).name(), place - size + 1);
    }
  }

  private static boolean stores(ClusterView view, Member node) {
    return node.has(Role.STORAGE) && !view.guidance().isDraining(node.id());
  }

  /** 0 within the set, 1 for the machine that is the first to stand in, and so on. */
  int distanceOf(String machine) {
    return distances.getOrDefault(machine, 0);
  }
}
