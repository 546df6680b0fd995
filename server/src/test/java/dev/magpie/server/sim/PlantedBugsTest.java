package dev.magpie.server.sim;

import static dev.magpie.server.sim.Promise.BOUNDS_HOLD;
import static dev.magpie.server.sim.Promise.COUNTED_ONCE;
import static dev.magpie.server.sim.Promise.PUBLISHED_ONCE;
import static dev.magpie.server.sim.Promise.RETAINED;
import static dev.magpie.server.sim.Promise.SAVED_ONCE;
import static dev.magpie.server.sim.Promise.SEALED_ON_TIME;
import static dev.magpie.server.sim.Promise.TRUE_RECEIPT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.sim.PatchedClasses.Edit;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the checks can fail: each bug must break a promise that it ought to break. */
@Tag("slow")
class PlantedBugsTest {
  private static final long SEEDS = 2000;
  private static final String SERVER = "src/main/java/dev/magpie/server/";
  private static final String SUMMARY = "../summary/src/main/java/dev/magpie/summary/";
  private static final String LOGS = "src/test/java/dev/magpie/server/sim/Logs.java";

  record Bug(String name, List<Promise> breaks, Edit... edits) {
    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Bug> bugs() {
    return Stream.of(
        new Bug(
            "acknowledging on one copy",
            List.of(TRUE_RECEIPT, PUBLISHED_ONCE, COUNTED_ONCE),
            new Edit(LOGS, "untold.add(told);", "told.complete(null);")),
        new Bug(
            "answering before the entry is durable",
            List.of(TRUE_RECEIPT),
            new Edit(
                SERVER + "shard/GroupOwner.java",
                "answers.add(() -> letter.answer().complete(dating));",
                "letter.answer().complete(dating);")),
        new Bug(
            "merging a shard twice",
            List.of(COUNTED_ONCE),
            new Edit(SERVER + "fold/Gathering.java", "!covered.overlaps(shards)", "true"),
            new Edit(SUMMARY + "ShardSet.java", "if (overlaps(other))", "if (false)")),
        new Bug(
            "skipping a shard's events",
            List.of(COUNTED_ONCE),
            new Edit(
                SERVER + "shard/WindowRecorder.java",
                "return new WindowPart(",
                "shards[0] = new ShardRecorder(foldSettings, firstShard); return new WindowPart(")),
        new Bug(
            "skipping a group whose part must be made again",
            List.of(COUNTED_ONCE),
            new Edit(SERVER + "shard/SealedParts.java", "gap.contains(window)", "true")),
        new Bug(
            "no fencing",
            List.of(SAVED_ONCE, SEALED_ON_TIME, COUNTED_ONCE, PUBLISHED_ONCE),
            new Edit(LOGS, "writer.fence();", "")),
        new Bug(
            "a high-water mark for retries",
            List.of(TRUE_RECEIPT),
            new Edit(
                SERVER + "shard/session/Session.java",
                "sequenceAt(place) == sequence ? place",
                "sequenceAt(place) >= sequence ? place")),
        new Bug(
            "a receipt for other events under a used number",
            List.of(TRUE_RECEIPT),
            new Edit(
                SERVER + "shard/session/Sessions.java",
                "session.digestAt(place) != label.digest()",
                "false")),
        new Bug(
            "taking a number only in the groups that get events",
            List.of(SAVED_ONCE, TRUE_RECEIPT),
            new Edit(SERVER + "ingest/Piece.java", "!= null || numbered", "!= null")),
        new Bug(
            "forgetting the batches since the checkpoint",
            List.of(SAVED_ONCE),
            new Edit(SERVER + "shard/GroupState.java", "sessions.add(batch, entry.open());", "")),
        new Bug(
            "a latency bound that is too narrow",
            List.of(BOUNDS_HOLD),
            new Edit(
                SERVER + "publish/Results.java",
                "found.lower(), found.upper()",
                "found.lower(), found.value()")),
        new Bug(
            "a count bound that is too narrow",
            List.of(BOUNDS_HOLD),
            new Edit(
                SERVER + "publish/Results.java",
                "answer.unlistedUpper()",
                "Math.max(0, answer.unlistedUpper() - 1)")),
        new Bug(
            "a second round that takes the first one's lower counts as exact",
            List.of(BOUNDS_HOLD),
            new Edit(
                SUMMARY + "counter/Shortlist.java",
                "b.countOf(key, column);",
                "new KeyCount(key, x.lower(), x.lower(), false);")),
        new Bug(
            "publishing the last window again after a takeover",
            List.of(PUBLISHED_ONCE),
            new Edit(
                SERVER + "publish/Publisher.java",
                "nextToGather = context.firstWindow() + tenure.nextIndex();",
                "nextToGather = context.firstWindow() + Math.max(0, tenure.nextIndex() - 1);"),
            new Edit(
                SERVER + "publish/Publisher.java",
                "window != context.firstWindow() + tenure.nextIndex()",
                "false")),
        new Bug(
            "showing a result before it is durable",
            List.of(PUBLISHED_ONCE),
            new Edit(
                SERVER + "publish/Publisher.java",
                "() -> feed.learn(window, json));",
                "() -> {}); feed.learn(window, json);")),
        new Bug(
            "naming a summary before it is durable",
            List.of(Promise.SUMMARY_STORED),
            new Edit(
                SERVER + "publish/SummaryWriter.java",
                "} else if (log.isReady()) {",
                "} else if (log.isReady()) { ref.complete(SummaryRef.inLog(log.end()));")),
        new Bug(
            "a rollup that forgets missing shards",
            List.of(Promise.ROLLUP_NAMES_WHAT_IT_LACKS),
            new Edit(SUMMARY + "RangeSummary.java", "extend(gaps, part.gaps);", "")),
        new Bug(
            "trimming what is not published",
            List.of(RETAINED),
            new Edit(
                SERVER + "shard/GroupOwner.java",
                "Math.min(published.getAsLong() + 1, parts.sealedBelow())",
                "parts.sealedBelow()")),
        new Bug(
            "ageing a window that is published without its group",
            List.of(RETAINED),
            new Edit(
                SERVER + "shard/GroupOwner.java",
                "Math.min(published.getAsLong() + 1, parts.sealedBelow())",
                "published.getAsLong() + 1")),
        new Bug(
            "ageing events by the date",
            List.of(RETAINED),
            new Edit(
                SERVER + "shard/GroupOwner.java",
                "state.advanceStamp(served.ms(),",
                "state.advanceStamp(context.timeMs(),")),
        new Bug(
            "ageing results by the date",
            List.of(RETAINED),
            new Edit(
                SERVER + "publish/ResultExpiry.java",
                "new Stamp(served.ms(),",
                "new Stamp(context.timeMs(),")),
        new Bug(
            "believing one voter's clock",
            List.of(SEALED_ON_TIME, Promise.OWN_WINDOW),
            new Edit(
                SERVER + "time/ClusterClock.java",
                "consensus(walls, current.size())",
                "OptionalLong.of(walls[walls.length - 1])")));
  }

  @ParameterizedTest
  @MethodSource("bugs")
  void isCaught(Bug bug, @TempDir Path folder) throws Exception {
    Object failure =
        new PatchedClasses(List.of(bug.edits()), folder)
            .loadClass(Seeds.class.getName())
            .getMethod("firstBreach", long.class, List.class)
            .invoke(null, SEEDS, bug.breaks().stream().map(Promise::name).toList());
    System.out.printf("%s: %.90s%n", bug, failure);
    assertThat(failure.toString())
        .containsAnyOf(bug.breaks().stream().map(Promise::name).toArray(String[]::new));
  }
}
