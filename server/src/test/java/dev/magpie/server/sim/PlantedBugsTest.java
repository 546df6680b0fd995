package dev.magpie.server.sim;

import static dev.magpie.server.sim.Promise.BOUNDS_HOLD;
import static dev.magpie.server.sim.Promise.COUNTED_ONCE;
import static dev.magpie.server.sim.Promise.DURABLE;
import static dev.magpie.server.sim.Promise.PROGRESS;
import static dev.magpie.server.sim.Promise.PUBLISHED_ONCE;
import static dev.magpie.server.sim.Promise.REPAIRED;
import static dev.magpie.server.sim.Promise.RETAINED;
import static dev.magpie.server.sim.Promise.SAVED_ONCE;
import static dev.magpie.server.sim.Promise.SEALED_ON_TIME;
import static dev.magpie.server.sim.Promise.TRUE_RECEIPT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.sim.PatchedClasses.Edit;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that the checks can fail: each bug must break a promise that it ought to break. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class PlantedBugsTest {
  private static final long SEEDS = 2000;
  private static final String SERVER = "src/main/java/dev/magpie/server/";
  private static final String SUMMARY = "../summary/src/main/java/dev/magpie/summary/";
  private static final String STORAGE = SERVER + "engine/storage/";

  record Bug(String name, List<Promise> breaks, Edit... edits) {
    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Bug> bugs() {
    return Stream.of(
        new Bug(
            "answering before the entry is durable",
            List.of(TRUE_RECEIPT),
            new Edit(
                SERVER + "group/owner/BatchSaver.java",
                "answers.add(() -> pending.answer().complete(assignment));",
                "pending.answer().complete(assignment); answers.add(() -> {});")),
        new Bug(
            "merging a shard twice",
            List.of(COUNTED_ONCE),
            new Edit(
                SERVER + "result/fold/WindowCollector.java", "!covered.overlaps(shards)", "true"),
            new Edit(SUMMARY + "ShardSet.java", "if (overlaps(other))", "if (false)")),
        new Bug(
            "a new owner trusts its views of a window that had begun",
            List.of(Promise.VIEWS_HOLD),
            new Edit(
                SERVER + "group/state/GroupState.java", "begin(reached + 1,", "begin(reached,")),
        new Bug(
            "a view takes the events of a batch that count in another window",
            List.of(Promise.VIEWS_HOLD),
            new Edit(SERVER + "group/window/GroupViews.java", "leftOut.set(i);", "")),
        new Bug(
            "a new publisher forgets that views have begun",
            List.of(Promise.VIEWS_HOLD, Promise.VIEWS_CATCH_UP),
            new Edit(
                SERVER + "result/publish/Publisher.java",
                "last.viewsFrom();",
                "ResultFeed.NO_VIEWS;")),
        new Bug(
            "asking a group for its views only once",
            List.of(Promise.VIEWS_CATCH_UP),
            new Edit(
                SERVER + "history/views/ViewFold.java",
                "!reply.groups.contains(group) && !reply.gone.contains(group)",
                "false")),
        new Bug(
            "recording a late event under the next window",
            List.of(Promise.LATE_EVENTS),
            new Edit(
                SUMMARY + "LateEvents.java",
                "late.add(ownWindow, 1);",
                "late.add(ownWindow + 1, 1);")),
        new Bug(
            "keeping an answer though late events have come",
            List.of(Promise.LATE_EVENTS),
            new Edit(SERVER + "history/rollup/Rollups.java", "known.posed.equals(posed)", "true")),
        new Bug(
            "skipping a shard's events",
            List.of(COUNTED_ONCE),
            new Edit(
                SERVER + "group/window/WindowRecorder.java",
                "if (!mayCount(head, entry.open())) {",
                "if (firstShard == 0 || !mayCount(head, entry.open())) {"),
            // Or the owner's own assertion would stop it before the simulation's check sees it.
            new Edit(SERVER + "group/state/GroupState.java", "recorded == events ||", "true ||")),
        new Bug(
            "skipping a group whose part must be made again",
            List.of(COUNTED_ONCE),
            new Edit(SERVER + "group/state/SealedParts.java", "gap.contains(window)", "true")),
        new Bug(
            "a high-water mark for retries",
            List.of(TRUE_RECEIPT),
            new Edit(
                SERVER + "group/retry/Session.java",
                "isBatchAt(place, sequence) ? place",
                "place < size && sequenceAt(place) >= sequence ? place")),
        new Bug(
            "a receipt for other events under a used number",
            List.of(TRUE_RECEIPT),
            new Edit(
                SERVER + "group/retry/Sessions.java",
                "session.digestAt(place) != retryInfo.digest()",
                "false")),
        new Bug(
            "taking a number only in the groups that get events",
            List.of(SAVED_ONCE, TRUE_RECEIPT),
            new Edit(
                SERVER + "ingest/Piece.java",
                "else if (numbered || slot == 0)",
                "else if (false)")),
        new Bug(
            "forgetting the batches since the checkpoint",
            List.of(SAVED_ONCE),
            new Edit(
                SERVER + "group/state/Replayer.java",
                "state.saved().add(batch, entry.open(), next);",
                "")),
        new Bug(
            "a snapshot that claims an entry more than it has",
            List.of(COUNTED_ONCE, SAVED_ONCE),
            new Edit(
                SERVER + "group/state/Snapshot.java",
                "write(state, index, fits)",
                "write(state, index + 1, fits)")),
        new Bug(
            "sealing early although a sender is late",
            List.of(SEALED_ON_TIME),
            new Edit(
                SERVER + "group/closing/ClosingRule.java",
                "awaited.late() ? latestMs",
                "false ? latestMs")),
        new Bug(
            "a latency bound that is too narrow",
            List.of(BOUNDS_HOLD),
            new Edit(
                SERVER + "result/publish/Results.java",
                "found.lower(), found.upper()",
                "found.lower(), found.value()")),
        new Bug(
            "a count bound that is too narrow",
            List.of(BOUNDS_HOLD),
            new Edit(
                SERVER + "result/publish/Results.java",
                "answer.unlistedUpper()",
                "Math.max(0, answer.unlistedUpper() - 1)")),
        new Bug(
            "a second round that takes the first one's lower counts as exact",
            List.of(BOUNDS_HOLD),
            new Edit(
                SUMMARY + "counter/Shortlist.java",
                "long lower = Math.max(x.lower(), y.lower());",
                "y = new Entry(any.key(), any.column(), x.lower(), x.lower()); long lower = x.lower();")),
        new Bug(
            "publishing the last window again after a takeover",
            List.of(PUBLISHED_ONCE),
            new Edit(
                SERVER + "result/publish/Publisher.java",
                "nextToGather = context.firstWindow() + term.nextIndex();",
                "nextToGather = context.firstWindow() + Math.max(0, term.nextIndex() - 1);"),
            new Edit(
                SERVER + "result/publish/Publisher.java",
                "window != context.firstWindow() + term.nextIndex()",
                "false")),
        new Bug(
            "showing a result before it is durable",
            List.of(PUBLISHED_ONCE),
            new Edit(
                SERVER + "result/publish/Publisher.java",
                "feed.learnFromLog(window, json, head.expired()); });",
                "}); feed.learnFromLog(window, json, head.expired());")),
        new Bug(
            "naming a summary before it is durable",
            List.of(Promise.SUMMARY_STORED),
            new Edit(
                SERVER + "result/publish/SummaryWriter.java",
                "} else if (log.isReady()) {",
                "} else if (log.isReady()) { ref.complete(SummaryRef.inLog(log.end()));")),
        new Bug(
            "a rollup that forgets missing shards",
            List.of(Promise.ROLLUP_NAMES_WHAT_IT_LACKS),
            new Edit(SUMMARY + "RangeGaps.java", "RangeSummary.extend(gaps, part.gaps());", "")),
        new Bug(
            "trimming what is not published",
            List.of(RETAINED),
            new Edit(
                SERVER + "group/closing/WindowSealer.java",
                "Math.min(published.getAsLong() + 1, parts.sealedBelow())",
                "parts.sealedBelow()")),
        new Bug(
            "ageing events by the date",
            List.of(RETAINED),
            new Edit(
                SERVER + "group/closing/WindowSealer.java",
                "state.advanceStamp(served.ms(),",
                "state.advanceStamp(context.timeMs(),")),
        new Bug(
            "ageing results by the date",
            List.of(RETAINED),
            new Edit(
                SERVER + "result/publish/Publisher.java",
                "= expiry.head(ration.spell());",
                "= new ResultEntry.Head(new dev.magpie.server.retention.Stamp(context.timeMs(),"
                    + " feed.latest() + 1), expiry.head(ration.spell()).expired());")),
        new Bug(
            "believing one voter's clock",
            List.of(SEALED_ON_TIME, Promise.OWN_WINDOW),
            new Edit(
                SERVER + "clock/ClusterClock.java",
                "slew(poll);",
                "time.leapBy(Math.max(0, time.aheadMs(poll.replies().get(0).clock())));")),
        new Bug(
            "leaping as soon as all clocks agree",
            List.of(SEALED_ON_TIME, Promise.OWN_WINDOW),
            new Edit(
                SERVER + "clock/Leaps.java",
                "Math.min(agreement.forMs(), poll.agreedForMs()) > AGREEMENT_MS",
                "true")),
        new Bug(
            "a voter that starts from its own clock",
            List.of(SEALED_ON_TIME, Promise.OWN_WINDOW),
            new Edit(
                SERVER + "clock/ClusterClock.java",
                "private void start(Poll poll) {",
                "private void start(Poll poll) { time.takeOnTrust(wall.millis());")));
  }

  static Stream<Bug> storageBugs() {
    return Stream.of(
        new Bug(
            "acknowledging on one copy",
            List.of(DURABLE),
            new Edit(
                STORAGE + "LedgerWriter.java",
                "c.synced > durable) >= quorum",
                "c.synced > durable) >= 1")),
        new Bug(
            "no fencing",
            List.of(DURABLE),
            new Edit(STORAGE + "bookie/BookieGuard.java", "witness.fenced = true;", "")),
        new Bug(
            "believing a restarted bookie",
            List.of(DURABLE),
            new Edit(
                STORAGE + "fleet/EntryPoll.java",
                "return count(Knows.NEVER_HAD_IT) >= needed",
                "return count(Knows.NEVER_HAD_IT) + count(Knows.MAY_HAVE_LOST_IT) >= needed")),
        new Bug(
            "ending a log on the word of one member",
            List.of(DURABLE),
            new Edit(STORAGE + "fleet/EntryPoll.java", "- quorum + 1;", "- quorum;")),
        new Bug(
            "acknowledging on two of four copies",
            List.of(DURABLE),
            new Edit(
                STORAGE + "manifest/Segment.java",
                "hasSpare(members) ? 3 :",
                "hasSpare(members) ? 2 :")),
        new Bug(
            "closing a segment with another entry's digest",
            List.of(PROGRESS),
            new Edit(
                STORAGE + "LedgerWriter.java", "? durableChecksum :", "? durableChecksum + 1 :")),
        new Bug(
            "ending a log at a damaged entry",
            List.of(DURABLE),
            new Edit(
                STORAGE + "fleet/Recovery.java",
                "awaited.isEmpty() || unsure.size() < quorum",
                "true")),
        new Bug(
            "no write-back in recovery",
            List.of(DURABLE),
            new Edit(
                STORAGE + "fleet/Recovery.java",
                "found.map(this::copy).orElseGet(() -> completedFuture(null))",
                "completedFuture(null)")),
        new Bug(
            "an entry that vouches for those not yet durable",
            List.of(DURABLE),
            new Edit(
                STORAGE + "LedgerWriter.java", "last.next(durable - 1,", "last.next(added - 1,")),
        new Bug(
            "a roll-over that leaves the old ledger too soon",
            List.of(DURABLE),
            new Edit(
                STORAGE + "SegmentWriter.java",
                "Math.min(current.durableEnd(), next == null ? Long.MAX_VALUE : next.durableEnd())",
                "next == null ? current.durableEnd() : next.durableEnd()")),
        new Bug(
            "a roll-over that does not wait for the new ledger",
            List.of(DURABLE),
            new Edit(
                STORAGE + "SegmentWriter.java",
                "Math.min(current.durableEnd(), next == null ? Long.MAX_VALUE : next.durableEnd())",
                "current.durableEnd()")),
        new Bug(
            "a deposed writer that rolls over",
            List.of(DURABLE),
            new Edit(
                STORAGE + "SegmentWriter.java",
                "manifest.openLedger() == old.ledger() && admits.test(manifest)",
                "manifest.openLedger() < successor.segment().ledger() && admits.test(manifest)")),
        new Bug(
            "a takeover that ignores a roll-over",
            List.of(DURABLE),
            new Edit(
                STORAGE + "LedgerLogStore.java",
                "now.openLedger() == old.openLedger()",
                "now.epoch() <= epoch")),
        new Bug(
            "two copies on one machine",
            List.of(DURABLE),
            new Edit(
                STORAGE + "fleet/Health.java",
                "site.machine().equals(next.machine())",
                "site.equals(next)")),
        new Bug(
            "repair that edits the manifest before it has copied",
            List.of(DURABLE),
            new Edit(
                STORAGE + "bookie/MemberChanges.java", "left.forEach(newMembers::remove);", "")),
        new Bug(
            "repair that overlooks the open segments",
            List.of(REPAIRED),
            new Edit(STORAGE + "bookie/Repair.java", "!guard.isTrusted(open.ledger())", "false")),
        new Bug(
            "no scrubbing",
            List.of(PROGRESS),
            new Edit(STORAGE + "bookie/OwnCopies.java", "intactBelow.put(ledger, 0L);", "")),
        new Bug(
            "deleting a ledger that is about to be recorded",
            List.of(DURABLE),
            new Edit(
                STORAGE + "manifest/Manifest.java",
                "ledger < Math.max(openLedger(), ledgersFrom) && ",
                "")),
        new Bug(
            "deleting a live ledger",
            List.of(DURABLE),
            new Edit(STORAGE + "manifest/Manifest.java", "&& !listed.contains(ledger)", "")));
  }

  @ParameterizedTest
  @MethodSource({"bugs", "storageBugs"})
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

  /** Only one seed in several hundred has the faults that it takes. */
  @Test
  void endingALogOfThreeWhileAMemberIsSilentIsCaught(@TempDir Path folder) throws Exception {
    Edit hasty =
        new Edit(
            STORAGE + "fleet/Recovery.java",
            "if (!silent.isEmpty()) {",
            "if (silent.size() > 1) {");
    Method scenario =
        new PatchedClasses(List.of(hasty), folder)
            .loadClass(RestartedBookieTest.class.getName())
            .getMethod("wipeAtATakeover", int.class);

    assertThatThrownBy(() -> scenario.invoke(null, 3)).cause().hasMessageContaining(DURABLE.name());
  }

  /** The seeds show it once in several hundred, or less. */
  @Test
  void takingAppendsAfterARestartHasLostTheFenceIsCaught(@TempDir Path folder) throws Exception {
    List<Edit> trusting =
        List.of(
            new Edit(
                STORAGE + "bookie/BookieGuard.java", "if (!isTrusted(ledger)) {", "if (false) {"),
            new Edit(
                STORAGE + "LedgerWriter.java", "copy.dropped |= copy.health.refuses(ledger);", ""));
    Method scenario =
        new PatchedClasses(trusting, folder)
            .loadClass(RestartedBookieTest.class.getName())
            .getMethod("wakeADeposedWriterAfterItsMembersHaveRestarted");

    assertThatThrownBy(() -> scenario.invoke(null)).cause().hasMessageContaining(DURABLE.name());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(Knows.NEVER_HAD_IT) + count(Knows.MAY_HAVE_LOST_IT) >= needed",
        "segment.hasSpare() && count(Knows.MAY_HAVE_LOST_IT) >= 1"
      })
  void endingALogOfFourOnTooFewDenialsIsCaught(String tooFew, @TempDir Path folder)
      throws Exception {
    Edit hasty =
        new Edit(
            STORAGE + "fleet/EntryPoll.java",
            "return count(Knows.NEVER_HAD_IT) >= needed",
            "return " + tooFew + " || count(Knows.NEVER_HAD_IT) >= needed");
    Method scenario =
        new PatchedClasses(List.of(hasty), folder)
            .loadClass(RestartedBookieTest.class.getName())
            .getMethod("wipeBesideTwoSlowMembers");

    assertThatThrownBy(() -> scenario.invoke(null)).cause().hasMessageContaining(DURABLE.name());
  }

  /** Hardly a seed has a stale reader at an entry that a takeover has dropped. */
  @Test
  void readingByAStaleManifestIsCaught(@TempDir Path folder) throws Exception {
    Edit stale =
        new Edit(
            STORAGE + "manifest/Manifests.java", "&& end <= Math.max(settled, open.first())", "");
    Method scenario =
        new PatchedClasses(List.of(stale), folder)
            .loadClass(StaleManifestTest.class.getName())
            .getMethod("readAnIndexThatWasUsedAgain");

    assertThatThrownBy(() -> scenario.invoke(null)).cause().hasMessageContaining(DURABLE.name());
  }

  /** The scrubber nearly always finds such damage in time, so the seeds seldom show this bug. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void repairThatTrustsItsDiskAfterARestartIsCaught(long seed, @TempDir Path folder)
      throws Exception {
    Edit trusting =
        new Edit(
            STORAGE + "bookie/OwnCopies.java",
            "guard.hasTakenAll(id, segment.entries())",
            "!guard.isTrusted(id) || guard.hasTakenAll(id, segment.entries())");
    Method scenario =
        new PatchedClasses(List.of(trusting), folder)
            .loadClass(RestartedBookieTest.class.getName())
            .getMethod("rotWhileDown", long.class);

    assertThatThrownBy(() -> scenario.invoke(null, seed))
        .cause()
        .hasMessageContaining(REPAIRED.name());
  }
}
