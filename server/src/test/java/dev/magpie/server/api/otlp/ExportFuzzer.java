package dev.magpie.server.api.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.ScopeSpans;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;

/**
 * Reading an export and judging its spans takes time in proportion to its bytes. Random bytes would
 * never be large and well-formed, so the input picks a shape of parents, and which value is huge.
 */
public final class ExportFuzzer {
  static final int SHAPES = 6;
  static final int HUGE_VALUES = 9;

  private static final int SPANS = 40_000;
  private static final long NOW_MS = 1_700_000_000_000L;

  /** Of the processor. It takes under a second, and minutes if the work grows with the square. */
  private static final long MAX_NANOS = 9_000_000_000L;

  private static final AttributeSchedule ATTRIBUTES =
      AttributeSchedule.NONE.extended(1L << 42, SpanAttributes.DEFAULT.keys());
  private static final List<String> KEYS =
      List.of("merchant.id", "cloud.region", "service.instance.id", "SampleRate", "other");

  private ExportFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    byte[] choices = Arrays.copyOf(input, 3);
    byte[] body =
        exportOf(
            Math.floorMod(choices[0], SHAPES),
            Math.floorMod(choices[1], HUGE_VALUES),
            1 + Math.floorMod(choices[2], 4));
    long beforeNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    try {
      MainSource.of(Encoding.PROTOBUF, body, ATTRIBUTES);
      new SpanGroups(NOW_MS, 20 << 20).save(Export.read(Encoding.PROTOBUF, body, ATTRIBUTES));
    } catch (Refusal refusal) {
      assertThat(refusal.status()).isEqualTo(Refusal.TOO_LARGE);
    }
    assertThat(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beforeNanos)
        .isLessThan(MAX_NANOS);
  }

  private static byte[] exportOf(int shape, int hugeValue, int serverEvery) {
    String huge = "1".repeat(Batch.MAX_BYTES);
    ResourceSpans.Builder resource = ResourceSpans.newBuilder();
    for (int i = 0; i < KEYS.size(); i++) {
      AnyValue.Builder value = AnyValue.newBuilder().setStringValue(i == hugeValue ? huge : "1");
      resource
          .getResourceBuilder()
          .addAttributes(KeyValue.newBuilder().setKey(KEYS.get(i)).setValue(value));
    }
    ScopeSpans.Builder scope = resource.addScopeSpansBuilder();
    for (int i = 0; i < SPANS; i++) {
      // A star, a chain in each direction, a circle, and spans that share two ids, or one parent.
      int[] parents = {0, i - 1, i + 1, (i + 1) % SPANS, (i + 1) % 2, -1};
      long startNanos = NOW_MS * 1_000_000 - (shape == 4 ? i * 200_000_000L : 0);
      scope
          .addSpansBuilder()
          .setTraceId(idOf(1))
          .setSpanId(idOf(shape == 4 ? i % 2 : i))
          .setParentSpanId(idOf(parents[shape]))
          .setKindValue(i > 0 && i % serverEvery == 0 ? Span.SERVER : 1)
          .setStartTimeUnixNano(startNanos)
          .setEndTimeUnixNano(startNanos + 9);
    }
    switch (hugeValue - KEYS.size()) {
      case 0 -> scope.getSpansBuilder(0).setParentSpanId(ByteString.copyFromUtf8(huge));
      case 1 -> scope.getSpansBuilder(serverEvery).setTraceId(ByteString.copyFromUtf8(huge));
      case 2 -> scope.getSpansBuilder(0).setTraceState("ot=" + "th:0;".repeat(400_000));
      default -> {}
    }
    return ExportTraceServiceRequest.newBuilder().addResourceSpans(resource).build().toByteArray();
  }

  private static ByteString idOf(int number) {
    return ByteString.copyFromUtf8("id" + number);
  }
}
