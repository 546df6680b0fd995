package dev.magpie.server.failover.takeover;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.FailoverSettings;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.placement.LogLimit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a term going for each log that this node owns. Belongs to the controller's loop. */
final class OwnedLogs {
  private static final Logger LOG = LoggerFactory.getLogger(OwnedLogs.class);

  private static final class Owned {
    OwnerTerm term;
    final Set<String> offeredTo = new HashSet<>();
    // Why the last term ended, unless one has served since.
    @Nullable String lastFailure;
    // When this node last served the log, or got it.
    long servedMs;
    // Whether the log's last owner could not open it in time either.
    boolean secondTry;
    // When the log was last fenced already, or its storage nodes were within reach.
    long inReachMs;

    Owned(OwnerTerm term, boolean secondTry) {
      this.term = term;
      this.secondTry = secondTry;
      this.inReachMs = term.loop().nowMs();
      this.servedMs = inReachMs;
    }
  }

  private record PlannedOffer(long epoch, long atMs) {}

  private final Context context;
  private final Loop loop;
  private final FailoverSettings settings;
  private final FailoverController.Duties duties;
  private final Runnable onLoss;
  private final Map<String, Owned> logs = new TreeMap<>();
  // For each log, the last epoch whose owner is known not to have opened it in time.
  private final Map<String, Long> unservedEpochs = new HashMap<>();
  // For each log, the last such offer that this node has got.
  private final Map<String, PlannedOffer> plannedOffers = new HashMap<>();
  // When even a second try was last slow.
  private long slowToOpenMs = Long.MIN_VALUE / 2;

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

  /** Starts, restarts or ends the log's term, so that it matches the ownership. */
  void follow(String log, Ownership ownership) {
    boolean ours = ownership.owner().equals(context.self());
    Owned owned = logs.get(log);
    if (owned != null && owned.term.epoch() != ownership.epoch()) {
      owned.term.end(ownership.owner() + " took over " + log);
      logs.remove(log);
      if (!ours && !owned.offeredTo.contains(ownership.owner())) {
        LOG.warn("{} took {} from this node", ownership.owner(), log);
        onLoss.run();
      }
      owned = null;
    }
    if (owned != null && owned.secondTry && stuckMs(owned) > settings.openingMs()) {
      slowToOpenMs = loop.nowMs();
    }
    if (owned == null && ours) {
      boolean secondTry = Objects.equals(unservedEpochs.remove(log), ownership.epoch() - 1);
      OwnerTerm term = duties.beginTerm(log, ownership.epoch());
      PlannedOffer offer = plannedOffers.remove(log);
      if (offer != null && offer.epoch == ownership.epoch() - 1) {
        term.noteOfferedAt(offer.atMs);
      }
      logs.put(log, new Owned(term, secondTry));
    } else if (owned != null && owned.term.hasBeenOverFor(settings.timeoutMs() / 2)) {
      // The pause lets a writer that was fenced learn who did it, before it tries again.
      String reason = owned.term.endReason();
      if (!Objects.equals(reason, owned.lastFailure)) {
        LOG.warn("Stopped writing {}: {}", log, reason);
      }
      owned.lastFailure = reason;
      OwnerTerm next = duties.beginTerm(log, ownership.epoch());
      next.succeed(owned.term);
      owned.term = next;
    } else if (owned != null && owned.term.isServing()) {
      owned.lastFailure = null;
      owned.servedMs = loop.nowMs();
      owned.secondTry = false;
    }
  }

  /** This node is about to claim a log from an owner that could not open it in time either. */
  void noteSecondTry(String log, long epoch) {
    unservedEpochs.put(log, epoch);
  }

  /**
   * It looks back beyond the longest pause of a limit, after which a log goes back to its last
   * owner.
   */
  boolean wasSlowToOpen() {
    return loop.nowMs() - slowToOpenMs < 2 * LogLimit.longestPauseMs(settings);
  }

