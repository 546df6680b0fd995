package dev.magpie.server.engine.storage;

import com.google.common.reflect.Reflection;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.FlushSchedule;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.engine.storage.bookie.StorageFolder;
import dev.magpie.server.engine.storage.bookie.StorageNode;
import dev.magpie.server.engine.storage.bookie.StorageSettings;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures storage alone: five nodes in one process, of which four append to four logs each on
 * every beat. It prints the CPU time and the wake-ups of each kind of thread. See
 * journal/decisions/storage/storage-cpu.md.
 *
 * <p>The arguments are an empty folder, the bytes of an entry (0 for idle logs), the microseconds
 * that a group takes to make one, and the {@link StorageEngine}.
 */
final class StorageBench {
  private static final int NODES = 5;
  private static final int LOGS_EACH = 4;
  private static final int FIRST_PORT = 7900;
  private static final int SECONDS = 10;

  private record Use(long nanos, long wakeUps) {
    Use plus(Use other) {
      return new Use(nanos + other.nanos, wakeUps + other.wakeUps);
    }

    @Override
    public String toString() {
      return nanos / 1_000_000 / SECONDS + "/" + wakeUps / SECONDS;
    }
  }

  private StorageBench() {}

  public static void main(String[] args) throws Exception {
    List<LedgerLogStore> stores = startNodes(Path.of(args[0]), StorageEngine.valueOf(args[3]));
    byte[] entry = new byte[Integer.parseInt(args[1])];
    new Random().nextBytes(entry);
    Queue<Long> delays = new ConcurrentLinkedQueue<>();
    for (int node = 1; node < NODES; node++) {
      List<LogWriter> writers = new ArrayList<>();
      for (int log = 0; log < LOGS_EACH; log++) {
        writers.add(StorageCluster.takeOver(stores.get(node), node + "-" + log, 1));
      }
      Threads.daemon("groups", () -> beat(writers, entry, Long.parseLong(args[2]), delays)).start();
    }
    Thread.sleep(SECONDS * 1000);
    delays.clear();
    Map<String, Use> used = new TreeMap<>();
    addUse(used, -1);
    Thread.sleep(SECONDS * 1000);
    addUse(used, 1);
    System.out.printf(
        "millicores/wake-ups %s, an append takes %.1f ms, %s%n",
        used.values().stream().reduce(Use::plus).orElseThrow(),
        delays.stream().mapToLong(nanos -> nanos).average().orElse(0) / 1e6,
        used);
    Runtime.getRuntime().halt(0);
  }

  private static List<LedgerLogStore> startNodes(Path folder, StorageEngine engine)
      throws Exception {
    SortedMap<String, Member> members = new TreeMap<>();
    for (int i = 0; i < NODES; i++) {
      String id = "n" + i;
      String address = "127.0.0.1:" + (FIRST_PORT + i);
      members.put(
          id, new Member(id, id, null, Set.of(Role.STORAGE), "", "", address, Availability.READY));
    }
    ClusterView view = new ClusterView(members, members.keySet(), new TreeMap<>(), Guidance.NONE);
    Directory directory = Reflection.newProxy(Directory.class, (proxy, method, none) -> view);
    MemoryDocuments documents = new MemoryDocuments();
    LogSettings settings = new LogSettings(4, LogSettings.SEGMENT_BYTES, log -> Duration.ofDays(1));
    List<LedgerLogStore> stores = new ArrayList<>();
    for (String id : members.keySet()) {
      LedgerLogStore store =
          LedgerLogStore.embedded(
              id,
              "bench",
              directory,
              documents,
              settings,
              node -> CompletableFuture.completedFuture(null));
      int port = FIRST_PORT + stores.size();
      StorageNode.start(
          store,
          new StorageFolder(
              new StorageSettings(
                  folder.resolve(id),
                  "127.0.0.1",
                  port,
                  Long.MAX_VALUE,
                  Duration.ofDays(1),
                  engine,
                  Set.of(),
                  System::nanoTime)));
      stores.add(store);
    }
    for (LedgerLogStore store : stores) {
      StorageCluster.await(
          () -> members.keySet().stream().allMatch(id -> store.health().of(id).isFit()));
    }
    return stores;
  }

  private static void beat(List<LogWriter> writers, byte[] entry, long micros, Queue<Long> delays) {
    long period = FlushSchedule.PERIOD_MS * 1_000_000;
    while (entry.length > 0) {
      LockSupport.parkNanos(period - Math.floorMod(System.nanoTime(), period));
      for (LogWriter writer : writers) {
        LockSupport.parkNanos((long) (2000 * micros * Math.random()));
        long began = System.nanoTime();
        writer
            .append(entry, FlushSchedule.entryWaitMs(began / 1_000_000))
            .thenRun(() -> delays.add(System.nanoTime() - began));
      }
    }
  }

  private static void addUse(Map<String, Use> used, int sign) throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        String name = Files.readString(thread.resolve("comm")).replaceAll("[-\\d\\s]+$", "");
        if (name.matches("(?i)(log|bookie|storage|force).*")) {
          String[] fields = Files.readString(thread.resolve("schedstat")).trim().split(" ", -1);
          Use use = new Use(sign * Long.parseLong(fields[0]), sign * Long.parseLong(fields[2]));
          used.merge(name, use, Use::plus);
        }
      }
    }
  }
}
