package dev.magpie.server.node;

import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Pem;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.api.metrics.Page;
import dev.magpie.server.clock.ClusterClock;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.SecurityFiles;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.engine.metadata.voter.SeatKeeper;
import dev.magpie.server.engine.storage.bookie.StorageNode;
import dev.magpie.server.failover.takeover.FailoverController;
import dev.magpie.server.failover.takeover.LogState;
import dev.magpie.server.group.state.SessionUsage;
import dev.magpie.server.history.rollup.ViewLane;
import dev.magpie.server.result.publish.ResultFeed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** This node's health as metrics, all from memory. */
final class NodeMetrics {
  /** A source with fewer is not named, or each ordinary restart could begin a new series. */
  private static final int NOTABLE_SESSIONS = 100;

  private final NodeConfig config;
  private final SeatKeeper seatKeeper;
  // Read at the start, like the certificates in use: a renewed file is no help until a restart.
  private final Map<String, Long> expiriesMs = new HashMap<>();

  NodeMetrics(NodeConfig config, SeatKeeper seatKeeper) throws IOException {
    this.config = config;
    this.seatKeeper = seatKeeper;
    SecurityFiles files = config.security();
    if (files != null) {
      // Of several authorities, all but the last are on their way out.
      expiriesMs.put("ca", expiriesOf(files.ca()).stream().reduce(Math::max).orElseThrow());
      expiriesMs.put("node", expiriesOf(files.certificate()).get(0));
      expiriesMs.put("api", expiriesOf(files.apiCertificate()).get(0));
    }
  }

  private static List<Long> expiriesOf(Path file) throws IOException {
    return Pem.certificates(file).stream()
        .map(certificate -> certificate.getNotAfter().toInstant().toEpochMilli())
        .toList();
  }

  void writeTo(Page page, NodeBackend.@Nullable Joined parts, boolean well) {
    page.gauge(
        "node_info",
        "Who this node is.",
        1,
        "node",
        config.id(),
        "machine",
        config.member().machine(),
        "version",
        Version.NUMBER);
    page.flag("node_ready", "Whether it has joined, and reaches the metadata store.", well);
    expiriesMs.forEach(
        (which, endMs) ->
            page.gauge(
                "certificate_expiry_timestamp_seconds",
                "When a certificate in use expires.",
                endMs / 1e3,
                "certificate",
                which));
    page.gauge(
        "voter_seats", "The voters that the cluster has.", seatKeeper.seating().holders().size());
    if (seatKeeper.seating().isVoter(config.id())) {
      page.flag(
          "voter_serving", "Whether it is part of a quorum.", seatKeeper.waitingFor().isEmpty());
    }
    if (parts != null) {
      writeView(page, parts.core().context());
      writeClock(page, parts.clock());
      writeFreshness(page, parts.core().context(), parts.core().feed());
      writeViews(page, parts.core());
      writeStorage(page, parts.storage());
      page.gauge(
          "groups_reserved_bytes",
          "The heap that is reserved for the groups that this node runs or replays.",
          parts.core().groups().reservedBytes());
      page.gauge(
          "group_allowance_bytes",
          "The most that one group may take here. At that it answers 429.",
          parts.core().groups().allowanceBytes());
      parts.core().groups().sessionUsage().forEach((log, usage) -> writeSessions(page, log, usage));
      FailoverController failover = parts.core().failover();
      if (failover != null) {
        writeLogs(page, failover, parts.storage().logs().copies());
      }
    }
  }

  private void writeView(Page page, Context context) {
    ClusterView view = context.directory().view();
    page.gauge("members", "The nodes that the cluster has, up or not.", view.members().size());
    page.gauge("members_present", "Those with a live session.", view.present().size());
    page.flag(
        "node_draining", "Whether it is being drained.", view.guidance().isDraining(config.id()));
  }

