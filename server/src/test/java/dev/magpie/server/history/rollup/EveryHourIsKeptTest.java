package dev.magpie.server.history.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Timestamps;
import dev.magpie.server.Context;
import dev.magpie.server.result.publish.ArchiveRig;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the history has of an hour once the summaries of its windows are due to expire. */
class EveryHourIsKeptTest {
  private static final int PER_HOUR = 4;
  private static final long DAY_MS = 24 * Hours.HOUR_MS;
  private static final String HISTORY_CHUNKS = "history-chunks";

  private long retentionMs = 30 * DAY_MS;
  private ArchiveRig rig = rigWithHeap(2L << 30);

  @ParameterizedTest
  @ValueSource(ints = {1, 6, 24})
  void windowsThatWereLostWhenTheirHourWasStoredAndCameBack(int hours) {
    rig.archive();
    rig.lostWindows.add(Range.closed(rig.firstWindow + 1, rig.firstWindow + 2));
    publishHours(24);
    assertThat(firstHours(hours).missing()).containsExactly(lost(1, 2));

    rig.lostWindows.clear();
    assertHasAll(hours);
    publishHours(30);
    restart();
    assertHasAll(hours);
    assertThat(rig.trimmedBelow(Context.BLOCKS_LOG)).isPositive();
  }

  @Test
  void aWindowThatStaysLostIsNamedAndHoldsUpNoExpiry() {
    rig.archive();
    rig.lostWindows.add(Range.closed(rig.firstWindow + 1, rig.firstWindow + 2));
    publishHours(8);
    rig.lostWindows.remove(Range.singleton(rig.firstWindow + 1));
    publishHours(30);
    restart();

    assertThat(firstHours(6).missing()).containsExactly(lost(2, 2));
    assertThat(firstHours(6).events()).isEqualTo(6 * PER_HOUR - 1);
    assertFirstWindowHasExpired();
  }

  @Test
  void windowsThatCameBackWhileOthersOfTheirHourWereLost() {
    rig.archive();
    rig.lostWindows.add(Range.singleton(rig.firstWindow));
    rig.lostWindows.add(Range.singleton(rig.firstWindow + 2));
    publishHours(8);
    rig.lostWindows.clear();
    rig.lostWindows.add(Range.singleton(rig.firstWindow + 1));
    restart();
    publishHours(30);
    restart();

    assertHasAll(6);
    assertFirstWindowHasExpired();
  }

  @Test
  void windowsThatCameBackWhileOthersOfTheirBlockWereLost() {
    rig =
        new ArchiveRig(Hours.HOUR_MS / 16, Timestamps.parseMs("2026-12-20T00:00:00Z"), retentionMs);
    rig.archive();
    rig.lostWindows.add(Range.singleton(rig.firstWindow + 2));
    publishWindows(10);
    rig.lostWindows.clear();
    rig.lostWindows.add(Range.singleton(rig.firstWindow + 5));
    restart();
    publishWindows(27 * 16);
    restart();

    assertThat(firstWindows(16).missing()).isEmpty();
    assertThat(firstWindows(16).events()).isEqualTo(16);
    assertFirstWindowHasExpired();
  }

  @Test
  void anHourWhoseOwnEntryWasLostInItsFirstDay() {
    rig.archive();
    publishHours(8);
    rig.historyLostBelow = 7;
    publishHours(30);
    restart();

    assertHasAll(6);
    assertFirstWindowHasExpired();
  }

  @Test
  void anHourThatAnEarlierReleaseLeftOutIsStoredBeforeItsWindowsExpire() {
    rig.archive();
    publishHours(3);
    rig.entriesOf(Context.HISTORY_LOG).set(0, new byte[0]);
    restart();
    publishHours(30);
    publishHours(30);
    restart();
    assertHasAll(1);
    assertFirstWindowHasExpired();
  }

  @Test
  void hoursForWhichTheHistoryWasAwayForTwoDays() {
    rig.logsAway.add(Context.HISTORY_LOG);
    rig.archive();
    publishHours(48);
    rig.logsAway.clear();
    publishHours(10);
    restart();

    assertHasAll(48);
    assertFirstWindowHasExpired();
  }

  @Test
  void hoursInWhichTheDisksWereNearlyFullForTwoDays() {
    rig.hasRoom = false;
    rig.archive();
    publishHours(48);
    assertFirstWindowHasExpired();

    rig.hasRoom = true;
    restart();
    assertHasAll(48);
  }

