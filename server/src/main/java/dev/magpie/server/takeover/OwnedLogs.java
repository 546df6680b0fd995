package dev.magpie.server.takeover;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.FailoverSettings;
import dev.magpie.server.cluster.Ownership;
import dev.magpie.server.runtime.Loop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a tenure going for each log that this node owns. Belongs to the controller's loop. */
final class OwnedLogs {
  private static final Logger LOG = LoggerFactory.getLogger(OwnedLogs.class);

  private static final class Owned {
    Tenure tenure;
    final Set<String> offeredTo = new HashSet<>();
    // Of the tenures that have ended since one last served: when the first did, and why the last.
    long firstFailureMs;
    @Nullable String lastFailure;
    // When the log was last fenced already, or its storage nodes were within reach.
    long inReachMs;

    Owned(Tenure tenure) {
      this.tenure = tenure;
      this.inReachMs = tenure.loop().nowMs();
    }
  }

  private final Context context;
  private final Loop loop;
  private final FailoverSettings settings;
  private final FailoverController.Duties duties;
  private final Runnable onLoss;
  private final Map<String, Owned> logs = new TreeMap<>();

  /** {@code onLoss} runs when another node has taken a log that it was not offered. */
  OwnedLogs(
      Context context,
      Loop loop,
      FailoverSettings settings,
      FailoverController.Duties duties,
      Runnable onLoss) {
    this.context = context;
    this.loop = loop;
    this.settings = settings;
    this.duties = duties;
    this.onLoss = onLoss;
  }

  /** Starts, restarts or ends the log's tenure, so that it matches the ownership. */
  void follow(String log, Ownership ownership) {
    boolean ours = ownership.owner().equals(context.self());
    Owned owned = logs.get(log);
    if (owned != null && owned.tenure.epoch() != ownership.epoch()) {
      owned.tenure.end(ownership.owner() + " took over " + log);
      logs.remove(log);
      if (!ours && !owned.offeredTo.contains(ownership.owner())) {
        LOG.warn("{} took {} from this node", ownership.owner(), log);
        onLoss.run();
      }
      owned = null;
    }
    if (owned == null && ours) {
      logs.put(log, new Owned(duties.beginTenure(log, ownership.epoch())));
    } else if (owned != null && owned.tenure.hasBeenOverFor(settings.timeoutMs() / 2)) {
      // The pause lets a writer that was fenced learn who did it, before it tries again.
      String reason = owned.tenure.endReason();
      if (!Objects.equals(reason, owned.lastFailure)) {
        LOG.warn("Stopped writing {}: {}", log, reason);
      }
      if (owned.lastFailure == null) {
        owned.firstFailureMs = loop.nowMs();
      }
      owned.lastFailure = reason;
      owned.tenure = duties.beginTenure(log, ownership.epoch());
    } else if (owned != null && owned.tenure.isServing()) {
      owned.lastFailure = null;
    }
  }

  void noteOffer(String log, String node) {
    Objects.requireNonNull(logs.get(log)).offeredTo.add(node);
  }

  /** How long this node's threads, or its way to storage, have held its work up. */
  long stalledMs() {
    return logs.values().stream()
        .mapToLong(owned -> owned.tenure.loopDelayMs())
        .reduce(context.logs().delayMs(), Math::max);
  }

  List<LogState> states() {
    long storageMs = logs.isEmpty() ? 0 : context.logs().delayMs();
    return logs.values().stream().map(owned -> stateOf(owned, storageMs)).toList();
  }

  void endAll() {
    logs.values().forEach(owned -> owned.tenure.end("the node is shutting down"));
    logs.clear();
  }

  private long failingMs(Owned owned) {
    return owned.lastFailure == null ? 0 : loop.nowMs() - owned.firstFailureMs;
  }

  private LogState stateOf(Owned owned, long storageMs) {
    Tenure tenure = owned.tenure;
    long stalledMs = Math.max(storageMs, Math.max(tenure.loopDelayMs(), tenure.hinderedMs()));
    // The cause is most likely the storage, which all share. But nothing else would ever find out.
    stalledMs = Math.max(stalledMs, failingMs(owned) - settings.memoryMs());
    // A recovery may keep its loop busy, but no single step takes that long.
    stalledMs = Math.max(stalledMs, tenure.uncheckedMs() - settings.memoryMs());
    if (tenure.isServing() || context.logs().canFence(tenure.log())) {
      owned.inReachMs = loop.nowMs();
    }
    stalledMs = Math.max(stalledMs, loop.nowMs() - owned.inReachMs);
    long hungMs = duties.computeOverdueMs();
    if (tenure.isServing()) {
      // Standbys make a group's late parts, and that may be enough.
      hungMs = Math.min(hungMs, duties.resultOverdueMs() - settings.longestStepMs());
    }
    stalledMs = Math.max(stalledMs, hungMs);
    String trouble = tenure.hasEnded() ? tenure.endReason() : tenure.hindrance();
    if (hungMs > 0) {
      trouble = "it waits for its owner's compute threads";
    }
    if (trouble == null && !tenure.isServing()) {
      trouble = Objects.requireNonNullElse(owned.lastFailure, "recovering");
    } else if (trouble == null && tenure.appendDelayMs() > 2 * settings.longestStepMs()) {
      trouble = "its entries are slow to become durable";
    }
    return new LogState(
        tenure.log(),
        tenure.epoch(),
        tenure.isServing(),
        stalledMs,
        tenure.copies(),
        tenure.isServing() && !tenure.hasRoom(),
        trouble,
        tenure.mark());
  }
}
