package dev.magpie.server.api.metrics;

import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/**
 * The usual figures of a JVM, set up by the first scrape. Those of threads are left out, since the
 * library stops every thread to look for deadlocks.
 */
public final class Jvm {
  private static final PrometheusRegistry REGISTRY = new PrometheusRegistry();

  static {
    JvmBufferPoolMetrics.builder().register(REGISTRY);
    JvmGarbageCollectorMetrics.builder().register(REGISTRY);
    JvmMemoryMetrics.builder().register(REGISTRY);
    ProcessMetrics.builder().register(REGISTRY);
  }

  private Jvm() {}

  public static void writeTo(Page page) {
    REGISTRY.scrape().forEach(page::add);
  }
}