  /** With the finer latencies, not even two of them fit a reader's share of that heap. */
  @ParameterizedTest
  @ValueSource(doubles = {1000, 1.2})
  void anHourWhosePartsDoNotFitThePublishersMemoryAtOnce(double factor) {
    rig = rigWithHeap(110 << 20);
    rig.archive();
    long events = publishAnHourOf(4096, factor);
    publishHours(30);
    restart();

    assertThat(firstHours(1).events()).isEqualTo(events);
    assertFirstWindowHasExpired();
  }

  @Test
  @Tag("slow")
  void anHourThatIsTooLargeForAnEntryUntilItExpires() {
    retentionMs = 3 * DAY_MS;
    restart();
    long events = publishAnHourOf(4096, 1.008);
    publishHours(50);
    restart();

    assertThat(firstHours(1).events()).isEqualTo(events);
    assertThat(firstHours(24).events()).isEqualTo(events + 23 * PER_HOUR);
    assertFirstWindowHasExpired();
    assertThat(rig.trimmedBelow(HISTORY_CHUNKS)).isZero();

    publishHours(100);
    assertThat(rig.trimmedBelow(HISTORY_CHUNKS)).isGreaterThanOrEqualTo(3 * 5);
  }

  @Test
  @Tag("slow")
  void anHourThatIsTooLargeForThePublishersHeapIsLeftToAnotherNode() {
    rig = rigWithHeap(110 << 20);
    long events = publishAnHourOf(4096, 1.008);
    rig.addLargeNode();
    rig.archive();
    publishHours(30);
    rig.setHeap(2L << 30);
    restart();

    assertThat(firstHours(1).events()).isEqualTo(events);
    assertFirstWindowHasExpired();
  }

  /** Just within an entry, and beyond it. A reader could not make several levels anew in time. */
  @ParameterizedTest
  @ValueSource(ints = {3200, 4096})
  @Tag("slow")
  void aBlockThatCanBeFoldedFurtherIsAlsoStored(int regions) {
    rig.archive();
    long events = publishAnHourOf(regions, 1.008);
    publishHours(2);
    restart();
    rig.lostWindows.add(Range.all());

    int entryBytes = rig.entriesOf(Context.BLOCKS_LOG).get(0).length;
    assertThat(regions == 4096 ? entryBytes < 20 : entryBytes > 3 << 20).isTrue();
    assertThat(firstHours(2).events()).isEqualTo(events + PER_HOUR);
  }

  private ArchiveRig rigWithHeap(long bytes) {
    long midnightMs = Timestamps.parseMs("2026-12-20T00:00:00Z");
    return new ArchiveRig(Hours.HOUR_MS / PER_HOUR, midnightMs, retentionMs, bytes);
  }

  private void restart() {
    rig.restart(retentionMs);
    rig.archive();
  }

  private void publishHours(int hours) {
    publishWindows(hours * PER_HOUR);
  }

  private void publishWindows(int windows) {
    for (int i = 0; i < windows; i++) {
      rig.publish(shard -> shard.add("m", "r0", 5));
    }
    rig.runFor(5000);
  }

  /** Each region has latencies from 1 ms to days, which rise by this factor. */
  private long publishAnHourOf(int regions, double factor) {
    long[] events = {0};
    for (int i = 0; i < PER_HOUR; i++) {
      rig.publish(
          shard -> {
            for (int region = 0; region < regions; region++) {
              String name = "%0128d".formatted(region);
              for (double latencyUs = 1000; latencyUs < 1e12; latencyUs *= factor) {
                shard.add("m", name, (long) latencyUs);
                events[0]++;
              }
            }
          });
    }
    return events[0];
  }

  private void assertHasAll(int hours) {
    Rollup rollup = firstHours(hours);
    assertThat(rollup.missing()).isEmpty();
    assertThat(rollup.events()).isEqualTo((long) hours * PER_HOUR);
  }

  private void assertFirstWindowHasExpired() {
    assertThat(firstWindows(1).missing())
        .extracting(Missing::reason)
        .containsExactly(Missing.EXPIRED);
  }

  private Rollup firstHours(int hours) {
    return firstWindows(hours * PER_HOUR);
  }

  private Rollup firstWindows(int windows) {
    long from = rig.firstWindow;
    return rig.ask(
        node -> node.rollup(from, from + windows - 1, LatencyQuestion.USUAL), Rollup.class);
  }

  private Missing lost(long from, long to) {
    return new Missing(rig.firstWindow + from, rig.firstWindow + to, Missing.LOST, List.of());
  }
}
