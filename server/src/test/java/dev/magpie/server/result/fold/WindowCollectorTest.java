package dev.magpie.server.result.fold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.runtime.DirectLoop;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.group.window.WindowCounts;
import dev.magpie.server.group.window.WindowPart;
import dev.magpie.summary.Answer;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.Stage;
import dev.magpie.summary.suspect.SuspectSummary;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A root with a small heap gathers the parts of eight owners, which have one group each. */
class WindowCollectorTest {
  private static final int MB = 1 << 20;
  private static final int GROUPS = 8;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(new Layout(10_000, GROUPS, GROUPS, GROUPS), "auto", "auto", 0, 8000, 1);

  private final List<byte[]> parts = new ArrayList<>();

  @SuppressWarnings("NullAway")
  private final Context context =
      new Context(
          "root",
          SETTINGS,
          0,
          directory(),
          null,
          new Owners(),
          () -> 0,
          Runnable::run,
          new HeapShares(100 * MB));

  private final WindowCollector collector =
      new WindowCollector(context, new DirectLoop(), 0, groups -> {}, groups -> {});
  private long mostBytes;

  @Test
  void windowsThatWaitStayWithinTheirShareAndAreCompleteOnceTheyAreNext() {
    giveEachGroupRegions(30);
    pursue();

    int waiting = FoldLimits.of(context).windowsAtOnce() - 1;
    assertThat(waiting * mostBytes).isPositive().isLessThan(context.heap().publishing() * 2 / 5);
    assertThat(finish().answer(1, 0.5).regions())
        .hasSize(GROUPS * 30 + 1)
        .allMatch(WindowCollectorTest::isExact);
  }

  @Test
  @Tag("slow")
  void aRootThatIsTooLargeKeepsEveryEventAndTheRanksOfItsSmallRegions() {
    giveEachGroupRegions(1600);
    Contribution root = finish();

    assertThat(parts.stream().mapToLong(part -> part.length).sum()).isGreaterThan(50 * MB);
    // The least that a root may hold, and one more part.
    assertThat(mostBytes).isLessThan(40 * MB + WindowPart.fromBytes(parts.get(0)).heapBytes());
    assertThat(root.events()).isEqualTo(GROUPS * (1600 * 1000 + 1));
    assertThat(root.answer(1, 0.5).regions())
        .filteredOn(region -> region.name().equals("small"))
        .singleElement()
        .matches(WindowCollectorTest::isExact);
  }

  /** A fold holds its inputs and its output together, and the groups may have 60% of the heap. */
  @Test
  @Tag("slow")
  void whatARootGathersFitsItsHeapTwiceBesideTheGroups() {
    giveEachGroupRegions(500);
    finish();

    assertThat(2 * mostBytes).isLessThan(context.heap().heapBytes() * 4 / 10);
  }

  private static boolean isExact(Answer.Region region) {
    return region.percentiles().get(0).lower() == region.percentiles().get(0).upper();
  }

  /** So few latencies are kept exactly, and these take five bytes each. */
  private void giveEachGroupRegions(int regions) {
    SplittableRandom dice = new SplittableRandom(0);
    for (int group = 0; group < GROUPS; group++) {
      ShardRecorder shard = new ShardRecorder(context.foldSettings(), group);
      shard.add("m", "small", 1_000_001);
      for (int region = group * regions; region < (group + 1) * regions; region++) {
        String name = "r" + region;
        dice.longs(1000, 0, 1L << 40).forEach(latency -> shard.add("m", name, latency));
      }
      parts.add(
          new WindowPart(
                  shard.seal(0), WindowCounts.NONE, SuspectSummary.NONE, LateEvents.NONE, false, 0)
              .toBytes());
    }
  }

  private void pursue() {
    for (int turn = 0; turn < 2 * GROUPS; turn++) {
      collector.pursue();
      long bytes = collector.parts().stream().mapToLong(WindowPart::heapBytes).sum();
      mostBytes = Math.max(mostBytes, bytes);
    }
  }

  private Contribution finish() {
    collector.becomeNext();
    pursue();
    assertThat(collector.missingGroups()).isEmpty();
    return WindowPart.fold(collector.parts(), context.foldSettings(), Stage.ROOT, Runnable::run)
        .summaries();
  }

  private static Directory directory() {
    SortedMap<String, Member> members = new TreeMap<>();
    SortedMap<String, Ownership> owners = new TreeMap<>();
    for (int group = 0; group < GROUPS; group++) {
      String id = "n" + group;
      members.put(id, new Member(id, id, null, Set.of(), id, id, id, Availability.READY));
      owners.put(Context.groupLog(group), new Ownership(id, 1));
    }
    ClusterView view = new ClusterView(members, members.keySet(), owners, Guidance.NONE);
    return (Directory)
        Proxy.newProxyInstance(
            Directory.class.getClassLoader(),
            new Class<?>[] {Directory.class},
            (proxy, method, arguments) -> view);
  }

  private final class Owners implements Peers {
    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      NodeFold.Fetch fetch = (NodeFold.Fetch) request;
      byte[] part = parts.get(fetch.groups().get(0));
      if (fetch.large() && part.length > fetch.maxBytes()) {
        // As an owner does.
        part = WindowPart.fromBytes(part).shrunkTo(fetch.maxBytes()).toBytes();
      }
      byte[] sent = fetch.large() || part.length <= fetch.maxBytes() ? part : null;
      return CompletableFuture.completedFuture(
          request.replyType().cast(new NodeFold.Fetched(sent, part.length, List.of())));
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}
  }
}