  void notePlannedOffer(String log, long epoch) {
    plannedOffers.put(log, new PlannedOffer(epoch, loop.nowMs()));
  }

  void noteOffer(String log, String node) {
    Objects.requireNonNull(logs.get(log)).offeredTo.add(node);
  }

  /**
   * How long this node's threads, or its way to storage, have held its work up. One that can open
   * none of its own logs would do no better with another's, though after a while it may try.
   */
  long stalledMs() {
    long stuckMs = logs.values().stream().mapToLong(this::stuckMs).min().orElse(0);
    long openingMs = stuckMs < settings.memoryMs() ? stuckMs - settings.openingMs() : 0;
    return logs.values().stream()
        .mapToLong(owned -> owned.term.loopDelayMs())
        .reduce(Math.max(openingMs, context.logs().delayMs()), Math::max);
  }

  /** Whether storage has kept it waiting for long, be it for an entry or to open a log. */
  boolean waitsForStorage() {
    return logs.values().stream()
        .anyMatch(owned -> isSlowToAppend(owned.term) || stuckMs(owned) > settings.openingMs());
  }

  List<LogState> states() {
    long storageMs = logs.isEmpty() ? 0 : context.logs().delayMs();
    return logs.values().stream().map(owned -> stateOf(owned, storageMs)).toList();
  }

  void endAll() {
    logs.values().forEach(owned -> owned.term.end("the node is shutting down"));
    logs.clear();
  }

  /** A replay is not stuck for as long as its thread comes round. One that fails was in vain. */
  private long stuckMs(Owned owned) {
    return owned.term.isOpen() ? owned.term.uncheckedMs() : loop.nowMs() - owned.servedMs;
  }

  private boolean isSlowToAppend(OwnerTerm term) {
    return term.appendDelayMs() > 2 * settings.longestStepMs();
  }

  /** A hang of the compute threads can pass for slow work, but not with another node to compare. */
  private long overdueMs(OwnerTerm term, boolean stalls) {
    if (duties.isComputeSlow()) {
      return Math.max(0, Math.min(duties.resultOverdueMs(), term.ageMs()));
    }
    return stalls ? term.overdueMs() : 0;
  }

  private LogState stateOf(Owned owned, long storageMs) {
    OwnerTerm term = owned.term;
    long stalledMs = Math.max(storageMs, Math.max(term.loopDelayMs(), term.hinderedMs()));
    // Only another node's try shows whether the cause is the storage, which all share.
    long excusedMs = owned.secondTry ? settings.memoryMs() : settings.openingMs();
    stalledMs = Math.max(stalledMs, stuckMs(owned) - excusedMs);
    if (term.isServing() || context.logs().canFence(term.log())) {
      owned.inReachMs = loop.nowMs();
    }
    stalledMs = Math.max(stalledMs, loop.nowMs() - owned.inReachMs);
    long hungMs = duties.computeOverdueMs();
    if (term.isServing()) {
      // Standbys make a group's late parts, and that may be enough.
      hungMs = Math.min(hungMs, duties.resultOverdueMs() - settings.longestStepMs());
    }
    stalledMs = Math.max(stalledMs, hungMs);
    String trouble = term.hasEnded() ? term.endReason() : term.hindrance();
    if (hungMs > 0) {
      trouble = "it waits for its owner's compute threads";
    }
    if (trouble == null && !term.isServing()) {
      trouble = Objects.requireNonNullElse(owned.lastFailure, "recovering");
    } else if (trouble == null && isSlowToAppend(term)) {
      trouble = "its entries are slow to become durable";
    }
    // An owner that runs again holds a window only as any would, and the next would wait afresh.
    boolean stalls = stalledMs > settings.longestStepMs() || !term.isServing();
    return new LogState(
        term.log(),
        term.epoch(),
        term.isServing(),
        stalledMs,
        overdueMs(term, stalls),
        term.copies(),
        term.isServing() && !term.hasRoom(),
        trouble,
        term.mark());
  }
}
