import dev.magpie.protocol.*;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.*;
import dev.magpie.summary.view.EventColumns.Column;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.stream.*;

/**
 * ViewCost record|fold CASE...: what views take. Run it as a source file, with the classes of
 * protocol and summary, and their jars. Times are the thread's CPU. Tuples and merchants follow
 * Zipf's law, 1% of the events fail, and latencies are log-normal with a Pareto tail.
 */
public class ViewCost {
  static final int BATCH = 250, GROUPS = Integer.getInteger("turns", 4), ENTRY = Integer.getInteger("entry", 38), WAIT = Integer.getInteger("wait", 2048);
  static final String[] KEYS = {"endpoint", "status", "network", "d", "e", "f", "g", "h"};
  static final int[] VALUES = {200, 12, 6, 5, 20, 8, 4, 40};
  static final long SEED = Long.getLong("seed", System.nanoTime() % 1000);
  static final SplittableRandom RANDOM = new SplittableRandom(SEED);
  static final byte[] EVICTOR = new byte[4 << 20];
  static final DecodedEvents DECODER = new DecodedEvents();

  /** What the server needs: a decoded batch as the recorder's columns. */
  record Columns(DecodedEvents events, NameList list, String source, int[] small) implements EventColumns {
    public int size() { return events.size(); }
    public long latencyUs(int event) { return small != null ? small[event] : events.latenciesUs()[event]; }
    public BitSet leftOut() { return new BitSet(0); }
    public long amount(int event) { return events.amounts()[event]; }
    public BitSet failed() {
      BitSet failed = new BitSet(size());
      for (int i = 0; i < events.flaggedCount(); i++) failed.set(events.flaggedEvents()[i], (events.flags()[i] & EventFlags.FAILED) != 0);
      return failed;
    }
    public Column<byte[]> labels() {
      int own = DecodedEvents.OWN;
      return !events.coded().hasLabels() ? null : new Column<>(events.tuples(), list.id(), list.tuples().size(),
          n -> (n < own ? list.tuples().get(n) : events.ownTuples().get(n - own)).toBytes());
    }
    public Column<String> regions() {
      List<String> names = events.coded().regions(list);
      return Column.of(events.regions(), names::get);
    }
    public Column<String> merchants() {
      int own = DecodedEvents.OWN;
      return new Column<>(events.merchants(), list.id(), list.merchantCount(), n -> n < own ? list.merchant(n)
          : new String(events.ownBytes(), Slice.offset(events.ownNames()[n - own]), Slice.length(events.ownNames()[n - own])));
    }
    public Column<String> units() {
      return events.coded().hasAmounts() ? Column.of(events.units(), events.unitNames()::get) : null;
    }
  }

  /** A case reads LABELSxTUPLES, and then any of: amounts spelt id pair region triple objective listed decode. */
  static class Traffic {
    final List<Labels> tuples;
    final NameList list;
    final View view;
    final boolean amounts, id, onlyDecode;
    final double[] tupleOdds, merchantOdds = zipf(1_000_000, 1.1);
    int batches;

    Traffic(String name) {
      String[] shape = name.split(",")[0].split("x");
      Set<Labels> distinct = new LinkedHashSet<>();
      while (distinct.size() < Integer.parseInt(shape[1])) {
        Map<String, String> tuple = new HashMap<>();
        for (int l = 0; l < Integer.parseInt(shape[0]); l++) tuple.put(KEYS[l], (l == 0 ? "POST /v1/resource-" : "value") + RANDOM.nextInt(VALUES[l]));
        distinct.add(Labels.of(tuple));
      }
      tuples = List.copyOf(distinct);
      tupleOdds = zipf(tuples.size(), 1);
      amounts = name.contains("amounts");
      onlyDecode = name.contains("decode");
      id = name.contains(",id");
      list = NameList.of(1, List.of(), IntStream.range(0, 16383).mapToObj(Traffic::merchant).toList(), name.contains("spelt") ? List.of() : tuples);
      view = name.contains("wide") ? View.of(Selection.of("merchant", "endpoint")) : name.contains("pair") ? View.of(Selection.of("network", "status"))
          : name.contains("triple") ? View.of(Selection.of("endpoint", "status", "network"))
          : name.contains("region") ? View.of(Selection.of("status", "region"))
          : name.contains("objective") ? View.objective(Map.of(), 300_000)
          : name.contains("listed") ? View.objective(Map.of(), 300_000, IntStream.range(0, 10_000).mapToObj(Traffic::merchant).collect(Collectors.toSet()))
          : View.LABELS;
    }

    static String merchant(int rank) { return "acct_" + Long.toHexString(rank * 0x9E3779B97F4A7C15L >>> 16); }

