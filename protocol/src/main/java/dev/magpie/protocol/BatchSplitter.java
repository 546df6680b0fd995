package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Deals a batch's events out to pieces, which keep its name and retry info, and the events' order.
 * The events are known to be valid, so they are not checked again. Not thread-safe.
 */
public final class BatchSplitter {
  private static final int NONE = -1;

  private final Batch batch;
  private final ByteSink out;
  private final int headBytes;
  private final byte[][] regionNames;

  // Each piece is a linked list of events.
  private final int[] firstOf;
  private final int[] nextOf;

  // By event.
  private final byte[][] texts;
  private final int[] merchants;
  private final byte[] flags;
  private final int[] regions;
  private final long[] timesMs;
  private final long[] latenciesUs;
  private final EventExtras extras = new EventExtras();

  // By the batch's region: 1 + its index in the piece that is being made, or 0. And the reverse.
  private final int[] placeOf;
  private final int[] listed;

  /** The function gives each event's piece, from 0 and below {@code pieces}. */
  public BatchSplitter(Batch batch, int pieces, ToIntFunction<Batch.Cursor> pieceOf) {
    this.batch = batch;
    out = new ByteSink(256 + Math.min(Batch.MAX_BYTES, 2 * batch.bytes().length) / pieces);
    new Preamble(batch.id(), batch.settledBelow()).writeTo(out, NameList.NO_ID);
    headBytes = out.size();
    regionNames = batch.regions().stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    placeOf = new int[regionNames.length];
    listed = new int[regionNames.length];

    int size = batch.size();
    nextOf = new int[size];
    texts = new byte[size][];
    merchants = new int[size];
    flags = new byte[size];
    regions = new int[size];
    timesMs = new long[size];
    latenciesUs = new long[size];
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      int i = event.index();
      nextOf[i] = pieceOf.applyAsInt(event);
      texts[i] = event.merchantBytes();
      merchants[i] = event.merchantSlice();
      flags[i] = (byte) event.flags();
      extras.set(i, event.labels(), event.amount());
      regions[i] = event.regionIndex();
      timesMs[i] = event.timeMs();
      latenciesUs[i] = event.latencyUs();
    }
    firstOf = new int[pieces];
    Arrays.fill(firstOf, NONE);
    for (int i = size - 1; i >= 0; i--) {
      int piece = nextOf[i];
      nextOf[i] = firstOf[piece];
      firstOf[piece] = i;
    }
  }

  public boolean hasEvents(int piece) {
    return firstOf[piece] != NONE;
  }

  /** It lists only the regions that its events have. It is in rows, unless those cannot hold it. */
  public Batch piece(int piece) {
    Batch rows = rowsOf(piece);
    if (!batch.isDescribed()) {
      return rows;
    }
    BatchBuilder builder = new BatchBuilder(rows.bytes().length);
    for (int i = firstOf[piece]; i != NONE; i = nextOf[i]) {
      int name = merchants[i];
      String region = rows.regions().get(rows.numbers().regionIndex(builder.size()));
      builder.add(
          timesMs[i], texts[i], Slice.offset(name), Slice.length(name), region, latenciesUs[i]);
      builder.flagLast(flags[i]);
      builder.describe(
          builder.size() - 1, extras.labelsOf(i), extras.amountOf(i), extras.unitOf(i));
    }
    return rows.withEventsOf(builder.toBytes(batch.id(), batch.settledBelow()));
  }

  /** The same without labels and amounts. */
  Batch rowsOf(int piece) {
    int size = 0;
    int regionCount = 0;
    long earliestMs = Long.MAX_VALUE;
    long latestMs = Long.MIN_VALUE;
    for (int i = firstOf[piece]; i != NONE; i = nextOf[i]) {
      size++;
      earliestMs = Math.min(earliestMs, timesMs[i]);
      latestMs = Math.max(latestMs, timesMs[i]);
      if (placeOf[regions[i]] == 0) {
        listed[regionCount++] = regions[i];
        placeOf[regions[i]] = regionCount;
      }
    }
    out.resize(headBytes);
    out.unsigned(regionCount);
    String[] names = new String[regionCount];
    for (int place = 0; place < regionCount; place++) {
      names[place] = batch.regions().get(listed[place]);
      out.sized(regionNames[listed[place]]);
    }
    int eventsOffset = out.unsigned(size).size();
    long timeMs = 0;
    for (int i = firstOf[piece]; i != NONE; timeMs = timesMs[i], i = nextOf[i]) {
      int region = placeOf[regions[i]] - 1;
      int offset = Slice.offset(merchants[i]);
      int length = Slice.length(merchants[i]);
      out.event(texts[i], offset, length, region, timesMs[i] - timeMs, latenciesUs[i]);
    }
    for (int place = 0; place < regionCount; place++) {
      placeOf[listed[place]] = 0;
    }
    if (batch.hasFlags()) {
      writeFlags(piece, size);
    }
    PlainBody rows =
        new PlainBody(out.toBytes(), List.of(names), size, eventsOffset, earliestMs, latestMs);
    return batch.withBody(rows, spansOf(piece, size));
  }

  private void writeFlags(int piece, int size) {
    byte[] own = new byte[size];
    int any = 0;
    for (int i = firstOf[piece], place = 0; i != NONE; i = nextOf[i], place++) {
      own[place] = flags[i];
      any |= own[place];
    }
    if (any != 0) {
      out.sized(own);
    }
  }

  private SpanIds spansOf(int piece, int size) {
    if (batch.spans().size() == 0) {
      return SpanIds.NONE;
    }
    ByteSink ids = new ByteSink(size * SpanIds.BYTES_EACH);
    for (int i = firstOf[piece]; i != NONE; i = nextOf[i]) {
      batch.spans().copy(i, ids);
    }
    return new SpanIds(ids.toBytes());
  }
}
