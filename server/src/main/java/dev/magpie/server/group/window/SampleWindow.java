package dev.magpie.server.group.window;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.group.entry.BatchItems;
import dev.magpie.server.group.entry.EntryReader;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LiveList;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.group.entry.NewLimits;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.retention.Stamp;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.ShardTable;
import dev.magpie.summary.Stage;
import dev.magpie.summary.counter.Ceilings;
import dev.magpie.summary.counter.Recount;
import dev.magpie.summary.counter.Shortlist;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Takes made-up events through the code that real ones will take, so that the JIT has compiled it
 * when they come. It has shards of its own, and touches no log.
 *
 * <p>The events are uneven on purpose. Compiled code is thrown away at the first branch that it has
 * not seen taken, and a late event or a new window is just when a node has no time for that.
 */
public final class SampleWindow {
  public static final Layout LAYOUT = new Layout(10_000, 64, 4, 4);

  private static final FoldSettings FOLD = FoldSettings.of(LAYOUT.shards(), LAYOUT.spread());
  private static final long WINDOW = 180_000_000;
  private static final OpenWindows OPEN = new OpenWindows(WINDOW, WINDOW + 1);
  private static final List<String> REGIONS =
      IntStream.range(0, 16).mapToObj(i -> "r" + i).toList();
  private static final NewLimits LIMITS =
      NewLimits.of(List.of(new NewLimits.Limit(WINDOW, 0, 1 << 22)));

  private static final NameList LIST =
      NameList.of(
          1,
          REGIONS.subList(0, 12),
          LongStream.range(0, 4095).mapToObj(SampleWindow::merchantOf).toList(),
          List.of());
  private static final LiveLists LISTS =
      new LiveLists(List.of(new LiveList(TokenLimits.EVERYONE, LIST)));

  // Enough calls for the last tier of the JIT, and enough events to fill a shard's tables.
  private static final int ENTRIES_PER_GROUP = 300;
  private static final int BATCHES_PER_ENTRY = 12;

  /** The entries repeat, since encoding is the senders' work and costs more than all the rest. */
  private static final int DISTINCT_ENTRIES = 16;

  private static final int FOLDS = 6;

  private final SplittableRandom random = new SplittableRandom(1);
  private final BatchBuilder builder = new BatchBuilder();
  private final List<ShardTable> tables = new ArrayList<>();

  private final BooleanSupplier needless;

  private SampleWindow(BooleanSupplier needless) {
    this.needless = needless;
  }

  /**
   * Returns the root of the made-up window.
   *
   * @throws CancellationException as soon as it is needless
   */
  public static WindowPart fold(BooleanSupplier needless) {
    SampleWindow sample = new SampleWindow(needless);
    List<WindowPart> parts =
        IntStream.range(0, LAYOUT.groups()).mapToObj(sample::playGroup).toList();
    WindowPart root = WindowPart.fold(parts, FOLD, Stage.ROOT, Runnable::run);
    for (int fold = 0; fold < FOLDS; fold++) {
      sample.playSecondRound(root.summaries());
    }
    return root;
  }

  /** A real one is rare, so it would always run cold, and miss its deadline. */
  private void playSecondRound(Contribution root) {
    Ceilings atNode = new Ceilings(LAYOUT.columns());
    tables.forEach(table -> table.addTo(atNode));
    Ceilings atRoot = new Ceilings(LAYOUT.columns());
    atRoot.add(atNode.toBytes());
    Shortlist shortlist = atRoot.shortlist(2, Contribution.MERGE_KEEP);
    int[] cells = shortlist.cells();
    Recount recount = Recount.merge(tables.stream().map(table -> table.recount(cells)).toList());
    root.narrowed(shortlist, Recount.fromBytes(recount.toBytes()));
  }

  private WindowPart playGroup(int group) {
    List<String> sources =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "source-" + i)
            .filter(source -> LAYOUT.groupOf(LAYOUT.rowStartOf(source)) == group)
            .limit(BATCHES_PER_ENTRY)
            .toList();
    WindowRecorder recorder = new WindowRecorder(LAYOUT, FOLD, group, WINDOW);
    EntryReader reader = new EntryReader();
    reader.pass(entryOf(GroupEntry.Kind.LISTS, LISTS.toItems()));
    List<List<byte[]>> frames = new ArrayList<>();
    for (int sequence = 0; sequence < ENTRIES_PER_GROUP; sequence++) {
      if (sequence < DISTINCT_ENTRIES) {
        frames.add(framesOf(sources, sequence));
      }
      List<Batch> batches = new ArrayList<>();
      for (byte[] frame : frames.get(sequence % DISTINCT_ENTRIES)) {
        Batch batch = Batch.parse(frame);
        batches.add(batch.listId() == LIST.id() ? batch.withList(LIST) : batch);
      }
      List<byte[]> items = BatchItems.of(batches, LISTS, REGIONS, new ArrayList<>());
      GroupEntry entry =
          GroupEntry.parse(entryOf(GroupEntry.Kind.BATCHES, items).stating(LIMITS).toBytes());
      recorder.add(entry, reader.read(entry));
      stopIfNeedless();
    }
    for (int fold = 1; fold < FOLDS; fold++) {
      sent(recorder.preview());
      stopIfNeedless();
    }
    tables.addAll(recorder.tables());
    return sent(recorder.seal());
  }

  private static GroupEntry entryOf(GroupEntry.Kind kind, List<byte[]> items) {
    return new GroupEntry(kind, OPEN, WINDOW + 1, 0, Stamp.NONE, 0, SourcesBehind.NONE, items);
  }

  private void stopIfNeedless() {
    if (needless.getAsBoolean()) {
      throw new CancellationException();
    }
  }

  private static WindowPart sent(WindowPart part) {
    return WindowPart.fromBytes(part.toBytes());
  }

  private List<byte[]> framesOf(List<String> sources, int sequence) {
    return sources.stream()
        .map(source -> frameOf(new BatchId(source, BatchId.RAW, sequence)))
        .toList();
  }

  /** As in real traffic, batches differ in size, and most of a batch's events are of one region. */
  private byte[] frameOf(BatchId id) {
    long timeMs = LAYOUT.startOf(WINDOW) + random.nextLong(-200, LAYOUT.windowMs() + 200);
    int size = 1 + random.nextInt(1 << random.nextInt(4, 11));
    int home = random.nextInt(1 << random.nextInt(5));
    int roaming = 1 + random.nextInt(40);
    for (int left = size; left > 0; left--) {
      long rank = random.nextLong() >>> random.nextInt(36, Long.SIZE);
      byte[] name = merchantOf(rank).getBytes(UTF_8);
      String region =
          REGIONS.get(random.nextInt(roaming) == 0 ? random.nextInt(REGIONS.size()) : home);
      long latencyUs = random.nextLong(1L << random.nextInt(10, 24));
      timeMs += random.nextInt(1 + 1000 / size) + (random.nextInt(64) == 0 ? 1 : 0);
      builder.add(timeMs, name, 0, name.length, region, latencyUs, random.nextInt(200) == 0);
    }
    NameList list = random.nextInt(3) == 0 ? NameList.NONE : LIST;
    byte[] bytes = builder.toCoded(id, id.sequence(), timeMs, timeMs, list, list.progress());
    builder.clear();
    return bytes;
  }

  private static String merchantOf(long rank) {
    String prefix = rank % 16 == 15 ? "a-merchant-with-a-long-name-" : "m-";
    return prefix + HexFormat.of().toHexDigits(rank);
  }
}
