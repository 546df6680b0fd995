package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameListTest {
  private static final List<String> NAMES =
      IntStream.range(0, 3000).mapToObj(rank -> "é".repeat(rank % 60) + rank).toList();
  private static final NameList LIST =
      NameList.of(-5, List.of("eu", "東京"), NAMES, List.of(Labels.of(Map.of("k", "v"))));

  private static int find(NameList list, String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return list.find(bytes, 0, bytes.length);
  }

  @Test
  void eachPrefixFindsItsOwnNamesAndNoOthers() {
    NameList prefix = NameList.NONE;
    for (int piece = 0; piece < LIST.pieceCount(); piece++) {
      assertThat(prefix.isContinuedBy(LIST.piece(piece))).isTrue();
      prefix = prefix.with(LIST.piece(piece));
      int count = Math.min(NAMES.size(), NameList.MERCHANTS_IN_PIECE * (piece + 1));
      for (int rank = 0; rank < NAMES.size(); rank++) {
        assertThat(find(prefix, NAMES.get(rank))).isEqualTo(rank < count ? rank : -1);
        assertThat(find(prefix, NAMES.get(rank) + "x")).isEqualTo(-1);
      }
      assertThat(IntStream.range(0, count).mapToObj(prefix::merchant))
          .containsExactlyElementsOf(NAMES.subList(0, count));
      assertThat(prefix.isWhole()).isEqualTo(count == NAMES.size());
      assertThat(NameList.parse(prefix.toBytes())).isEqualTo(prefix);
    }
    assertThat(prefix.regions()).isEqualTo(LIST.regions()).hasSize(2);
    assertThat(prefix.tuples()).containsExactly(Labels.of(Map.of("k", "v")));
  }

  @Test
  void namesThatDifferInAnyOneByteAreToldApart() {
    for (int length = 1; length <= 40; length++) {
      String name = "a".repeat(length);
      NameList list = NameList.of(1, List.of(), List.of(name), List.of());
      for (int at = 0; at < length; at++) {
        String other = name.substring(0, at) + "b" + name.substring(at + 1);
        byte[] bytes = other.getBytes(UTF_8);
        int slice = Slice.of(0, length);
        assertThat(NameBytes.areEqual(bytes, slice, list.merchantBytes(), list.merchantSlice(0)))
            .isFalse();
      }
      assertThat(find(list, name)).isZero();
      assertThat(find(list, name + "a")).isEqualTo(-1);
    }
  }

  @Test
  void aPieceOutOfTurnOrOfAnotherListIsRefused() {
    NameList first = NameList.NONE.with(LIST.piece(0));
    ListPiece foreign = NameList.of(6, List.of(), NAMES, List.of()).piece(1);
    for (ListPiece piece : List.of(LIST.piece(0), LIST.piece(2), foreign)) {
      assertThat(first.isContinuedBy(piece)).isFalse();
      assertThatThrownBy(() -> first.with(piece)).isInstanceOf(Refusal.class);
    }
  }

  @Test
  void aListThatIsCutShortIsRefused() {
    byte[] whole = NameList.of(1, List.of("eu"), NAMES.subList(0, 9), LIST.tuples()).toBytes();
    for (int length = 0; length < whole.length; length++) {
      byte[] part = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> NameList.parse(part)).isInstanceOf(Refusal.class);
    }
    assertThat(NameList.parse(NameList.NONE.toBytes())).isSameAs(NameList.NONE);
  }

  @Test
  void theLargestPieceFitsAReplyBesideTheLargestReceipt() {
    List<String> names =
        IntStream.range(0, 1024).mapToObj(i -> (i + "x".repeat(128)).substring(0, 128)).toList();
    Labels tuple =
        Labels.of(
            IntStream.range(0, Labels.MAX_COUNT)
                .boxed()
                .collect(Collectors.toMap(i -> "k".repeat(31) + i, names::get)));
    NameList list = NameList.of(1, names, names, names.stream().map(name -> tuple).toList());
    List<Receipt.Redated> all =
        IntStream.range(0, Batch.MAX_EVENTS).mapToObj(i -> new Receipt.Redated(i, 9)).toList();
    Reply reply =
        new Reply.Saved(1, new Receipt(all.size(), all), null, 1, 1, List.of(list.piece(0)));

    assertThat(reply.toBytes().length).isLessThan(Frames.MAX_REPLY_BYTES);
  }
}
