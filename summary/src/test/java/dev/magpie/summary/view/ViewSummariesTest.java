package dev.magpie.summary.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.wire.Forgery;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ViewSummariesTest {
  private static final Selection BY_ENDPOINT = Selection.of("endpoint");
  private static final View ENDPOINTS = View.of(Selection.of("endpoint", "version"));

  @Test
  void aViewFitsOnlyWhatItKept() {
    Selection declined = Selection.of().where("status", Set.of("402", "403"));
    View view = View.of(new Selection(List.of("network", "region"), declined.where()));

    assertThat(view.fits(view.selection())).isTrue();
    assertThat(view.fits(declined.where("region", Set.of("eu")))).isTrue();
    assertThat(view.fits(Selection.of("network"))).isFalse();
    assertThat(view.fits(declined.where("status", Set.of("402")))).isFalse();
    assertThat(view.fits(declined.where("merchant", Set.of("acct")))).isFalse();
    assertThat(view.fits(new Selection(List.of("version"), declined.where()))).isFalse();

    assertThat(View.LABELS.fits(BY_ENDPOINT)).isTrue();
    assertThat(View.LABELS.fits(declined)).isTrue();
    assertThat(View.LABELS.fits(Selection.of("region"))).isFalse();
    assertThat(View.LABELS.fits(BY_ENDPOINT.where("status", Set.of("402")))).isFalse();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ViewSummaries.NONE.breakdown(view, BY_ENDPOINT, 0, 0));
  }

  @Test
  void aViewThatCameLaterLacksTheEarlierWindowsAndShards() {
    ViewSummaries all =
        ViewSummaries.merge(
            List.of(
                part(10, ShardSet.of(0, 1), View.LABELS),
                part(11, ShardSet.of(0), View.LABELS),
                part(11, ShardSet.of(1), View.LABELS, ENDPOINTS),
                part(12, ShardSet.of(0, 1), View.LABELS, ENDPOINTS)));

    assertThat(all.breakdown(View.LABELS, BY_ENDPOINT, 10, 12).gaps()).isEmpty();
    assertThat(all.breakdown(ENDPOINTS, BY_ENDPOINT, 10, 14).gaps())
        .containsExactly(
            new Gap(10, 10, ShardSet.of()),
            new Gap(11, 11, ShardSet.of(0)),
            new Gap(13, 14, ShardSet.of()));
    assertThat(all.only(List.of(ENDPOINTS)).breakdown(View.LABELS, BY_ENDPOINT, 10, 12).gaps())
        .containsExactly(new Gap(10, 12, ShardSet.of()));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> all.breakdown(View.LABELS, BY_ENDPOINT, 11, 12));

    assertThat(all.windowsOf(View.LABELS, 10, 14)).isEqualTo(3);
    assertThat(all.windowsOf(View.LABELS, 11, 11)).isEqualTo(1);
    assertThat(all.windowsOf(ENDPOINTS, 10, 14)).isStrictlyBetween(1.0, 2.0);
    assertThat(all.windowsOf(View.objective(Map.of(), 5), 10, 14)).isZero();
  }

  @Test
  void noShardOfAWindowCountsTwice() {
    ViewSummaries range =
        ViewSummaries.merge(
            List.of(part(1, ShardSet.of(0), View.LABELS), part(2, ShardSet.of(0), View.LABELS)));

    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> ViewSummaries.merge(List.of(part(2, ShardSet.of(0, 1), View.LABELS), range)))
        .withMessageContaining("twice");

    ViewSummaries late = part(2, ShardSet.of(0), View.LABELS, ENDPOINTS).apartFrom(List.of(range));
    assertThat(late.lacksWholly(View.LABELS)).isTrue();
    assertThat(late.lacksWholly(ENDPOINTS)).isFalse();
    assertThat(part(2, ShardSet.of(1), View.LABELS).apartFrom(List.of(range)).isEmpty()).isFalse();
  }

  @Test
  void badDefinitionsAreRefused() {
    assertThatIllegalArgumentException().isThrownBy(() -> Selection.of("a", "b", "c", "d"));
    assertThatIllegalArgumentException().isThrownBy(() -> Selection.of("a", "a"));
    assertThatIllegalArgumentException().isThrownBy(() -> Selection.of("Endpoint"));
    for (Set<String> values :
        List.of(Set.<String>of(), Set.of(""), Set.of("é".repeat(65)), Set.of("\uD800"))) {
      assertThatIllegalArgumentException().isThrownBy(() -> BY_ENDPOINT.where("a", values));
    }
    assertThatIllegalArgumentException().isThrownBy(() -> View.objective(Map.of(), -1));
    assertThatIllegalArgumentException().isThrownBy(() -> View.objective(Map.of(), 1).withRows(5));
  }

  /** Summaries are stored for 400 days, and find their view by a digest of its bytes. */
  @Test
  void theBytesStayAsTheyAre() {
    Request event = Request.of(Map.of("a", "b"), 300).paying(7, "USD").failing();
    byte[] bytes = Columns.summarize(List.of(event), View.LABELS).toBytes();

    assertThat(HexFormat.of().formatHex(bytes))
        .isEqualTo(
            "4201018893cab5999f89956180080101000001010127620101010e0e0001016101010e0e0001016201010e"
                + "0e52010100010355534401010e0ef577e36ec634060b");
    assertThat(HexFormat.of().formatHex(View.objective(Map.of(), 3, Set.of("b", "a")).toBytes()))
        .isEqualTo("440102020301086d65726368616e7401086d65726368616e740201610162e9616b43");
  }

  @Test
  void damageIsRefusedAndForgeriesAreHarmless() {
    for (byte[] sample : ViewFuzzer.samples()) {
      assertThat(ViewFuzzer.accepts(sample)).isTrue();
      for (int i = 0; i < sample.length; i++) {
        assertThat(ViewFuzzer.accepts(Forgery.withValidChecksum(Arrays.copyOf(sample, i))))
            .isFalse();
        for (int bit : new int[] {1, 2, 128}) {
          byte[] changed = sample.clone();
          changed[i] = (byte) (changed[i] ^ bit);
          assertThat(ViewFuzzer.accepts(changed)).isFalse();
          ViewFuzzer.fuzzerTestOneInput(changed);
        }
      }
    }
  }

  private static ViewSummaries part(long window, ShardSet shards, View... views) {
    ViewRecorder recorder = new ViewRecorder(List.of(views));
    recorder.add(Columns.of(List.of(Request.of(Map.of("endpoint", "/refunds"), 60_000))));
    return recorder.summarize(window, shards, 2);
  }
}
