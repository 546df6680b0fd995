package dev.magpie.server.node;

import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Release;
import dev.magpie.server.Context;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.cluster.ScatterGather;
import dev.magpie.server.contracts.cluster.SharedSettings;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.voter.Seating;
import dev.magpie.server.failover.takeover.LogState;
import dev.magpie.server.result.publish.Publisher;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks every member how it is doing, and puts the answers together as the cluster's status. */
final class StatusSurvey {
  /** Asks a node for its report, and for those of these others. */
  @Peers.Named("node.report-query")
  record ReportQuery(List<String> others) implements Peers.Request<Reports> {}

  record Reports(Map<String, Report> byNode) implements ScatterGather.Answers<Report> {}

  /** One node's account of itself. */
  record Report(
      @Nullable Release release,
      long cpuMs,
      long storedBytes,
      ClusterStatus.Traffic traffic,
      int shortSegments,
      List<String> waitingFor,
      List<LogState> logs) {}

  private static final long TIMEOUT_MS = 700;
  private static final String FULL = "storage is full, so new events are refused";
  private static final Report SILENCE =
      new Report(null, 0, 0, ClusterStatus.Traffic.NONE, 0, List.of(), List.of());

  private final Context context;
  private final Seating seating;
  private final ClusterView view;
  private final Map<String, Report> reports;
  // The logs that share a trouble are named together.
  private final Map<String, List<String>> troubledLogs = new TreeMap<>();
  private final Set<String> troublesAsReported = new HashSet<>();

  private StatusSurvey(Context context, Seating seating, Map<String, Report> reports) {
    this.reports = reports;
    this.seating = seating;
    this.context = context;
    this.view = context.directory().view();
  }

  static CompletableFuture<ClusterStatus> take(
      NodeBackend.Joined parts, Seating seating, boolean selfReady) {
    Context context = parts.core().context();
    ClusterStatus.Clock clock = parts.clock().status();
    return scatterGather(context)
        .ask(List.copyOf(context.directory().view().members().keySet()))
        .thenApply(
            reports -> new StatusSurvey(context, seating, reports).status(parts, clock, selfReady));
  }

  static void serve(Context context, Supplier<Report> own) {
    context
        .peers()
        .serve(
            ReportQuery.class,
            query ->
                scatterGather(context)
                    .answer(context.self(), own.get(), query.others())
                    .thenApply(Reports::new));
  }

  private static ScatterGather<Report> scatterGather(Context context) {
    return new ScatterGather<>(context.peers(), context.directory(), TIMEOUT_MS, ReportQuery::new);
  }

  private ClusterStatus status(
      NodeBackend.Joined parts, ClusterStatus.Clock clock, boolean selfReady) {
    long latest = parts.core().feed().latest();
    int copies = parts.storage().logs().copies();
    Layout layout = context.layout();
    int possibleCopies = (int) Math.min(copies, storageMachinesUp());
    List<ClusterStatus.Group> groups = new ArrayList<>();
    for (int group = 0; group < layout.groups(); group++) {
      String log = Context.groupLog(group);
      Member owner = view.ownerOf(log);
      LogState state = examine(log, possibleCopies);
      groups.add(
          new ClusterStatus.Group(
              group,
              layout.firstShardOf(group),
              layout.firstShardOf(group + 1) - 1,
              owner == null ? null : owner.id(),
              view.epochOf(log),
              state != null && state.trouble() == null,
              state == null ? 0 : state.copies()));
    }
    examine(Context.RESULTS_LOG, possibleCopies);

    List<String> waitingFor = new ArrayList<>();
    if (clock.disagreement() != null) {
      waitingFor.add(clock.disagreement());
    }
    waitingFor.addAll(SharedSettings.differences(view));
    long backlog = context.currentWindow() - 1 - latest;
    if (backlog > Publisher.LONG_BACKLOG) {
      waitingFor.add(backlog + " windows are overdue, and must be published in order.");
    }
    long earlyMs = layout.endOf(latest) - context.timeMs();
    if (earlyMs > layout.windowMs()) {
      waitingFor.add(
          "The latest result ends %s after the cluster's time. No other can come until then."
              .formatted(Durations.roughly(earlyMs)));
    }
    troubledLogs.forEach(
        (trouble, logs) -> waitingFor.add(String.join(", ", logs) + ": " + trouble));
    new TreeMap<>(reports)
        .forEach(
            (id, report) ->
                report.waitingFor().stream()
                    .filter(what -> !troublesAsReported.contains(what))
                    .forEach(what -> waitingFor.add(id + ": " + what)));
    Member publisher = view.ownerOf(Context.RESULTS_LOG);
    return new ClusterStatus(
        context.self(),
        parts.metadata().clusterId(),
        parts.metadata().format(),
        selfReady && troubledLogs.isEmpty(),
        selfReady && troubledLogs.keySet().stream().allMatch(FULL::equals),
        waitingFor,
        context.settingsInForce(),
        publisher == null ? null : publisher.id(),
        latest < context.firstWindow() ? null : latest,
        Math.max(0, context.timeMs() - layout.endOf(latest + 1)),
        clock,
        copies,
        parts.storage().logs().receiptCopies(),
        membersAndVoters().stream().map(this::describe).toList(),
        groups);
  }

