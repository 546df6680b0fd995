package dev.magpie.summary.view;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.magpie.summary.ShardSet;
import dev.magpie.summary.wire.DamagedBytesException;
import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.Forgery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Feeds the decoders of definitions, summaries and the tallies inside those, with the checksum as
 * it is and mended. Bytes must be refused as damaged, or encode again, answer sanely and merge.
 */
public final class ViewFuzzer {
  private static final Envelope TALLIES = new Envelope('b', 1);
  private static final View VIEW = View.LABELS.withRows(2);
  private static final Selection BY_A = Selection.of("a");
  private static final List<Selection> QUESTIONS =
      List.of(BY_A, Selection.of("b"), Selection.of().where("a", Set.of("0", "1")));

  private ViewFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    accepts(input);
    accepts(Forgery.withValidChecksum(input));
  }

  /** Writes the inputs to start from. */
  public static void main(String[] args) throws IOException {
    List<byte[]> samples = samples();
    for (int i = 0; i < samples.size(); i++) {
      Files.write(Path.of(args[0], "sample-" + i), samples.get(i));
    }
  }

  static List<byte[]> samples() {
    List<ViewSummaries> parts = new ArrayList<>();
    for (int part = 0; part < 3; part++) {
      int shift = part;
      Columns batch = Columns.of(IntStream.range(0, 9).mapToObj(i -> event(i, shift)).toList());
      ViewRecorder recorder = new ViewRecorder(List.of(VIEW, View.objective(Map.of(), 9)));
      recorder.add(batch);
      parts.add(recorder.summarize(part / 2, ShardSet.of(part), 3));
    }
    return List.of(
        parts.get(0).toBytes(),
        ViewSummaries.merge(parts).toBytes(),
        ViewSummaries.merge(parts).find(VIEW).orElseThrow().tallies(),
        View.LABELS.toBytes(),
        View.of(Selection.of("a", "region").where("b", Set.of("x", "y"))).toBytes(),
        View.objective(Map.of("a", Set.of("x")), 300_000, Set.of("m", "n")).toBytes());
  }

  private static Request event(int i, int shift) {
    Request event =
        Request.of(Map.of("a", "" + (i / 4 + shift), "b", "x"), 3L << i).paying(i, "u" + i % 2);
    return i % 3 == 0 ? event.failing() : event;
  }

  static boolean accepts(byte[] input) {
    return acceptsAsView(input) || acceptsAsSummaries(input) || acceptsAsTallies(input);
  }

  private static boolean acceptsAsView(byte[] input) {
    View view;
    try {
      view = View.fromBytes(input);
    } catch (DamagedBytesException refused) {
      return false;
    }
    assertArrayEquals(input, view.toBytes());
    List<Request> events = List.of(event(0, 0), event(5, 0));
    Selection question = view.hasEachLabel() ? BY_A : view.selection();
    Breakdown answer =
        Columns.summarize(events, view).breakdown(view, question, 0, 0, ExactCount.QS);
    ExactCount.check(answer, view, question, events, false);
    return true;
  }

  private static boolean acceptsAsSummaries(byte[] input) {
    try {
      ViewSummaries summaries = ViewSummaries.fromBytes(input);
      assertArrayEquals(input, summaries.toBytes());
      checkSane(summaries);
      return true;
    } catch (DamagedBytesException refused) {
      return false;
    }
  }

  private static boolean acceptsAsTallies(byte[] input) {
    Tally root;
    try {
      root = TALLIES.unwrap(input, in -> Tally.readFrom(in, 1));
    } catch (DamagedBytesException refused) {
      return false;
    }
    assertArrayEquals(input, TALLIES.wrap(root::writeTo));
    checkSane(inWindow(0, input));
    // Events and sums that no cluster can reach may overflow, and that throws.
    if (root.counted().events() < 1L << 61 && root.counted().amount().bitLength() < 120) {
      checkSane(ViewSummaries.merge(List.of(inWindow(0, input), inWindow(1, input))));
    }
    return true;
  }

  private static ViewSummaries inWindow(long window, byte[] tallies) {
    Coverage coverage = Coverage.of(window, ShardSet.of(0), 1);
    return new ViewSummaries(
        List.of(new ViewSummary(VIEW.id(), VIEW.rows(), 1, coverage, tallies)));
  }

  private static void checkSane(ViewSummaries summaries) {
    for (Selection question : QUESTIONS) {
      Breakdown answer =
          summaries.breakdown(VIEW, question, Long.MIN_VALUE, Long.MAX_VALUE, ExactCount.QS);
      assertTrue(
          0 <= answer.events().lower() && answer.events().lower() <= answer.events().upper());
      for (Breakdown.Row row : answer.rows()) {
        assertTrue(1 <= row.events().lower() && row.events().lower() <= row.events().upper());
        assertTrue(row.failedEvents().upper() <= row.events().upper());
        for (Breakdown.Amounts unit : row.amounts()) {
          assertTrue(unit.sum().lower().compareTo(unit.sum().upper()) <= 0);
          assertTrue(unit.failedSum().upper().compareTo(unit.sum().upper()) <= 0);
        }
      }
    }
  }
}
