package dev.magpie.server.result.publish;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.storage.MemoryDocuments;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.retention.Stamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class PublisherTest {
  private static final long LATEST = 99;

  private final List<Long> trims = new ArrayList<>();
  private final Map<Object, Object> handlers = new HashMap<>();
  private final SteppedLoop loop = new SteppedLoop();
  private final OwnerTerm term = new OwnerTerm(Context.RESULTS_LOG, 1, loop);
  private boolean writerClosed;
  private CompletableFuture<Long> confirmedEnd = completedFuture(LATEST + 1);

  /** The log says that 5 results have expired, and whoever the feed follows says that 90 have. */
  @Test
  void thePublisherTrimsByTheLogAndNotByAPeersWord() {
    ResultFeed feed = startPublisher();

    loop.runUntil(11 * 60_000);

    assertThat(feed.oldestKept()).isEqualTo(90);
    assertThat(trims).last().isEqualTo(5L);
    assertThat(feed.summariesTrimmableBelow()).isEqualTo(5);
  }

  /** As when its storage finds that the machine was resumed from a snapshot. */
  @Test
  void aPublisherWhoseWriterIsClosedConfirmsNoLatestResult() {
    startPublisher();
    loop.runUntil(1000);
    assertThat(confirm()).isCompleted();

    writerClosed = true;

    assertThat(confirm()).isCompletedExceptionally();
  }

  @Test
  void aPublisherConfirmsNoLatestResultUnlessStorageConfirmsTheEndOfItsLog() {
    startPublisher();
    loop.runUntil(1000);

    confirmedEnd = LogException.failed("it has been put back to an earlier state");

    assertThat(confirm()).isCompletedExceptionally();
  }

  @Test
  void aPublisherWhoseWriterIsClosedEndsItsTermThoughItHasNothingToAppend() {
    startPublisher();
    loop.runUntil(1000);
    assertThat(term.isServing()).isTrue();

    writerClosed = true;
    loop.runUntil(1100);

    assertThat(term.hasEnded()).isTrue();
  }

  @SuppressWarnings({"unchecked", "NullAway"})
  private CompletableFuture<?> confirm() {
    var handler = (Function<Object, CompletableFuture<?>>) handlers.get(ResultFeed.Confirm.class);
    CompletableFuture<?> answer = handler.apply(new ResultFeed.Confirm(false));
    loop.runUntil(loop.nowMs() + 100);
    return answer;
  }

  @SuppressWarnings("NullAway")
  private ResultFeed startPublisher() {
    Peers peers =
        Reflection.newProxy(
            Peers.class,
            (proxy, method, arguments) ->
                method.getName().equals("serve")
                    ? handlers.put(arguments[0], arguments[1])
                    : completedFuture(
                        new ResultFeed.Latest(LATEST, null, new Expired(90, 90), Map.of(), null)));
    Member self = new Member("n", "m", null, Set.of(Role.SHARD), "", "n:1", "", Availability.READY);
    ClusterView view =
        new ClusterView(
            new TreeMap<>(Map.of("n", self)),
            Set.of("n"),
            new TreeMap<>(Map.of(Context.RESULTS_LOG, new Ownership("n", 1))),
            Guidance.NONE);
    Directory directory =
        Reflection.newProxy(
            Directory.class,
            (proxy, method, arguments) ->
                method.getName().equals("view") ? view : completedFuture(true));
    Layout layout = Layout.of(10_000, 16, 16);
    Context context =
        new Context(
            "n",
            new ClusterSettings(layout, "auto", "auto", 500, 8000, 3_600_000),
            0,
            directory,
            logs(),
            peers,
            () -> layout.endOf(LATEST),
            Runnable::run,
            new HeapShares(2L << 30));
    ResultFeed feed = new ResultFeed(context, loop, 3_600_000);
    Publisher.start(context, MemoryDocuments.withoutThreads(), term, feed, region -> true);
    return feed;
  }

  @SuppressWarnings("NullAway")
  private LogStore logs() {
    LogWriter writer =
        Reflection.newProxy(
            LogWriter.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "start" -> LATEST + 1;
                  case "confirmEnd" -> confirmedEnd;
                  case "copies" -> 3;
                  case "hasRoom" -> true;
                  case "hasFailed" -> writerClosed;
                  default -> method.getReturnType() == boolean.class ? false : null;
                });
    ResultEntry.Head head = new ResultEntry.Head(Stamp.NONE, new Expired(5, 5));
    byte[] last =
        ResultEntry.of(
            LATEST,
            head,
            new byte[1],
            SummaryRef.nowhere(0),
            new Overflow.Ref(0, 0),
            LoggedBaseline.Ref.NONE);
    return Reflection.newProxy(
        LogStore.class,
        (proxy, method, arguments) -> {
          if (!arguments[0].equals(Context.RESULTS_LOG)) {
            return new CompletableFuture<>();
          }
          if (method.getName().equals("trim")) {
            trims.add((Long) arguments[1]);
          }
          return completedFuture(method.getName().equals("read") ? List.of(last) : writer);
        });
  }
}
