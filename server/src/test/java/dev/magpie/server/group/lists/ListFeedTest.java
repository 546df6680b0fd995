package dev.magpie.server.group.lists;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.ListProgress;
import dev.magpie.protocol.NameList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListFeedTest {
  private static final NameList LIST = list(1);
  private static final int PIECE_BYTES = LIST.piece(0).bytes().length;

  private final ListFeed feed = new ListFeed();

  private static NameList list(long id) {
    List<String> names =
        new SplittableRandom(id).longs(16_383).mapToObj(Long::toHexString).toList();
    return NameList.of(id, List.of(), names, List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 1_200, 50_000, 2_000_000})
  void aSenderGetsTheWholeListForHalfItsSize(int batchBytes) {
    NameList held = NameList.NONE;
    long read = 0;
    long given = 0;
    while (!held.equals(LIST)) {
      read += batchBytes;
      List<ListPiece> pieces = feed.piecesFor(LIST, held.progress(), batchBytes);
      long bytes = pieces.stream().mapToLong(piece -> piece.bytes().length).sum();
      given += bytes;
      held = held.withAll(pieces);

      assertThat(given).isLessThanOrEqualTo(2 * read + PIECE_BYTES / 2);
      assertThat(bytes).isLessThan(80_000);
      assertThat(read).isLessThanOrEqualTo(LIST.toBytes().length / 2 + 3L * batchBytes + 1_000);
    }
    assertThat(feed.piecesFor(LIST, held.progress(), batchBytes)).isEmpty();
  }

  @Test
  void aNewConnectionGoesOnWhereTheLastHasEnded() {
    assertThat(feed.piecesFor(LIST, new ListProgress(1, 5), 5_000)).containsExactly(LIST.piece(5));
  }

  @Test
  void piecesAreSentAgainOnlyOnceBatchesUnderWayCannotExplainTheirAbsence() {
    assertThat(feed.piecesFor(LIST, ListProgress.NONE, 5_000)).containsExactly(LIST.piece(0));
    for (int batch = 0; batch < 4; batch++) {
      assertThat(feed.piecesFor(LIST, ListProgress.NONE, 5_000)).isEmpty();
    }
    assertThat(feed.piecesFor(LIST, ListProgress.NONE, 5_000)).startsWith(LIST.piece(0));
  }

  @Test
  void anOldConnectionHearsOfANewListAtOnceAndHasSavedUpNoMore() {
    for (int batch = 0; batch < 1000; batch++) {
      assertThat(feed.piecesFor(LIST, LIST.progress(), 100)).isEmpty();
    }
    NameList next = list(2);

    assertThat(feed.piecesFor(next, LIST.progress(), 100)).containsExactly(next.piece(0));
    assertThat(feed.piecesFor(next, new ListProgress(2, 1), 100)).isEmpty();
  }
}
