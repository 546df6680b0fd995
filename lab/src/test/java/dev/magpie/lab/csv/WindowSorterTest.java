package dev.magpie.lab.csv;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.wire.WireReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowSorterTest {
  private record Item(long window, long number) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 3000, 25_000, Long.MAX_VALUE})
  void sortsByWindowAndKeepsTheOrderWithinOneInAnyMemory(long memoryBytes) throws IOException {
    Random random = new Random(memoryBytes);
    List<Item> added = new ArrayList<>();
    List<Item> drained = new ArrayList<>();
    try (WindowSorter sorter = new WindowSorter(memoryBytes)) {
      for (int number = 0; number < 20_000; number++) {
        Item item = new Item(random.nextInt(100) - 50, number);
        added.add(item);
        sorter.add(item.window, out -> out.writeVarint(item.number));
      }
      sorter.drain(
          (window, page) -> {
            WireReader records = new WireReader(page);
            while (records.remaining() > 0) {
              drained.add(new Item(window, records.readVarint()));
            }
          });
    }
    added.sort(Comparator.comparingLong(Item::window));
    assertThat(drained).isEqualTo(added);
  }
}
