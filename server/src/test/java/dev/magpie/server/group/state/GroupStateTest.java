package dev.magpie.server.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.SpanLog;
import dev.magpie.server.Spans;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.group.Directories;
import dev.magpie.server.group.NoPeers;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.spans.SpanFingerprints;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupStateTest {
  private final SpanLog log = new SpanLog();
  private long nowMs;

  /** After an outage, overdue windows can be sealed one by one within a moment. */
  @ParameterizedTest
  @ValueSource(longs = {10_000, 60_000, 250_000, 3_600_000})
  @SuppressWarnings("NullAway")
  void aBurstOfSealsDoesNotMakeAnExportOld(long windowMs) {
    Layout layout = Layout.of(windowMs, 16, 16);
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 0, 8000, SpanFingerprints.REMEMBERED_MS);
    Context context =
        new Context(
            "n",
            settings,
            94,
            Directories.empty(),
            null,
            NoPeers.OF_NEWEST_FORMAT,
            () -> nowMs,
            Runnable::run,
            new HeapShares(2L << 30));
    GroupState state = new GroupState(context, 0, 94);
    long savedMs = layout.endOf(100) - 1;
    nowMs = savedMs;
    Batch export = Spans.batchOf("api-1", 0, List.of(new Event(nowMs, "m", "r", 1)));
    log.add(state.saved(), export, state.openWindows());

    for (long window = 95; window <= 100; window++) {
      state.sealBelow(window, 0, true, Long.MAX_VALUE, below -> SourcesBehind.NONE);
    }
    for (nowMs++; nowMs <= savedMs + SpanFingerprints.REMEMBERED_MS; nowMs += windowMs) {
      state.sealBelow(layout.windowOf(nowMs), 0, true, Long.MAX_VALUE, below -> SourcesBehind.NONE);
    }
    assertThat(log.hasSaved(state.saved(), export)).isTrue();

    for (int more = 0; more < 2; more++, nowMs += windowMs) {
      state.sealBelow(layout.windowOf(nowMs), 0, true, Long.MAX_VALUE, below -> SourcesBehind.NONE);
    }
    assertThat(log.newSpansOf(state.saved(), export, state.openWindows()).rejection())
        .hasMessageContaining("too old");
  }

  @Test
  @SuppressWarnings("NullAway")
  void aLateSenderBecomesPunctualOnlyByMeetingASealThatWasOnTime() {
    Layout layout = Layout.of(10_000, 16, 16);
    ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", 500, 8000, 3_600_000);
    Context context =
        new Context(
            "n",
            settings,
            0,
            Directories.empty(),
            null,
            NoPeers.OF_NEWEST_FORMAT,
            () -> nowMs,
            Runnable::run,
            new HeapShares(2L << 30));
    GroupState state = new GroupState(context, 0, 0);
    List<Boolean> punctual = new ArrayList<>();
    long slowMs = 4000;
    long sequence = 0;
    for (nowMs = 5500; nowMs < 62_000; nowMs += 1000) {
      BatchId id = new BatchId("api-1", "s", sequence++);
      // An outage keeps window 1 open for six more seconds, and later the sender's clock is mended.
      long window = layout.windowOf(nowMs - (layout.windowOf(nowMs) == 2 ? 6500 : 500));
      slowMs = nowMs > 45_000 ? 0 : slowMs;
      if (window > state.oldestOpen()) {
        state.sealBelow(window, 0, true, Long.MAX_VALUE, below -> SourcesBehind.NONE);
        punctual.add(state.senders().wasPunctual(id));
      }
      Event event = new Event(nowMs - slowMs, "m", "r", 1);
      state.sessions().add(Batch.of(id, List.of(event)), state.openWindows());
    }
    // Before the first seal nobody can be late.
    assertThat(punctual).containsExactly(true, false, false, false, false, true);
  }

  /** The others have leapt and publish without this group, whose node has not heard of the leap. */
  @Test
  @SuppressWarnings("NullAway")
  void sealsThatFollowThePublisherAheadOfTimeDoNotMakeAnExportOld() {
    Layout layout = Layout.of(10_000, 16, 16);
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 0, 8000, SpanFingerprints.REMEMBERED_MS);
    Context context =
        new Context(
            "n",
            settings,
            0,
            Directories.empty(),
            null,
            NoPeers.OF_NEWEST_FORMAT,
            () -> 0,
            Runnable::run,
            new HeapShares(2L << 30));
    GroupState state = new GroupState(context, 0, 0);
    Batch export = Spans.batchOf("api-1", 0, List.of(new Event(0, "m", "r", 1)));
    log.add(state.saved(), export, state.openWindows());

    for (long window = 1; window < 1000; window++) {
      state.sealBelow(window, 0, true, Long.MAX_VALUE, below -> SourcesBehind.NONE);
    }
    assertThat(log.hasSaved(state.saved(), export)).isTrue();
  }
}
