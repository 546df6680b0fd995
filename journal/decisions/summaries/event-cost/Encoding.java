package dev.magpie.server.group.window;

import dev.magpie.lab.traffic.*;
import dev.magpie.protocol.*;
import java.util.*;
import java.util.function.*;

/** For Turns with -Dwork=Encoding, where RATE is the number of lists: clients of the reference load at 12 M/s encode in turn. */
public class Encoding {
  public static LongSupplier prepare(long thousandLists, String kind) {
    int size = Integer.getInteger("batch", 1000);
    Traffic traffic = new Traffic(Counting.mixOf(kind.replace("-", "")), 11);
    List<String> names = Counting.listOf(traffic, 6_000_000);
    NameList[] lists = new NameList[(int) (thousandLists / 1000)];
    Arrays.setAll(lists, i -> kind.endsWith("-") ? NameList.NONE : NameList.of(1 + i, List.of(), names, List.of()));
    BatchBuilder[] builders = new BatchBuilder[1_000_000 / size];
    Traffic.Generator draw = traffic.generator(0);
    for (int b = 0; b < builders.length; b++) {
      builders[b] = new BatchBuilder();
      for (int i = 0; i < size; i++) builders[b].add(draw.next(b % 6000).event(1_800_000_000_000L + 500L * i / size));
    }
    BatchId id = new BatchId("source", BatchId.RAW, 1);
    return () -> {
      for (int b = 0; b < builders.length; b++) {
        NameList list = lists[b % lists.length];
        Counting.sink += builders[b].toCoded(id, 0, 1_800_000_000_500L, 1_800_000_000_500L, list, list.progress()).length;
      }
      return (long) builders.length * size;
    };
  }
}
