package dev.magpie.server.pipeline.shard;

import dev.magpie.server.pipeline.baseline.SlowLimits;
import dev.magpie.server.pipeline.shard.entry.NewLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The limits for slow events that a group's log stated last. After a stop of all nodes, its owner
 * goes on with them until a publisher is heard. Not thread-safe.
 */
final class LoggedLimits {
  private final Map<String, Long> slowUs = new HashMap<>();

  void note(NewLimits stated, List<String> regions) {
    stated.limits().forEach(limit -> slowUs.put(regions.get(limit.region()), limit.slowUs()));
  }

  void forget() {
    if (!slowUs.isEmpty()) {
      slowUs.clear();
    }
  }

  /** The planned ones, unless there are none. */
  SlowLimits unless(SlowLimits planned) {
    if (planned.isEmpty()) {
      return planned.orElse(slowUs::get);
    }
    forget();
    return planned;
  }
}
