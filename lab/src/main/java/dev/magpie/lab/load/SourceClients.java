package dev.magpie.lab.load;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.magpie.client.BatchListener;
import dev.magpie.client.ClientStats;
import dev.magpie.client.ClientThreads;
import dev.magpie.client.MagpieClient;
import dev.magpie.client.http.Keyring;
import dev.magpie.lab.load.Punctuality.SenderClock;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A real client for each source, all on a few threads. */
public final class SourceClients implements AutoCloseable {
  /** All send at a window's end, and the result waits for the last. Real ones do not take turns. */
  private static final int SOURCES_PER_THREAD = 600;

  private static final long MIN_BUFFER_BYTES = 64 << 10;
  private static final long CONNECT_WITHIN_MS = 15_000;
  private static final int CONNECTS_AT_ONCE = 200;
  private static final int POLL_MS = 2;
  private static final int SPARE_FILES = 64;

  private final List<String> urls;
  private final @Nullable String clusterId;
  private final Duration batchInterval;
  private final BatchListener listener;
  private final ClientThreads threads;
  // For senders that stall, so that they hold up no other.
  private @Nullable ClientThreads stallingThread;
  private final List<MagpieClient> clients = new ArrayList<>();
  private final long connectDeadline =
      System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(CONNECT_WITHIN_MS);

  public SourceClients(
      List<URI> nodes,
      @Nullable String clusterId,
      int sources,
      Duration batchInterval,
      BatchListener listener) {
    checkOpenFiles(sources);
    urls = nodes.stream().map(URI::toString).toList();
    this.clusterId = clusterId;
    this.batchInterval = batchInterval;
    this.listener = listener;
    int most = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    threads = new ClientThreads(Math.min(most, 1 + sources / SOURCES_PER_THREAD));
  }

  /** A source without a connection would hold its events until others end, and so misdate them. */
  private static void checkOpenFiles(int sources) {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix) {
      long limit = unix.getMaxFileDescriptorCount();
      long needed = unix.getOpenFileDescriptorCount() + sources + SPARE_FILES;
      if (limit > 0 && needed > limit) {
        throw new IllegalArgumentException(
            "%d sources need %d open files, and the limit is %d. Raise it with ulimit -n, or share them among several runs of load with --part"
                .formatted(sources, needed, limit));
      }
    }
  }

  /**
   * Adds a source with this share of the fleet's events. Together they may buffer a quarter of the
   * heap. They connect a few hundred at a time, to stay within a node's listen queue.
   */
  MagpieClient add(String source, double share, SenderClock clock, LongSupplier recordedUntilMs)
      throws InterruptedException {
    if (clients.size() >= CONNECTS_AT_ONCE) {
      awaitConnected(clients.get(clients.size() - CONNECTS_AT_ONCE));
    }
    long bufferBytes = (long) (share * Runtime.getRuntime().maxMemory() / 4);
    MagpieClient client =
        Keyring.client(source, urls)
            .cluster(clusterId)
            .threads(clock.stallMs() > 0 ? stallingThread() : threads)
            .clock(clock)
            .recordedUntil(recordedUntilMs)
            .batchInterval(batchInterval)
            .listener(listener)
            .bufferBytes(Math.max(MIN_BUFFER_BYTES, bufferBytes))
            .build();
    clients.add(client);
    return client;
  }

  private ClientThreads stallingThread() {
    if (stallingThread == null) {
      stallingThread = new ClientThreads(1);
    }
    return stallingThread;
  }

  /** Gives up after some seconds: the clients then buffer, and go on trying. */
  void awaitConnected() throws InterruptedException {
    for (MagpieClient client : clients) {
      awaitConnected(client);
    }
  }

  private void awaitConnected(MagpieClient client) throws InterruptedException {
    while (client.node().isEmpty() && System.nanoTime() < connectDeadline) {
      Thread.sleep(POLL_MS);
    }
  }

  public int size() {
    return clients.size();
  }

  public ClientStats stats() {
    return clients.stream().map(MagpieClient::stats).reduce(ClientStats.NONE, ClientStats::plus);
  }

  /** Waits this long at most for the last receipts, and disconnects. */
  public ClientStats finish(Duration timeout) {
    List<CompletableFuture<ClientStats>> closing =
        clients.stream().map(client -> client.closeAsync(timeout)).toList();
    return closing.stream()
        .map(CompletableFuture::join)
        .reduce(ClientStats.NONE, ClientStats::plus);
  }

  @Override
  public void close() {
    finish(Duration.ZERO);
    threads.close();
    if (stallingThread != null) {
      stallingThread.close();
    }
  }
}
