package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.SpanLog;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.group.spans.SpanJudge.NewSpans;
import dev.magpie.server.group.state.SavedBatches;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Continues a group whose log and checkpoint release 0.5.0 wrote, when it still paired nested
 * spans. An event is written as its merchant, with a question mark if it is doubtful.
 */
class SpansOfRelease05Test {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(60_000, 16, 16), "auto", "auto", 500, 8000, 3_600_000);
  private static final AttributeSchedule ATTRIBUTES =
      AttributeSchedule.NONE.extended(1L << 42, SpanAttributes.DEFAULT.keys());
  private static final OpenWindows OPEN = new OpenWindows(1000, 1001);
  private static final int OUTER = 1;
  private static final int INNER = 2;

  enum From {
    ITS_LOG,
    ITS_CHECKPOINT,
    OUR_CHECKPOINT_OF_IT
  }

  private final SpanLog log = new SpanLog();
  private SavedBatches group = newGroup();

  @ParameterizedTest
  @EnumSource
  void noPartOfAPairedEventCountsAgain(From from) {
    takeOver(from);

    assertThat(save(span(1, INNER, "inner"))).isEmpty();
    assertThat(save(span(1, OUTER, "outer"))).isEmpty();
    assertThat(save(span(1, INNER, "inner") + "," + span(1, OUTER, "outer"))).isEmpty();
    assertThat(save(span(1, 3, "never-sent"))).containsExactly("never-sent?");
  }

  @ParameterizedTest
  @EnumSource
  void anOuterSpanDoesNotCountIfItsChildHasAndIsDoubtfulIfAnotherInnerSpanHas(From from) {
    takeOver(from);

    assertThat(save(span(2, OUTER, ""))).isEmpty();
    String notItsParent = span(2, OUTER, "").replace("\"spanId\": \"01\"", "\"spanId\": \"09\"");
    assertThat(save(notItsParent)).containsExactly("of-resource?");
  }

  @ParameterizedTest
  @EnumSource
  void aHeldSpanCountsOnce(From from) {
    takeOver(from);
    assertThat(save(span(3, INNER, "held"))).isEmpty();

    List<Batch> due = group.spans().heldBelow(OPEN.newest(), OPEN);
    due.forEach(batch -> log.add(group, batch, OPEN));

    assertThat(due).flatMap(SpansOfRelease05Test::eventsOf).containsExactly("held");
    assertThat(group.spans().heldBelow(OPEN.newest(), OPEN)).isEmpty();
    assertThat(save(span(3, INNER, "held"))).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void anArbitersWinnerThatWasNeverSavedIsSavedOnceByARetryOfEitherSpan(From from) {
    takeOver(from);

    assertThat(save(log.withWinners(group, read(span(4, INNER, "loser")))))
        .containsExactly("winner");
    assertThat(save(log.withWinners(group, read(span(4, OUTER, "winner"))))).isEmpty();
  }

  @Test
  void marksForPairingAreNotLogged() {
    Batch batch = read(span(7, INNER, "m"));

    assertThat(requireNonNull(log.newSpansOf(group, batch, OPEN).batch()).spans().marks())
        .isEmpty();
  }

  private void takeOver(From from) {
    linesOf("logged").forEach(line -> log.add(group, batchOf(line), OPEN));
    if (from != From.ITS_LOG) {
      load(linesOf("checkpoint").stream().map(line -> HexFormat.of().parseHex(line[1])).toList());
    }
    if (from == From.OUR_CHECKPOINT_OF_IT) {
      load(group.checkpoint());
    }
  }

  private void load(List<byte[]> checkpoint) {
    group = newGroup();
    checkpoint.forEach(group::load);
  }

  private static SavedBatches newGroup() {
    return new SavedBatches(SETTINGS, 20 << 20);
  }

  private List<String> save(String spans) {
    return save(read(spans));
  }

  private List<String> save(Batch batch) {
    NewSpans judged = log.newSpansOf(group, batch, OPEN);
    assertThat(judged.rejection()).isNull();
    if (judged.batch() != null) {
      log.add(group, judged.batch(), OPEN);
    }
    return eventsOf(judged.batch());
  }

  private static List<String> eventsOf(@Nullable Batch batch) {
    if (batch == null) {
      return List.of();
    }
    return IntStream.range(0, batch.size())
        .mapToObj(
            i ->
                batch.events().get(i).merchant()
                    + ((batch.flagsOf(i) & EventFlags.DOUBTFUL) == 0 ? "" : "?"))
        .toList();
  }

  private static Batch read(String spans) {
    byte[] json = textOf("export.json").formatted(spans).getBytes(UTF_8);
    return Export.read(Encoding.JSON, json, ATTRIBUTES).takeBatches().get(0);
  }

  /** As in the program that wrote the fixture. Each span lies within the one before it. */
  private static String span(int trace, int id, String merchant) {
    long endMs = 60_000_000L + 1000L * trace - id;
    return """
        {"traceId": "0%d", "spanId": "0%d", "parentSpanId": "0%d", "kind": 2, "flags": 257,
         "startTimeUnixNano": %d000000, "endTimeUnixNano": %d000000,
         "attributes": [{"key": "%s", "value": {"stringValue": "%s"}}]}"""
        .formatted(
            trace,
            id,
            id - 1,
            endMs - 20 + 2L * id,
            endMs,
            merchant.isEmpty() ? "other" : "merchant.id",
            merchant);
  }

  private static Batch batchOf(String[] line) {
    HexFormat hex = HexFormat.of();
    return Batch.parse(hex.parseHex(line[1])).withSpans(new SpanIds(hex.parseHex(line[2])));
  }

  private static List<String[]> linesOf(String kind) {
    return textOf("group.txt")
        .lines()
        .filter(line -> line.startsWith(kind))
        .map(line -> line.split(" "))
        .toList();
  }

  private static String textOf(String file) {
    try {
      return Resources.toString(Resources.getResource("spans-of-0.5/" + file), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
