package dev.magpie.server.engine.storage.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ManifestTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");

  @Test
  void whatAnyOlderManifestCallsGarbageIsNeverListedAgain() {
    Random random = new Random(1);
    List<Manifest> history = new ArrayList<>(List.of(Manifest.EMPTY));
    long end = 0;
    for (long ledger = 1; ledger < 300; ledger += 1 + random.nextInt(3)) {
      end += random.nextInt(3);
      Manifest next = history.get(history.size() - 1).continuedBy(segment(ledger, end), 1);
      history.add(next.trimmedBefore(end - random.nextInt(20)));
    }
    for (int older = 0; older < history.size(); older++) {
      LongPredicate garbage = history.get(older).garbage();
      for (Manifest later : history.subList(older, history.size())) {
        assertThat(later.segments()).noneMatch(segment -> garbage.test(segment.ledger()));
      }
    }
    Manifest last = history.get(history.size() - 1);
    assertThat(LongStream.range(0, last.openLedger()).filter(last.garbage().negate()).count())
        .isEqualTo(last.segments().size() - 1);
  }

  @Test
  void refusesALedgerThatItMayHaveCalledGarbage() {
    Manifest manifest = Manifest.EMPTY.continuedBy(segment(5, 0), 1);
    assertThatThrownBy(() -> manifest.continuedBy(segment(4, 1), 1))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void continuesAMarkPastARollOverButNotPastAnEndThatWasCutOrGivenUp() {
    Manifest first = Manifest.EMPTY.continuedBy(segment(1, 0), 1);
    assertThat(first.continues(1, 8)).isTrue();
    assertThat(first.continuedBy(segment(2, 8), 1).continues(1, 8)).isTrue();

    assertThat(first.continuedBy(segment(2, 7), 2).continues(1, 8)).isFalse();
    assertThat(first.continuedBy(segment(2, 0), 2).continues(1, 8)).isFalse();
    assertThat(first.continuedBy(new Segment(2, 9, List.of("a"), 1), 2).continues(1, 8)).isFalse();
    assertThat(first.continues(2, 8)).isFalse();
  }

  @Test
  void trimsOnlyWholeClosedSegments() {
    Manifest manifest =
        new Manifest(1, List.of(segment(1, 0), segment(2, 10), segment(3, 20)), 0, 0);
    assertThat(
            LongStream.of(-1, 0, 9, 10, 19, 20, 99)
                .map(i -> manifest.trimmedBefore(i).firstIndex()))
        .containsExactly(0L, 0L, 0L, 10L, 10L, 20L, 20L);
  }

  /** A member that was away may hold an entry of the first that was never acknowledged. */
  @Test
  void aSegmentThatWasDroppedAsEmptyIsNeverTakenForLost() {
    Manifest manifest = Manifest.EMPTY.continuedBy(segment(1, 0), 1);
    for (long ledger = 2; ledger < 1000; ledger++) {
      manifest = manifest.continuedBy(segment(ledger, 10), 1);
    }
    assertThat(manifest.hasSkipped(2)).isFalse();
  }

  @Test
  void oneThatWasLostAmongManyEmptyOnesStillIs() {
    Manifest manifest = emptySegments(Manifest.EMPTY, 1, 100);
    manifest = emptySegments(manifest, 101, 1000);

    assertThat(LongStream.range(1, 1000).filter(manifest::hasSkipped)).containsExactly(100L);
  }

  @Test
  void aTailStaysSmallAndAManifestThatItCompletesForgetsNoEmptySegment() {
    Manifest older = emptySegments(Manifest.EMPTY, 1, 1000);
    Manifest latest = emptySegments(older, 1000, 1003);
    ManifestTail tail = ManifestTail.of("log", latest);

    assertThat(tail.toBytes().length).isLessThan(500);
    assertThat(tail.completing(older)).isEqualTo(latest);
  }

  @Test
  void noSegmentThatWasTrimmedOrLatelyDroppedIsTakenForLost() {
    Random random = new Random(1);
    Manifest manifest = Manifest.EMPTY;
    long end = 0;
    for (long ledger = 1; ledger < 300; ledger++) {
      manifest =
          manifest.continuedBy(segment(ledger, end), 1).trimmedBefore(end - random.nextInt(20));
      assertThat(LongStream.rangeClosed(1, ledger).filter(manifest::hasSkipped)).isEmpty();
      end += random.nextInt(3);
    }
  }

  @Test
  void aMonthOfSegmentsFitsInADocument() {
    Random random = new Random(1);
    List<Segment> segments = new ArrayList<>();
    for (long i = 0, first = 0; i < 31_000; i++, first += 8000 + random.nextInt(1000)) {
      segments.add(segment((20 * i + random.nextInt(20)) * 100_000 + 7, first));
    }
    Manifest manifest = new Manifest(1, segments, 0, 0);
    assertThat(Packed.toBytes(manifest).length).isLessThan(500_000);
    assertThat(Packed.read(Packed.toBytes(manifest), Manifest.class)).isEqualTo(manifest);
  }

  private static Manifest emptySegments(Manifest manifest, long fromLedger, long toLedger) {
    Manifest continued = manifest;
    for (long ledger = fromLedger; ledger < toLedger; ledger++) {
      continued = continued.continuedBy(segment(ledger, 0), 1);
    }
    return continued;
  }

  private static Segment segment(long ledger, long first) {
    return new Segment(ledger, first, MEMBERS);
  }
}