  /** Notes the log's trouble, if it has one, and returns what its owner says of it. */
  private @Nullable LogState examine(String log, int possibleCopies) {
    Member owner = view.ownerOf(log);
    Report report = owner == null ? SILENCE : reports.getOrDefault(owner.id(), SILENCE);
    LogState state =
        report.logs().stream().filter(held -> held.log().equals(log)).findAny().orElse(null);
    String trouble;
    if (state == null) {
      trouble = owner == null ? "no owner yet" : "not served by " + owner.id() + ", its owner";
    } else if (state.trouble() == null && state.copies() < possibleCopies) {
      trouble = "moving back to " + possibleCopies + " copies";
    } else if (state.trouble() == null && state.full() && !log.equals(Context.RESULTS_LOG)) {
      trouble = FULL;
    } else {
      trouble = state.trouble();
    }
    if (trouble != null) {
      troublesAsReported.add(trouble);
      // Storage names the log in its reason, which would keep equal reasons apart.
      String reason = trouble.replace("log " + log + ": ", "");
      troubledLogs.computeIfAbsent(reason, unused -> new ArrayList<>()).add(log);
    }
    return state;
  }

  private long storageMachinesUp() {
    return view.members().values().stream()
        .filter(node -> node.has(Role.STORAGE) && reports.containsKey(node.id()))
        .filter(node -> !view.guidance().isDraining(node.id()))
        .map(Member::machine)
        .distinct()
        .count();
  }

  /** A voter that has never joined is no member, but the quorum counts on it. */
  private Collection<Member> membersAndVoters() {
    Map<String, Member> all = new TreeMap<>(view.members());
    boolean secured = all.values().stream().anyMatch(node -> node.url().startsWith("https:"));
    for (Endpoint voter : seating.holders()) {
      all.putIfAbsent(
          voter.id(),
          new Member(
              voter.id(),
              voter.host(),
              null,
              Set.of(Role.VOTER),
              (secured ? "https://" : "http://") + voter.address(voter.ports().client()),
              voter.peerAddress(),
              voter.storageAddress(),
              Availability.READY));
    }
    return all.values();
  }

  private int handicapOf(Member node) {
    Integer most = node.mostLogs();
    if (most == null) {
      return 0;
    }
    Map<String, Integer> logs = new HashMap<>();
    view.owners().values().forEach(log -> logs.merge(log.owner(), 1, Integer::sum));
    logs.put(node.id(), most);
    return ClusterStatus.Node.ONE_LOG * (Collections.max(logs.values()) - most);
  }

  private ClusterStatus.Node describe(Member node) {
    Report report = reports.getOrDefault(node.id(), SILENCE);
    return new ClusterStatus.Node(
        node.id(),
        node.url(),
        node.machine(),
        node.zone(),
        Stream.of(Role.values())
            .filter(role -> role == Role.VOTER ? seating.isVoter(node.id()) : node.has(role))
            .map(Role::label)
            .toList(),
        reports.containsKey(node.id()),
        report.release(),
        view.guidance().isDraining(node.id()),
        handicapOf(node),
        report.cpuMs(),
        report.storedBytes(),
        report.shortSegments(),
        report.traffic());
  }
}
