package dev.magpie.server.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.group.Directories;
import dev.magpie.server.group.NoPeers;
import dev.magpie.server.group.entry.BatchItems;
import dev.magpie.server.group.entry.EntryReader;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LiveList;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.summary.view.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Frames at the limits of events, names, labels and lists, whole or with a few bytes changed. Each
 * is refused, or else its owner logs and counts it without an error, and the log gives it back.
 * Random bytes never reach such sizes, so the input only chooses the shape.
 */
public final class LargeBatchFuzzer {
  private static final Layout LAYOUT = new Layout(10_000, 4, 4, 1);
  private static final long NOW_MS = 1000;

  /** As long as a list can be, and its last names are the longest. */
  private static final NameList LIST =
      NameList.of(
          7,
          IntStream.range(0, NameList.MAX_REGIONS).mapToObj(i -> nameOf(i, 3)).toList(),
          IntStream.range(0, 16_383).mapToObj(i -> nameOf(i, i < 16_000 ? 3 : 128)).toList(),
          IntStream.range(0, NameList.MAX_TUPLES)
              .mapToObj(i -> i < 8100 ? tupleOf(i, 1, 3) : tupleOf(i, 4, 120))
              .toList());

  private final byte[] shape;
  private int next;
  private final SplittableRandom random;

  private LargeBatchFuzzer(byte[] shape) {
    this.shape = shape;
    this.random = new SplittableRandom(oneOf(1, 2, 3, 4, 5, 6, 7, 8));
  }

  public static void fuzzerTestOneInput(byte[] shape) {
    isTaken(shape);
  }

  static boolean isTaken(byte[] shape) {
    Batch batch;
    try {
      batch = Batch.parseFrame(new LargeBatchFuzzer(shape).frame()).withList(LIST);
    } catch (Refusal refusal) {
      assertThat(refusal.status()).isIn(Refusal.INVALID, Refusal.TOO_LARGE);
      return false;
    }
    save(batch);
    return true;
  }

  private int oneOf(int... choices) {
    return choices[next < shape.length ? Math.floorMod(shape[next++], choices.length) : 0];
  }

  private byte[] frame() {
    NameList list = oneOf(0, 0, 1) == 0 ? NameList.NONE : LIST;
    int size = list.id() == NameList.NO_ID ? oneOf(50_000, 33_000, 15_000, 1500) : 10_000;
    int merchants = oneOf(1, 16_768, 25_000, 50_000);
    int nameLength = oneOf(4, 4, 30, 128);
    int tuples = oneOf(0, 1, 1400, 24_600, 50_000);
    int labels = oneOf(1, 1, 2, 8);
    int valueLength = oneOf(4, 4, 30, 69, 128);
    int units = oneOf(0, 1, 33, 50_000);
    int unitLength = oneOf(4, 4, 128);
    int regions = oneOf(1, 1, 1024, 4096);
    int regionLength = oneOf(3, 128);
    int listedOneIn = oneOf(1 << 30, 64, 3, 1);
    int outlierOneIn = oneOf(1 << 30, 10_000, 50, 2);
    BatchBuilder builder = new BatchBuilder();
    long tupleBytes = (long) Math.min(tuples, size) * labels * valueLength;
    for (int i = 0; i < size; i++) {
      boolean listed = random.nextInt(listedOneIn) == 0;
      boolean outlier = random.nextInt(outlierOneIn) == 0;
      builder.add(
          new Event(
              outlier ? random.nextLong(1 - Event.TIME_LIMIT_MS, Event.TIME_LIMIT_MS) : NOW_MS,
              listed ? LIST.merchant(16_382) : nameOf(i / 2 % merchants, nameLength),
              nameOf(i % regions, regionLength),
              outlier ? Event.LATENCY_LIMIT_US - 1 : 5));
      builder.flagLast(outlier ? EventFlags.FAILED : 0);
      Labels tuple =
          listed
              ? LIST.tuples().get(NameList.MAX_TUPLES - 1)
              : tuples == 0 || tupleBytes > 2L * Batch.MAX_BYTES
                  ? Labels.NONE
                  : tupleOf(i % tuples, labels, valueLength);
      long amount = outlier ? Amount.LIMIT - 1 : 1;
      builder.describeLast(
          tuple, units == 0 ? null : new Amount(amount, nameOf(i % units, unitLength)));
    }
    BatchId id = new BatchId("api", BatchId.RAW + "s", 0);
    byte[] frame =
        switch (oneOf(6, 6, 6, 5, 3)) {
          case 6 -> builder.toCoded(id, 0, NOW_MS, NOW_MS, list, null);
          case 5 -> builder.toColumns(id, 0, NOW_MS, NOW_MS);
          default -> builder.toRows(id, 0, NOW_MS, NOW_MS);
        };
    for (int changes = oneOf(0, 0, 1, 4); changes > 0; changes--) {
      frame[(int) Math.pow(frame.length, random.nextDouble())] ^= (byte) (1 << oneOf(0, 3, 7));
    }
    return frame;
  }

  private static String nameOf(int number, int length) {
    String digits = Integer.toString(number, 36);
    return digits + "Z".repeat(length - digits.length());
  }

  private static Labels tupleOf(int number, int count, int length) {
    Map<String, String> labels = new HashMap<>();
    for (int i = 0; i < count; i++) {
      labels.put(String.valueOf((char) ('a' + i)), nameOf(number, length));
    }
    return Labels.of(labels);
  }

  private static void save(Batch batch) {
    GroupState state = new GroupState(context(), 0, 0);
    List<byte[]> log = new ArrayList<>();
    Consumer<GroupEntry> append = entry -> log.add(entry.toBytes());
    state.sealBelow(0, 0, true, Long.MAX_VALUE, below -> SourcesBehind.NONE).forEach(append);
    state.views().begin(0, () -> List.of(View.LABELS));
    append.accept(
        state.changeLists(new LiveLists(List.of(new LiveList(TokenLimits.EVERYONE, LIST)))));
    OpenWindows open = state.openWindows();
    state.keepListsFor(batch, open, append);
    Batch encoded = BatchItems.asLogged(batch, state.lists());
    state.append(List.of(encoded), open, SlowLimits.NONE, append);

    assertThat(log.get(log.size() - 1).length)
        .isLessThan(
            BatchItems.lengthOf(encoded) + LogStore.MAX_ENTRY_BYTES - BatchItems.MAX_LENGTH);
    EntryReader reader = new EntryReader();
    log.forEach(
        entry -> reader.read(GroupEntry.parse(entry)).forEach(read -> assertSame(read, batch)));
    assertThat(state.recorderOf(0).seal().summaries().events()).isLessThanOrEqualTo(batch.size());
  }

  private static void assertSame(LoggedBatch read, Batch batch) {
    DecodedEvents events = read.loadInto(new DecodedEvents());
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      int i = event.index();
      Event logged =
          new Event(
                  events.timesMs()[i],
                  read.nameOf(events.merchants()[i], events),
                  read.regions().get(events.regions()[i]),
                  events.latenciesUs()[i],
                  events.flagsOf(i) != 0)
              .describedBy(events.labelsOf(i, read.list()), events.amountOf(i));
      if (!logged.equals(event.event())) {
        throw new AssertionError(event.event() + " is logged as " + logged);
      }
    }
  }

  @SuppressWarnings("NullAway")
  private static Context context() {
    return new Context(
        "n",
        new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 3_600_000),
        0,
        Directories.empty(),
        null,
        NoPeers.OF_NEWEST_FORMAT,
        () -> NOW_MS,
        Runnable::run,
        new HeapShares(2L << 30));
  }
}
