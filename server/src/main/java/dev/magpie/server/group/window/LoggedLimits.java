package dev.magpie.server.group.window;

import java.util.HashMap;
import java.util.Map;

/**
 * The limits for slow events that a group's log stated last. After a stop of all nodes, its owner
 * goes on with them until a publisher is heard. Not thread-safe.
 */
public final class LoggedLimits {
  private final Map<String, Long> slowUs = new HashMap<>();

  public void note(Map<String, Long> stated) {
    slowUs.putAll(stated);
  }

  public void forget() {
    if (!slowUs.isEmpty()) {
      slowUs.clear();
    }
  }

  /** The planned ones, unless there are none. */
  public SlowLimits unless(SlowLimits planned) {
    if (planned.isEmpty()) {
      return planned.orElse(slowUs::get);
    }
    forget();
    return planned;
  }
}
