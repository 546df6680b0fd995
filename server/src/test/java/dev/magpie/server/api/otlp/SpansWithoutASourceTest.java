package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.SpanLog;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.group.state.SavedBatches;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One busy group of sixteen. The heap and the rate are a tenth of the default's. */
@Tag("slow")
class SpansWithoutASourceTest {
  private static final long WINDOW_MS = 10_000;

  /** The budget for eleven sources' shares of 38 generations, which no lower rate shrinks. */
  private static final long FIXED_BYTES = 100_000;

  private static final long BUDGET_BYTES = FIXED_BYTES + ((2L << 30) / 100 - FIXED_BYTES) / 10;
  private static final int PER_WINDOW = 1700;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(WINDOW_MS, 256, 16), "auto", "auto", 500, 8000, 3_600_000);
  private static final AttributeSchedule ATTRIBUTES =
      AttributeSchedule.NONE.extended(1L << 42, SpanAttributes.DEFAULT.keys());
  private static final int INTERNAL = 1;
  private static final int CALLER = 99;

  // The numbers of its entries pass 2^24.
  private final SpanLog log = new SpanLog(24_000);
  private final Hasher hasher = new Hasher();
  private SavedBatches group = new SavedBatches(SETTINGS, BUDGET_BYTES);
  private long window = 170_000_000;
  private long lastTrace;
  private boolean statesFlags = true;

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 3"})
  void theRateOfTheGuideIsNeverRefusedAndNoRetryCounts(boolean statesFlags, int internals) {
    this.statesFlags = statesFlags;
    String late = "";
    for (int seal = 0; seal < 64; seal++) {
      String few = requests(20, internals);
      late = seal == 20 ? few : late;
      assertThat(save(few + "," + requests(PER_WINDOW - 20, internals))).isEqualTo(PER_WINDOW);
      sealAndRestore();
      assertThat(save(few) + save(late)).isZero();
      assertThat(group.heapBytes()).isLessThan(BUDGET_BYTES);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 2"})
  void nestedSpansAreJudgedAloneInABusyGroup(boolean statesFlags, int eventsOfEachExport) {
    this.statesFlags = statesFlags;
    makeBusy();
    long one = nextTrace();
    long other = nextTrace();
    String first = span(one, Span.SERVER, 1, CALLER) + "," + span(other, Span.SERVER, 2, 1);
    String second = span(one, Span.SERVER, 2, 1) + "," + span(other, Span.SERVER, 1, CALLER);

    assertThat(save(first)).isEqualTo(eventsOfEachExport);
    sealAndRestore();
    assertThat(save(second)).isEqualTo(eventsOfEachExport);
    assertThat(save(first) + save(second)).isZero();
  }

  @Test
  void eachRequestOfALongTraceCountsOnceAndTheLogIsLetGoAfterwards() {
    makeBusy();
    long trace = nextTrace();
    for (int counted : List.of(1, 0)) {
      for (int id = 1; id < 20; id++) {
        assertThat(save(span(trace, Span.SERVER, id, CALLER))).isEqualTo(counted);
      }
    }
    assertThat(group.spans().firstEntry()).isLessThan(Long.MAX_VALUE);

    for (int seal = 0; seal < 38; seal++) {
      sealAndRestore();
    }
    assertThat(group.spans().firstEntry()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void noGroupGetsMuchMoreThanASixteenthOfTheTraces() {
    int[] traces = new int[16];
    for (int trace = 0; trace < 160_000; trace++) {
      traces[groupOf(trace)]++;
    }
    assertThat(Ints.max(traces)).isLessThan(10_400);
  }

  private void makeBusy() {
    while (group.usage().fullness() < 0.55) {
      save(requests(1000, 0));
    }
  }

  private void sealAndRestore() {
    group.age(++window, false);
    SavedBatches restored = new SavedBatches(SETTINGS, BUDGET_BYTES);
    group.checkpoint().forEach(restored::load);
    assertThat(restored.heapBytes()).isEqualTo(group.heapBytes());
    group = restored;
  }

  /** Returns how many count. Throws if there is no room. */
  private int save(String spans) {
    String json =
        """
        {"resourceSpans": [{"scopeSpans": [{"spans": [%s]}], "resource": {"attributes": [
          {"key": "merchant.id", "value": {"stringValue": "m"}},
          {"key": "cloud.region", "value": {"stringValue": "eu"}}]}}]}"""
            .formatted(spans);
    OpenWindows open = new OpenWindows(window, window + 1);
    int counted = 0;
    for (Batch batch : Export.read(Encoding.JSON, json.getBytes(UTF_8), ATTRIBUTES).takeBatches()) {
      Batch added = log.newSpansOf(group, batch, open).batch();
      if (added != null) {
        group.checkRoom(added, open);
        log.add(group, added, open);
        counted += added.size();
      }
    }
    return counted;
  }

  private String requests(int count, int internals) {
    StringJoiner spans = new StringJoiner(",");
    for (int i = 0; i < count; i++) {
      long trace = nextTrace();
      spans.add(span(trace, Span.SERVER, 1, CALLER));
      for (int id = 2; id < 2 + internals; id++) {
        spans.add(span(trace, INTERNAL, id, 1));
      }
    }
    return spans.toString();
  }

  private long nextTrace() {
    do {
      lastTrace++;
    } while (groupOf(lastTrace) != 0);
    return lastTrace;
  }

  private int groupOf(long trace) {
    byte[] digest = hasher.digestOf(hasher.content().sized(Longs.toByteArray(trace)));
    return SETTINGS.layout().groupOf(SETTINGS.layout().rowStartOf(TraceSources.of(digest)));
  }

  private String span(long trace, int kind, int id, int parent) {
    HexFormat hex = HexFormat.of();
    long endNanos = window * WINDOW_MS * 1_000_000;
    return ("{\"traceId\":\"" + hex.toHexDigits(trace))
        + ("\",\"spanId\":\"" + hex.toHexDigits((byte) id))
        + ("\",\"parentSpanId\":\"" + hex.toHexDigits((byte) parent))
        + ("\",\"kind\":" + kind)
        + (",\"flags\":" + (!statesFlags ? 0 : parent == CALLER ? 0x301 : 0x101))
        + (",\"startTimeUnixNano\":" + (endNanos - 9_000_000))
        + (",\"endTimeUnixNano\":" + endNanos + "}");
  }
}
