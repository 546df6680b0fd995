package dev.magpie.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Layout;
import java.util.HashMap;
import java.util.Map;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/**
 * What one node records in a window of the reference load: a sixteenth of its events, for the 16
 * shards of one row. They come in batches of 50 from one source, as in a cluster.
 */
@State(Scope.Benchmark)
public class Row {
  static final int EVENTS = 30_000_000 / 16;
  static final int SHARDS = 16;
  static final int REGIONS = Mix.REFERENCE.regions();
  static final int NAME_BYTES = 21;
  private static final int BATCH = 50;

  /** The script passes one seed to all benchmarks. */
  @Param("1")
  public long seed;

  final byte[] merchantBytes = new byte[EVENTS * NAME_BYTES];

  /** One object for each merchant, with its hash computed: the best case for a hash table. */
  final String[] merchants = new String[EVENTS];

  final byte[] shards = new byte[EVENTS];
  final byte[] regions = new byte[EVENTS];
  final long[] latencies = new long[EVENTS];

  @Setup
  public void generate() {
    Layout layout = Layout.of(10_000, 256, 16);
    Traffic.Generator event = new Traffic(Mix.REFERENCE, seed).generator(0);
    Map<String, String> known = new HashMap<>();
    for (int i = 0; i < EVENTS; i++) {
      if (i % BATCH == 0) {
        event.next();
      } else {
        event.next(event.sourceIndex());
      }
      merchants[i] = known.computeIfAbsent(event.merchant(), name -> name);
      System.arraycopy(merchants[i].getBytes(UTF_8), 0, merchantBytes, i * NAME_BYTES, NAME_BYTES);
      shards[i] = (byte) layout.columnOf(merchantBytes, i * NAME_BYTES, NAME_BYTES);
      regions[i] = (byte) event.regionIndex();
      latencies[i] = event.latencyUs();
    }
  }
}
