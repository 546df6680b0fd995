package dev.magpie.server.api.metrics;

import dev.magpie.protocol.Receipt;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Counts and times the receipts that a node gives: once a batch, never per event. Thread-safe. */
public final class Acks {
  private final LongAdder events = new LongAdder();
  private final Histogram seconds =
      Histogram.builder()
          .name("magpie_ack_duration_seconds")
          .help("From taking a batch up to its receipt.")
          .classicOnly()
          .classicUpperBounds(0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5)
          .withoutExemplars()
          .build();

  public CompletableFuture<Receipt> watch(CompletableFuture<Receipt> saving, long beganNanos) {
    return saving.thenApply(
        receipt -> {
          seconds.observe((System.nanoTime() - beganNanos) / 1e9);
          events.add(receipt.saved());
          return receipt;
        });
  }

  public void writeTo(Page page) {
    page.add(seconds.collect());
    page.counter(
        "acked_events", "Events in this node's receipts, those of retries too.", events.sum());
  }
}
