package dev.magpie.lab.offline;

import dev.magpie.protocol.Layout;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Failures;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.GroupFold;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.Stage;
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
  private final Set<String> sources = new HashSet<>();
  private final SortedMap<String, Long> failed = new TreeMap<>();

  WindowFold(Layout layout, FoldSettings settings, long window) {
    this.layout = layout;
    this.settings = settings;
    this.window = window;
    this.shards =
        IntStream.range(0, layout.shards()).mapToObj(s -> new ShardRecorder(settings, s)).toList();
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

  void noteFailure(String region) {
    failed.merge(region, 1L, Long::sum);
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
