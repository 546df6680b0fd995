package dev.magpie.summary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlameTest {
  private static final FoldSettings SETTINGS = FoldSettings.of(1, 1);
  private static final Set<String> SHOP = Set.of("shop");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void noSourceThatHadAPartIsEverCleared() {
    for (int round = 0; round < 50; round++) {
      List<String> all = new ArrayList<>();
      Blame sum = Blame.NONE;
      for (int part = 0; part < 20; part++) {
        List<String> names = Stream.generate(this::anyName).limit(1 + round).toList();
        all.addAll(names);
        WireWriter out = new WireWriter();
        sum.plus(Blame.of(1, names)).writeTo(out);
        sum = Blame.readFrom(new WireReader(out.toByteArray()));
      }
      for (String name : all) {
        assertThat(sum.clears(Set.of(name), 20)).as(name).isFalse();
      }
    }
  }

  /** Two of these share their first char, and one is what ends a whole name. */
  private String anyName() {
    List<String> letters = List.of("a", "b", "\0", "\uD83D\uDE00", "\uD83D\uDE01");
    return Stream.generate(() -> letters.get(random.nextInt(letters.size())))
        .limit(1 + random.nextInt(6))
        .collect(Collectors.joining());
  }

  @Test
  void aFloodOfNamesFromOneTokenBlamesNoOtherTeam() {
    Blame flood =
        Blame.of(7, Stream.generate(() -> "evil-" + random.nextLong()).limit(100_000).toList());

    assertThat(flood.plus(Blame.of(1, Set.of("shop-1"))).clears(Set.of("shop", "shop-12"), 8))
        .isTrue();
  }

  @Test
  void aRangeIsClearedOnlyIfAllItsMarksAreOthers() {
    RangeSummary byOther = window(1).asCutShort(Blame.of(500, Set.of("other")));

    assertThat(folded(byOther, window(2)).cutShortFor(SHOP)).isEmpty();
    assertThat(folded(byOther, window(2)).cutShortFor(Set.of("shop", "other"))).isNotEmpty();
    assertThat(folded(byOther, window(2)).cutShortFor(Set.of())).isNotEmpty();
    assertThat(folded(byOther, window(2).asCutShort()).cutShortFor(SHOP)).isNotEmpty();
    assertThat(byOther.asCutShort().cutShortFor(SHOP)).isNotEmpty();
    Blame unknown = Blame.of(1, Set.of(""));
    assertThat(folded(byOther, window(2).asCutShort(unknown)).cutShortFor(SHOP)).isNotEmpty();
  }

  @Test
  void sampledSpansThatAnEarlierReleaseCountedMayBeAnyones() {
    Doubts.Recorder doubts = new Doubts.Recorder();
    doubts.addSampled("other", 1);
    RangeSummary named = window(1).withFlagged(1, Failures.NONE, doubts.summarize());
    RangeSummary unnamed = window(2).withFlagged(1, Failures.NONE, Doubts.NONE);

    assertThat(folded(named, window(2)).sampledFor(SHOP)).isZero();
    assertThat(folded(named, window(2)).sampledFor(Set.of("other"))).isEqualTo(1);
    assertThat(folded(named, unnamed).sampledFor(SHOP)).isEqualTo(2);
  }

  private static RangeSummary folded(RangeSummary first, RangeSummary second) {
    return RangeSummary.fromBytes(RangeSummary.fold(List.of(first, second), SETTINGS).toBytes());
  }

  private static RangeSummary window(long number) {
    ShardRecorder shard = new ShardRecorder(SETTINGS, 0);
    shard.add("m", "eu", 1);
    return RangeSummary.of(shard.seal(number), 0);
  }
}