  private static void writeClock(Page page, ClusterClock clock) {
    ClusterStatus.Clock status = clock.status();
    if (status.votersAheadMs() != null) {
      page.gauge(
          "clock_voters_ahead_seconds",
          "How far a majority of the voters' clocks is ahead of the cluster's time.",
          status.votersAheadMs() / 1e3);
    }
    page.flag(
        "clock_half_speed",
        "Whether the cluster's time runs at half speed, to let the clocks catch up.",
        status.halfSpeed());
    page.gauge(
        "clock_offset_seconds",
        "How far this machine's clock is ahead of the cluster's time.",
        clock.ownClockAheadMs() / 1e3);
  }

  private void writeFreshness(Page page, Context context, ResultFeed feed) {
    long lagMs = context.timeMs() - context.layout().endOf(feed.latest() + 1);
    page.gauge(
        "publish_lag_seconds",
        "How long ago the oldest window ended of which this node has no result.",
        Math.max(0, lagMs) / 1e3);
    page.gauge(
        "grace_seconds",
        "How much of that is on purpose, for late events.",
        context.graceMs() / 1e3);
    if (config.has(Role.API)) {
      feed.freshnessMs()
          .ifPresent(
              ms ->
                  page.gauge(
                      "freshness_seconds",
                      "How long after its window's end the latest result reached this node.",
                      ms / 1e3));
    }
  }

  private static void writeViews(Page page, Core core) {
    writeViewLag(page, "objectives", core.views().lagMs(ViewLane.PROMPT));
    writeViewLag(page, "declared", core.views().lagMs(ViewLane.DECLARED));
    writeViewLag(page, "absent_group", core.views().owedMs());
    page.gauge(
        "retention_seconds", "For how long events are kept.", core.context().retentionMs() / 1e3);
  }

  private static void writeViewLag(Page page, String kind, OptionalLong lagMs) {
    String help = "How long ago the oldest published window ended whose views are not folded.";
    lagMs.ifPresent(ms -> page.gauge("views_lag_seconds", help, ms / 1e3, "kind", kind));
  }

  private static void writeStorage(Page page, Storage storage) {
    StorageNode copies = storage.copies();
    if (copies != null) {
      page.gauge("storage_stored_bytes", "What its storage holds on disk.", copies.storedBytes());
      page.gauge(
          "storage_room_bytes",
          "What more it can hold before it refuses events.",
          copies.roomBytes());
      page.gauge(
          "storage_short_segments",
          "Its segments of which it has no whole copy yet, or which too few machines serve.",
          copies.underReplicatedSegments());
      page.gauge(
          "storage_scrub_age_seconds",
          "Every whole copy has been written, or read and checked, within this time.",
          copies.uncheckedMs() / 1e3);
    }
    page.gauge(
        "storage_problems",
        "Troubles with storage that /v1/status names.",
        storage.waitingFor().size());
  }

  private static void writeSessions(Page page, String log, SessionUsage usage) {
    page.gauge("sessions", "Senders' sessions that a group remembers.", usage.all(), "log", log);
    page.gauge(
        "sessions_fullness",
        "How much of its room for sessions and spans is used, or of one sender's share for spans.",
        usage.fullness(),
        "log",
        log);
    page.gauge(
        "sessions_bytes", "The heap that it uses to recognise retries.", usage.bytes(), "log", log);
    page.gauge(
        "sessions_budget_bytes", "The most that it may use.", usage.budgetBytes(), "log", log);
    page.gauge(
        "largest_source_sessions",
        "The most of them that one source has.",
        usage.ofLargestSource(),
        "log",
        log,
        "source",
        usage.ofLargestSource() < NOTABLE_SESSIONS ? "" : usage.largestSource());
  }

  private void writeLogs(Page page, FailoverController failover, int copies) {
    page.gauge("copies_wanted", "The copies that an entry should have.", copies);
    for (LogState state : failover.states()) {
      String[] log = {"log", state.log()};
      page.flag(
          "log_serving", "Whether a log that it owns works well.", state.trouble() == null, log);
      page.gauge("log_copies", "The nodes that the log's new entries reach.", state.copies(), log);
    }
    for (FailoverController.Cause cause : FailoverController.Cause.values()) {
      page.counter(
          "takeovers",
          "Logs that it has taken over.",
          failover.takeovers(cause),
          "cause",
          cause.name().toLowerCase(Locale.ROOT));
    }
  }
}