    CodedEvents next() {
      BatchBuilder builder = new BatchBuilder();
      int home = batches++ % 16;
      for (int i = 0; i < BATCH; i++) {
        int t = draw(tupleOdds);
        double us = (20_000 + 400 * (t % 100)) * Math.exp(0.7 * RANDOM.nextGaussian()) / (RANDOM.nextInt(100) == 0 ? Math.pow(RANDOM.nextDouble(), 0.7) : 1);
        byte[] merchant = merchant(draw(merchantOdds)).getBytes();
        builder.add(i, merchant, 0, merchant.length, "region-" + (RANDOM.nextInt(20) == 0 ? RANDOM.nextInt(16) : home), (long) Math.min(us, 1e8), RANDOM.nextInt(100) == 0);
        Labels labels = tuples.get(t);
        if (id) {
          Map<String, String> more = new HashMap<>(labels.asMap());
          more.put("request_id", new UUID(RANDOM.nextLong(), RANDOM.nextLong()).toString());
          labels = Labels.of(more);
        }
        if (amounts || !labels.isEmpty()) builder.describeLast(labels, amounts && RANDOM.nextBoolean() ? new Amount(RANDOM.nextInt(50_000), List.of("USD","EUR","GBP","JPY").get(home % 4)) : null);
      }
      return Batch.parse(builder.toCoded(new BatchId("api", "stamped:raw:s", 0), 0, 1, Batch.NO_WATERMARK, list, null)).coded();
    }

    /** The main result decodes the latencies and flags anyway. With no recorder, only that is done. */
    void give(CodedEvents batch, ViewRecorder recorder) {
      int[] small = DECODER.load(batch).smallLatenciesUs();
      DECODER.flags();
      if (recorder == null) return;
      if (!onlyDecode) recorder.add(new Columns(DECODER, list, "api", small), WAIT);
      else if (DECODER.tuples() != null && amounts) DECODER.amounts();
    }
  }

  public static void main(String[] args) {
    System.out.println("seed " + SEED);
    for (String name : Arrays.copyOfRange(args, 1, args.length)) {
      if (args[0].equals("record")) record(name); else fold(name);
    }
  }

  /** Four groups take turns, an entry each, and 4 MB are written between the turns. */
  static void record(String name) {
    Traffic traffic = new Traffic(name);
    boolean slow = traffic.id || name.contains("spelt");
    CodedEvents[] batches = Stream.generate(traffic::next).limit(slow ? 500 : 2000).toArray(CodedEvents[]::new);
    int each = slow ? 500 : 7500, rounds = Integer.getInteger("rounds", 7);
    double[] ns = new double[rounds], sealMs = new double[rounds];
    long heap = 0, bytes = 0;
    // Busy neighbours only ever add time, so each step's best of all rounds is kept too.
    long[][] best = new long[2][GROUPS * (each / ENTRY + 2)];
    for (long[] steps : best) Arrays.fill(steps, Long.MAX_VALUE);
    int step = 0;
    for (int round = 0; round < rounds; round++) {
      List<ViewRecorder> recorders = Stream.generate(() -> new ViewRecorder(viewsOf(name, traffic))).limit(GROUPS).toList();
      long time = 0;
      step = 0;
      for (int from = 0; from < each; from += ENTRY) for (ViewRecorder recorder : recorders) {
        long with = turn(traffic, batches, from, Math.min(each, from + ENTRY), recorder), without = turn(traffic, batches, from, Math.min(each, from + ENTRY), null);
        time += with - without;
        best[0][step] = Math.min(best[0][step], with);
        best[1][step] = Math.min(best[1][step++], without);
        heap = Math.max(heap, recorder.heapBytes());
      }
      long seal = -cpu();
      for (ViewRecorder recorder : recorders) bytes = recorder.summarize(0, ShardSet.of(0), 1).toBytes().length;
      seal += cpu();
      sealMs[round] = seal / 1e6 / GROUPS;
      ns[round] = (time + seal) / (double) (GROUPS * each * BATCH);
    }
    Arrays.sort(ns);
    Arrays.sort(sealMs);
    double quiet = (Arrays.stream(best[0], 0, step).sum() - Arrays.stream(best[1], 0, step).sum() + 1e6 * GROUPS * sealMs[0]) / (GROUPS * each * BATCH);
    System.out.printf("%-24s %7.1f ns an event (%.1f to %.1f; best steps %.1f), with a seal of %.1f ms; %d KB held, a part of %d B%n", name, ns[rounds / 2], ns[0], ns[rounds - 1], quiet, sealMs[rounds / 2], heap >> 10, bytes);
  }

  static List<View> viewsOf(String name, Traffic traffic) {
    Stream<String> seven = Stream.of("merchant,endpoint", "merchant,status", "merchant,network", "merchant,endpoint,status", "merchant,endpoint,network", "merchant,status,network", "merchant,region,status");
    Stream<String> five = Stream.of("endpoint,region", "endpoint,status,network", "endpoint,region,status", "source,endpoint", "status,network");
    if (name.contains("prompt")) return List.of(View.LABELS, View.objective(Map.of(), 300_000), View.objective(Map.of(), 200_000),
        View.objective(Map.of(), 200_000, IntStream.range(0, 10_000).mapToObj(Traffic::merchant).collect(Collectors.toSet())),
        View.objective(Map.of("endpoint", Set.of("POST /v1/resource-1")), 300_000), View.objective(Map.of("network", Set.of("value1"), "status", Set.of("value1", "value2")), 300_000));
    if (!name.contains("seven") && !name.contains("twelve")) return List.of(traffic.view);
    return (name.contains("seven") ? seven : Stream.concat(seven, five)).map(k -> View.of(Selection.of(k.split(",")))).toList();
  }

