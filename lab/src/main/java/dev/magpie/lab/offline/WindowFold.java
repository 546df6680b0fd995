package dev.magpie.lab.offline;

import dev.magpie.protocol.Layout;
import dev.magpie.server.baseline.SlowLimits;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Failures;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.GroupFold;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.Stage;
import dev.magpie.summary.suspect.Outcomes;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SuspectRecorder;
import dev.magpie.summary.suspect.SuspectSummary;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** All the shards of one window, folded as by a cluster with a node for each group. */
final class WindowFold {
  private final Layout layout;
  private final FoldSettings settings;
  private final long window;
  private final List<ShardRecorder> shards;
  private final List<SuspectRecorder> suspectsByGroup;
  private final Set<String> sources = new HashSet<>();
  private final SortedMap<String, Long> failed = new TreeMap<>();

  WindowFold(Layout layout, FoldSettings settings, long window) {
    this.layout = layout;
    this.settings = settings;
    this.window = window;
    this.shards =
        IntStream.range(0, layout.shards()).mapToObj(s -> new ShardRecorder(settings, s)).toList();
    this.suspectsByGroup =
        IntStream.range(0, layout.groups()).mapToObj(g -> new SuspectRecorder()).toList();
  }

  long window() {
    return window;
  }

  ShardRecorder shard(int shard) {
    return shards.get(shard);
  }

  void noteSource(String source) {
    sources.add(source);
  }

  boolean isSlow(int shard, String region, long latencyUs, SlowLimits limits) {
    SuspectRecorder suspects = suspectsByGroup.get(layout.groupOf(shard));
    if (suspects.limitOf(region) == SuspectRecorder.UNSET) {
      suspects.setLimit(region, limits.of(region, window));
    }
    return latencyUs > suspects.limitOf(region);
  }

  void noteOutcome(
      int shard, String source, byte[] merchant, String region, boolean slow, boolean failure) {
    SuspectRecorder suspects = suspectsByGroup.get(layout.groupOf(shard));
    boolean whole = !layout.spansGroups(shard - shard % layout.columns());
    suspects.addSource(source, whole, new Outcomes(1, slow ? 1 : 0, failure ? 1 : 0));
    if (slow) {
      suspects.addMerchant(Kind.SLOW, merchant, 0, merchant.length);
    }
    if (failure) {
      suspects.addMerchant(Kind.FAILED, merchant, 0, merchant.length);
      failed.merge(region, 1L, Long::sum);
    }
  }

  SuspectSummary suspects() {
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
    List<Contribution> groups =
        IntStream.range(0, layout.groups()).parallel().mapToObj(this::group).toList();
    return Contribution.fold(groups, settings, Stage.ROOT);
  }

  private Contribution group(int group) {
    List<ShardRecorder> members =
        shards.subList(layout.firstShardOf(group), layout.firstShardOf(group + 1));
    return new GroupFold(members, settings).seal(window, region -> {});
  }
}
