package dev.magpie.server.result.baseline;

import dev.magpie.protocol.Change;
import dev.magpie.protocol.Labels;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.EventColumns;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewRecorder;
import dev.magpie.summary.view.ViewSummaries;
import dev.magpie.summary.view.WindowRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Payments with 200 endpoints, whose sizes follow Zipf's law. Each endpoint has a median of its
 * own, from 5 ms to a second, a heavy tail, and a share of failures. Every seventh also has a
 * cache.
 */
final class LabelledTraffic {
  static final int ENDPOINTS = 200;
  private static final List<String> NETWORKS = List.of("visa", "visa", "visa", "mc", "mc", "amex");

  /** One event, for an incident to change. */
  static final class Payment {
    final Map<String, String> labels = new HashMap<>();
    int endpoint;
    long latencyUs;
    long amount;
    boolean failed;
    boolean dropped;

    boolean has(String key, String value) {
      return value.equals(labels.get(key));
    }
  }

  final SplittableRandom dice;
  LabelBaseline baseline = new LabelBaseline(10_000);
  List<View> views = List.of(View.LABELS);
  boolean mayLackEvents;
  long backlog;
  long window = 1000;
  List<Payment> last = List.of();
  final double[] mediansUs = new double[ENDPOINTS];
  private final double[] shares = new double[ENDPOINTS];

  LabelledTraffic(long seed) {
    dice = new SplittableRandom(seed);
    Arrays.setAll(mediansUs, i -> 5000 * Math.pow(200, dice.nextDouble()));
    Arrays.setAll(shares, i -> Math.pow(i + 1, -1.5));
    Arrays.parallelPrefix(shares, Double::sum);
  }

  /** As a new publisher does. */
  void readBaselineBack() {
    byte[] bytes = baseline.bytes();
    baseline = new LabelBaseline(10_000);
    baseline.load(bytes);
  }

  List<Change> run(int windows, int events, Consumer<Payment> incident) {
    return IntStream.range(0, windows)
        .mapToObj(i -> next(events, incident))
        .flatMap(List::stream)
        .toList();
  }

  List<Change> next(int events, Consumer<Payment> incident) {
    WindowRows rows = rowsOf(++window, events, incident);
    baseline.expect(window, last.size(), WindowQuality.of(mayLackEvents, backlog, last.size()));
    baseline.observe(window, rows);
    return baseline.findings();
  }

  WindowRows rowsOf(long itsWindow, int events, Consumer<Payment> incident) {
    List<Payment> payments = new ArrayList<>(Stream.generate(this::draw).limit(events).toList());
    payments.forEach(incident);
    payments.removeIf(payment -> payment.dropped);
    last = payments;
    return WindowRows.of(summaryOf(payments, itsWindow, 0, 1), itsWindow, views);
  }

  /** Two groups count the payments, each by itself. */
  List<Change> next(List<Payment> first, List<Payment> second) {
    ViewSummaries both =
        ViewSummaries.merge(
            List.of(summaryOf(first, ++window, 0, 2), summaryOf(second, window, 1, 2)));
    baseline.expect(window, first.size() + second.size(), WindowQuality.WHOLE);
    baseline.observe(window, WindowRows.of(both, window, views));
    return baseline.findings();
  }

  private ViewSummaries summaryOf(List<Payment> payments, long itsWindow, int shard, int shards) {
    ViewRecorder recorder = new ViewRecorder(views);
    recorder.add(new Columns(payments));
    return recorder.summarize(itsWindow, ShardSet.of(shard), shards);
  }

  private Payment draw() {
    Payment payment = new Payment();
    int found = Arrays.binarySearch(shares, dice.nextDouble() * shares[ENDPOINTS - 1]);
    int endpoint = found < 0 ? -found - 1 : found;
    double tail = dice.nextInt(50) == 0 ? 3 * Math.pow(1 - dice.nextDouble(), -1 / 1.5) : 1;
    double cache = endpoint % 7 == 6 && dice.nextBoolean() ? 0.02 : 1;
    payment.endpoint = endpoint;
    payment.latencyUs =
        (long) (mediansUs[endpoint] * Math.exp(dice.nextGaussian() / 2) * tail * cache);
    payment.failed = dice.nextDouble() < 0.002 * (endpoint % 10);
    payment.amount = dice.nextInt(20_000);
    payment.labels.put("endpoint", "/e" + endpoint);
    payment.labels.put("version", "v41");
    payment.labels.put("network", NETWORKS.get(dice.nextInt(NETWORKS.size())));
    payment.labels.put("status", payment.failed ? "500" : dice.nextInt(20) == 0 ? "402" : "200");
    return payment;
  }

  private record Columns(List<Payment> payments) implements EventColumns {
    @Override
    public int size() {
      return payments.size();
    }

    @Override
    public String source() {
      return "api";
    }

    @Override
    public long latencyUs(int event) {
      return payments.get(event).latencyUs;
    }

    @Override
    public BitSet failed() {
      BitSet failed = new BitSet();
      IntStream.range(0, size()).filter(i -> payments.get(i).failed).forEach(failed::set);
      return failed;
    }

    @Override
    public BitSet leftOut() {
      return new BitSet();
    }

    @Override
    public Column<byte[]> labels() {
      return Column.of(
          IntStream.range(0, size()).toArray(), i -> Labels.of(payments.get(i).labels).toBytes());
    }

    @Override
    public Column<String> regions() {
      return Column.of(new int[size()], i -> "eu");
    }

    @Override
    public Column<String> merchants() {
      return Column.of(new int[size()], i -> "m");
    }

    @Override
    public Column<String> units() {
      return Column.of(new int[size()], i -> "USD");
    }

    @Override
    public long amount(int event) {
      return payments.get(event).amount;
    }
  }
}
