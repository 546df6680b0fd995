package dev.magpie.server.group.entry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Version;
import dev.magpie.server.group.entry.Shortfall.Totals;
import dev.magpie.server.retention.Stamp;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class GroupEntryTest {
  private static final byte[] NAMES = "merchant-17 merchant-4 ".repeat(1000).getBytes(UTF_8);

  @Test
  void repeatedNamesShrinkAndComeBack() {
    GroupEntry entry = entryOf(NAMES, new byte[0], NAMES);
    assertThat(entry.toBytes().length).isLessThan(NAMES.length / 10);
    assertSame(GroupEntry.parse(entry.toBytes()), entry);
  }

  @Test
  void noiseDoesNotGrow() {
    byte[] noise = new byte[3 << 20];
    new Random(1).nextBytes(noise);
    GroupEntry entry = entryOf(noise);
    assertThat(entry.toBytes()).hasSize(noise.length + 32);
    assertSame(GroupEntry.parse(entry.toBytes()), entry);
  }

  @Test
  void theStoredFormStaysAsItIs() {
    byte[] stored = {
      6, 2, 14, 16, 16, 6, 9, 10, 0, 22, 1, 12, 2, 9, 4, 1, 1, 'a', 1, 9, 12, 1, 12, 14, 3, 2, 42,
      43
    };
    assertSame(GroupEntry.parse(stored), entryOf(new byte[] {42, 43}));
    assertThat(entryOf(new byte[] {42, 43}).toBytes()).isEqualTo(stored);
  }

  @Test
  void aSealOfTheLastReleaseGivesItsCountAndMarksNothing() {
    byte[] stored = {5, 2, 14, 16, 16, 6, 9, 10, 0, 22, 1, 12, 2, 3, 2, 42, 43};
    GroupEntry entry = GroupEntry.parse(stored);
    assertThat(entry)
        .usingRecursiveComparison()
        .ignoringFields("behind")
        .isEqualTo(entryOf(new byte[] {42, 43}));
    assertThat(entry.behind().at(5)).isEqualTo(Shortfall.NONE);
    assertThat(entry.behind().at(6))
        .isEqualTo(new Shortfall(new Totals(2, 0, 0), List.of(), false));
  }

  @Test
  void theHeadIsReadWithoutTheItems() {
    assertSame(GroupEntry.parseHead(Arrays.copyOf(entryOf(NAMES).toBytes(), 24)), entryOf());
  }

  @Test
  void aWrongSizeOrATornBodyIsDamage() {
    byte[] item = Packing.pack(NAMES, NAMES.length);
    int prefix = new ByteSink(0).unsigned(NAMES.length).size();
    for (long size : new long[] {-1, 0, NAMES.length - 1, NAMES.length + 1, 1 << 30, 1L << 40}) {
      byte[] wrong =
          new ByteSink(0).unsigned(size).raw(item, prefix, item.length - prefix).toBytes();
      assertThatThrownBy(() -> Packing.unpack(wrong)).hasMessageContaining("damaged");
    }
    byte[] torn = Arrays.copyOf(item, item.length - 1);
    assertThatThrownBy(() -> Packing.unpack(torn)).hasMessageContaining("damaged");
  }

  private static GroupEntry entryOf(byte[]... items) {
    return new GroupEntry(
        Version.OLDEST_ENTRY_FORMAT,
        GroupEntry.Kind.CHECKPOINT_END,
        new OpenWindows(7, 8),
        8,
        3,
        new Stamp(9, 5),
        11,
        0,
        SourcesBehind.of(
            new TreeMap<>(Map.of(6L, new Totals(2, 9, 4))),
            List.of(new SourcesBehind.Named(new Shortfall.Source("a", true, 9), 6)),
            ImmutableRangeSet.of(Range.closedOpen(6L, 7L))),
        NewLimits.NONE,
        List.of(items));
  }

  private static void assertSame(GroupEntry actual, GroupEntry expected) {
    assertThat(actual)
        .usingRecursiveComparison()
        .ignoringFields("items", "behind")
        .isEqualTo(expected);
    assertThat(actual.behind()).isEqualTo(expected.behind());
    assertThat(actual.items()).containsExactlyElementsOf(expected.items());
  }
}
