package dev.magpie.server.engine.storage.fleet;

import dev.magpie.server.engine.storage.manifest.Segment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Times how long each takeover has waited for the last of four members. Two bad disks are outvoted
 * only with that one, so it gets some time once the other three have answered.
 *
 * <p>A takeover consists of many attempts. Each takes the wait from the one before, and passes it
 * on only if it lacked just the same member. So no time counts from another takeover, from before
 * the member last answered, or from before the others did. Thread-safe.
 */
public final class FourthMemberWaits {
  private static final long GRACE_MS = 5000;

  private record Absence(long epoch, long ledger, String node) {}

  private record Wait(Absence absence, long sinceMs) {}

  /** One attempt at a takeover. */
  public final class Attempt {
    private final String log;
    private final long epoch;
    private final long beganMs;
    private final @Nullable Wait inherited;

    private Attempt(String log, long epoch, long beganMs) {
      this.log = log;
      this.epoch = epoch;
      this.beganMs = beganMs;
      this.inherited = byLog.remove(log);
    }

    /** False if {@link #hasHadItsTime} will be. */
    boolean mayEndTheWait() {
      return inherited != null && beganMs - inherited.sinceMs() >= GRACE_MS;
    }

    /**
     * Whether the silent member was asked after its time was up.
     *
     * @param othersAnsweredMs when the last of the other three did
     */
    boolean hasHadItsTime(Segment segment, String node, long othersAnsweredMs) {
      Absence absence = new Absence(epoch, segment.ledger(), node);
      Wait wait =
          inherited != null && inherited.absence().equals(absence)
              ? inherited
              : new Wait(absence, othersAnsweredMs);
      byLog.put(log, wait);
      return wait.equals(inherited) && mayEndTheWait();
    }
  }

  private final Map<String, Wait> byLog = new ConcurrentHashMap<>();

  /** Call it before the attempt asks anybody anything. */
  public Attempt begin(String log, long epoch, long nowMs) {
    return new Attempt(log, epoch, nowMs);
  }
}
