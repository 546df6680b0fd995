package dev.magpie.server.storage.bookie;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.bookie.BookKeeperServerStats;
import org.apache.bookkeeper.stats.Gauge;
import org.apache.bookkeeper.stats.NullStatsLogger;

/** How much of the finished files is in use, which BookKeeper tells only to its statistics. */
final class FileUse extends NullStatsLogger {
  private final Map<String, Gauge<?>> gauges = new ConcurrentHashMap<>();

  @Override
  public <T extends Number> void registerGauge(String name, Gauge<T> gauge) {
    gauges.put(name, gauge);
  }

  /** As of the last collection. If so, a rewrite as a rule frees more than it writes. */
  boolean isMostlyGarbage() {
    return read(BookKeeperServerStats.ENTRY_LOG_SPACE_BYTES)
        > 2 * read(BookKeeperServerStats.ACTIVE_ENTRY_LOG_SPACE_BYTES);
  }

  private long read(String name) {
    Gauge<?> gauge = gauges.get(name);
    return gauge == null ? 0 : gauge.getSample().longValue();
  }
}
