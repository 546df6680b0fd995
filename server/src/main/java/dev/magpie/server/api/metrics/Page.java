package dev.magpie.server.api.metrics;

import com.google.common.io.CountingOutputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The answer to one scrape. Figures are read when it is written, so that they cost nothing between
 * scrapes. Labels are given as names and values in turn, and a value may be any text.
 */
public final class Page {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final String PREFIX = "magpie_";

  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final List<MetricSnapshot> others = new ArrayList<>();

  public void gauge(String name, String help, double value, String... labels) {
    gauges
        .computeIfAbsent(name, first -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(GaugeDataPointSnapshot.builder().value(value).labels(Labels.of(labels)).build());
  }

  /** Exact up to 2^53. */
  public void gauge(String name, String help, long value, String... labels) {
    gauge(name, help, (double) value, labels);
  }

  public void flag(String name, String help, boolean value, String... labels) {
    gauge(name, help, value ? 1 : 0, labels);
  }

  /** The name gets {@code _total} added. */
  public void counter(String name, String help, long value, String... labels) {
    counters
        .computeIfAbsent(name, first -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder()
                .value((double) value)
                .labels(Labels.of(labels))
                .build());
  }

  void add(MetricSnapshot snapshot) {
    others.add(snapshot);
  }

  public byte[] toBytes() {
    List<MetricSnapshot> all = new ArrayList<>(others);
    gauges.values().forEach(gauge -> all.add(gauge.build()));
    counters.values().forEach(counter -> all.add(counter.build()));
    MetricSnapshots snapshots = new MetricSnapshots(all);
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    try {
      // With thousands of regions it has 10 MB, and a buffer that grows would take thrice as much.
      CountingOutputStream size = new CountingOutputStream(OutputStream.nullOutputStream());
      writer.write(size, snapshots);
      byte[] text = new byte[Math.toIntExact(size.getCount())];
      writer.write(new ByteBufOutputStream(Unpooled.wrappedBuffer(text).clear()), snapshots);
      return text;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
