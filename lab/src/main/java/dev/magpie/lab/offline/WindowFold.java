package dev.magpie.lab.offline;

import dev.magpie.protocol.Layout;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Failures;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.GroupFold;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.Stage;
import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.suspect.Outcomes;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SuspectRecorder;
import dev.magpie.summary.suspect.SuspectSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** All the shards of one window, folded as by a cluster with a node for each group. */
final class WindowFold {
  /** The events of one source in one group. */
  private static final class Sent {
    final String source;
    final int group;
    long events;
    long slow;
    long failed;

    Sent(String source, int group) {
      this.source = source;
      this.group = group;
    }
  }

  private static final class Source {
    final int rowStart;
    final int firstGroup;
    final Sent[] byGroup;

    Source(int rowStart, Layout layout) {
      this.rowStart = rowStart;
      this.firstGroup = layout.groupOf(rowStart);
      this.byGroup = new Sent[layout.groupOf(rowStart + layout.columns() - 1) - firstGroup + 1];
    }
  }

  private final Layout layout;
  private final SlowLimits limits;
  private final FoldSettings settings;
  private final long window;
  private final List<ShardRecorder> shards;
  private final List<CountQueue> counts;
  private final List<GroupFold> groups;
  private final List<SuspectRecorder> suspectsByGroup;
  private final Map<String, Source> sources = new HashMap<>();
  // In the order of their first events, since a group names only so many sources.
  private final List<Sent> allSent = new ArrayList<>();
  private final SortedMap<String, Long> failed = new TreeMap<>();

  WindowFold(Layout layout, FoldSettings settings, long window, SlowLimits limits) {
    this.limits = limits;
    this.layout = layout;
    this.settings = settings;
    this.window = window;
    this.shards =
        IntStream.range(0, layout.shards()).mapToObj(s -> new ShardRecorder(settings, s)).toList();
    this.counts = shards.stream().map(ShardRecorder::newCountQueue).toList();
    this.groups =
        IntStream.range(0, layout.groups())
            .mapToObj(g -> shards.subList(layout.firstShardOf(g), layout.firstShardOf(g + 1)))
            .map(members -> new GroupFold(members, settings))
            .toList();
    this.suspectsByGroup =
        IntStream.range(0, layout.groups()).mapToObj(g -> new SuspectRecorder()).toList();
  }

  long window() {
    return window;
  }

  ShardRecorder shard(int shard) {
    return shards.get(shard);
  }

  void add(
      String source,
      byte[] merchant,
      int offset,
      int length,
      String region,
      long latencyUs,
      boolean failure) {
    Source known = sources.get(source);
    if (known == null) {
      known = new Source(layout.rowStartOf(source), layout);
      sources.put(source, known);
    }
    int number = known.rowStart + layout.columnOf(merchant, offset, length);
    Sent sent = sentOf(source, known, layout.groupOf(number));
    counts.get(number).add(merchant, offset, length, 1);
    groups.get(sent.group).region(region).add(latencyUs);

    SuspectRecorder suspects = suspectsByGroup.get(sent.group);
    sent.events++;
    if (latencyUs > slowLimitOf(region, suspects)) {
      sent.slow++;
      suspects.addMerchant(Kind.SLOW, merchant, offset, length);
    }
    if (failure) {
      sent.failed++;
      suspects.addMerchant(Kind.FAILED, merchant, offset, length);
      failed.merge(region, 1L, Long::sum);
    }
  }

  private Sent sentOf(String name, Source source, int group) {
    int index = group - source.firstGroup;
    if (source.byGroup[index] == null) {
      source.byGroup[index] = new Sent(name, group);
      allSent.add(source.byGroup[index]);
    }
    return source.byGroup[index];
  }

  private long slowLimitOf(String region, SuspectRecorder suspects) {
    long limitUs = suspects.limitOf(region);
    if (limitUs == SuspectRecorder.UNSET) {
      limitUs = limits.of(region, window);
      suspects.setLimit(region, limitUs);
    }
    return limitUs;
  }

  /** To be called after the last event. */
  SuspectSummary suspects() {
    for (Sent sent : allSent) {
      boolean whole = !layout.spansGroups(layout.rowStartOf(sent.source));
      suspectsByGroup
          .get(sent.group)
          .addSource(sent.source, whole, new Outcomes(sent.events, sent.slow, sent.failed));
    }
    allSent.clear();
    return SuspectSummary.fold(
        suspectsByGroup.stream().map(SuspectRecorder::summarize).toList(), settings.counterShape());
  }

  Failures failures() {
    return new Failures(failed);
  }

  int sources() {
    return sources.size();
  }

  Contribution root() {
    counts.forEach(CountQueue::release);
    List<Contribution> parts =
        groups.parallelStream().map(group -> group.seal(window, region -> {})).toList();
    return Contribution.fold(parts, settings, Stage.ROOT);
  }
}