  static long turn(Traffic traffic, CodedEvents[] batches, int from, int to, ViewRecorder recorder) {
    for (int i = 0; i < EVICTOR.length && GROUPS > 1; i += 64) EVICTOR[i]++;
    long time = -cpu();
    for (int b = from; b < to; b++) traffic.give(batches[b % batches.length], recorder);
    return time + cpu();
  }

  /** 256 parts of a window, then an hour of such windows, and a day of such hours. */
  static void fold(String name) {
    Traffic traffic = new Traffic(name);
    int each = Integer.getInteger("events", 117_000) / BATCH;
    // Eight different recorders stand for the 256.
    List<ViewRecorder> recorders = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      recorders.add(new ViewRecorder(List.of(traffic.view)));
      for (int b = 0; b < each; b++) traffic.give(traffic.next(), recorders.get(i));
    }
    int groups = Integer.getInteger("groups", 256);
    List<byte[]> parts = IntStream.range(0, groups).mapToObj(g -> recorders.get(g % 8).summarize(0, ShardSet.of(g), groups).toBytes()).toList();
    ViewSummaries[] window = {null}, day = {null};
    double foldMs = median(() -> window[0] = ViewSummaries.merge(parts.stream().map(ViewSummaries::fromBytes).toList()));
    // A range of a day is cut into fewer than 50 stored pieces.
    List<byte[]> pieces = IntStream.range(0, 50).mapToObj(w -> moved(window[0], w, groups)).toList();
    Selection question = traffic.view.equals(View.LABELS) ? Selection.of("endpoint") : traffic.view.selection();
    Breakdown[] answer = {null};
    double askMs = median(() -> answer[0] = (day[0] = ViewSummaries.merge(pieces.stream().map(ViewSummaries::fromBytes).toList())).breakdown(traffic.view, question, 0, 49, 0.5, 0.99, 0.999));
    ViewSummaries hour = times(window[0], 360, groups), whole = times(hour, 24, groups);
    long w = window[0].toBytes().length, h = hour.toBytes().length, d = whole.toBytes().length;
    Breakdown one = window[0].breakdown(traffic.view, question, 0, 0);
    System.out.printf("%-24s part %d B, fold %.0f ms, window %d B, hour %d B, day %d B; a day stores %.1f MB of windows and blocks, %.2f MB of periods; answer from 50 pieces %.0f ms; rows %d, exact %d, unlisted %.4f%%%n",
        name, parts.get(0).length, foldMs, w, h, d, 8640 * w * 8 / 7 / 1e6, (28 * h + d) / 1e6, askMs,
        one.rows().size(), one.rows().stream().filter(row -> row.events().lower() == row.events().upper()).count(), 100.0 * one.unlistedUpper() / one.events().upper());
  }

  static ViewSummaries times(ViewSummaries one, int count, int groups) {
    return ViewSummaries.merge(IntStream.range(0, count).mapToObj(w -> ViewSummaries.fromBytes(moved(one, w, groups))).toList());
  }

  /** The bytes of a summary of one view and one run of windows, as those of one other window. */
  static byte[] moved(ViewSummaries one, long window, int groups) {
    var envelope = new dev.magpie.summary.wire.Envelope('B', 1);
    var in = envelope.peek(one.toBytes());
    return envelope.wrap(out -> {
      for (int i = 0; i < 5; i++) out.writeSignedVarint(in.readSignedVarint());
      in.readSignedVarint();
      in.readVarint();
      out.writeSignedVarint(window);
      out.writeVarint(0);
      byte[] rest = in.readBytes(in.remaining() - 4);
      out.writeBytes(rest, 0, rest.length);
    });
  }

  static double median(Runnable work) {
    double[] ms = new double[5];
    for (int i = 0; i < ms.length; i++) {
      long start = cpu();
      work.run();
      ms[i] = (cpu() - start) / 1e6;
    }
    Arrays.sort(ms);
    return ms[2];
  }

  static double[] zipf(int count, double exponent) {
    double[] upTo = new double[count];
    for (int i = 0; i < count; i++) upTo[i] = (i == 0 ? 0 : upTo[i - 1]) + Math.pow(i + 1, -exponent);
    return upTo;
  }

  static int draw(double[] upTo) {
    return Math.min(upTo.length - 1, Math.abs(Arrays.binarySearch(upTo, RANDOM.nextDouble() * upTo[upTo.length - 1]) + 1));
  }

  static long cpu() { return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); }
}
