package dev.magpie.client;

import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.TemporaryCluster;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Run with the class path of cli/target/lib.
 *
 * <pre>
 * record FOLDER                        what record costs, with a node and without, and a file's size
 * return FOLDER SENDERS RATE FILES     senders find so many files each, while they send RATE in all
 * </pre>
 */
public final class SpoolTrials {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(10_000, 256, 16), "auto", "auto", 500, 8000, 60_000);
  private static final String[] MERCHANTS = new String[100_000];

  public static void main(String[] args) throws Exception {
    java.util.Arrays.setAll(MERCHANTS, i -> "acct_" + Integer.toHexString(i * 0x9E3779B1));
    boolean returning = args[0].equals("return");
    try (TemporaryCluster nodes = TemporaryCluster.create(returning ? 3 : 1, SETTINGS)) {
      nodes.cluster().setJavaOptions(List.of("-Xmx4g"));
      nodes.cluster().start();
      if (returning) {
        returning(nodes.cluster(), Path.of(args[1]), Integer.parseInt(args[2]), Integer.parseInt(args[3]), Integer.parseInt(args[4]));
      } else {
        for (int round = 0; round < 4; round++) {
          String url = nodes.cluster().urls().get(0).toString();
          record("no spool", url, null, 500_000, false);
          record("spool, connected", url, Path.of(args[1], "a" + round), 500_000, false);
          record("spool, cut off", "http://127.0.0.1:24999", Path.of(args[1], "b" + round), 500_000, false);
        }
        record("500 a second", "http://127.0.0.1:24999", Path.of(args[1], "c"), 500, false);
        record("500 a second, labels", "http://127.0.0.1:24999", Path.of(args[1], "d"), 500, true);
      }
    }
    System.exit(0);
  }

  private static String merchant(SplittableRandom random) {
    return MERCHANTS[(int) Math.pow(MERCHANTS.length, random.nextDouble()) - 1];
  }

  private static void record(String title, String url, Path spool, int rate, boolean labelled) throws Exception {
    var system = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    MagpieClient client = MagpieClient.builder("api", url).spool(spool).build();
    SplittableRandom random = new SplittableRandom(1);
    String[] names = new String[rate / 100];
    long cpu = system.getProcessCpuTime();
    long began = System.nanoTime();
    long inside = 0;
    for (int step = 1; step <= 600; step++) {
      java.util.Arrays.setAll(names, i -> merchant(random));
      long before = System.nanoTime();
      for (String name : names) {
        if (labelled) {
          Labels labels = Labels.of(Map.of("endpoint", "/e" + random.nextInt(30), "status", "" + (200 + random.nextInt(3))));
          client.record(name, "eu", random.nextInt(50_000), false, labels, random.nextInt(100_000), "USD");
        } else {
          client.record(name, "eu", random.nextInt(50_000));
        }
      }
      inside += System.nanoTime() - before;
      LockSupport.parkNanos(began + step * 10_000_000L - System.nanoTime());
    }
    ClientStats stats = client.closeAsync(Duration.ofSeconds(10)).get();
    double events = 6.0 * rate;
    long bytes = 0;
    if (stats.spooled() > 0) {
      try (Stream<Path> files = Files.walk(spool)) {
        bytes = files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
      }
    }
    System.out.printf("%-22s record %.0f ns, CPU %.0f ns, %.1f bytes, saved %d spooled %d lost %d%n", title, inside / events,
        (system.getProcessCpuTime() - cpu) / events, bytes / events, stats.saved(), stats.spooled(), stats.lost());
  }

  private static void returning(LocalCluster cluster, Path root, int senders, int rate, int files) throws Exception {
    // Each file has two seconds of one sender's events, from an hour ago. They are links to a hundred.
    SplittableRandom random = new SplittableRandom(1);
    List<Path> samples = new ArrayList<>();
    int perFile = 2 * rate / senders;
    Files.createDirectories(root.resolve("staged"));
    for (int i = 0; i < 100; i++) {
      Draft draft = new Draft().start(0);
      for (int e = 0; e < perFile; e++) {
        long timeMs = System.currentTimeMillis() - 3_600_000 + 2000L * e / perFile;
        draft.events.add(new Event(timeMs, merchant(random), "eu", random.nextInt(50_000)));
      }
      byte[] frame = draft.toFrame(new dev.magpie.protocol.BatchId("s", dev.magpie.protocol.BatchId.RAW, 0));
      samples.add(Files.write(root.resolve("sample" + i), new SpoolFile(frame, new byte[0]).toBytes()));
    }
    for (int s = 0; s < senders; s++) {
      Path folder = Files.createDirectory(root.resolve("staged/" + s));
      for (int f = 0; f < files; f++) {
        Path sample = samples.get(random.nextInt(100));
        Files.createLink(folder.resolve(SpoolName.fresh(perFile, (int) Files.size(sample)).text()), sample);
      }
      Files.setLastModifiedTime(folder, FileTime.fromMillis(0));
    }
    ClientThreads threads = new ClientThreads(6);
    List<String> urls = cluster.urls().stream().map(Object::toString).toList();
    List<MagpieClient> clients = new ArrayList<>();
    for (int s = 0; s < senders; s++) {
      clients.add(MagpieClient.builder("api-" + s, urls).threads(threads).spool(root.resolve("spool")).build());
    }
    for (int t = 0; t < 3; t++) {
      List<MagpieClient> own = clients.subList(t * senders / 3, (t + 1) * senders / 3);
      SplittableRandom draws = random.split();
      new Thread(() -> {
        for (long next = System.nanoTime(); ; LockSupport.parkNanos((next += 40_000_000) - System.nanoTime())) {
          for (MagpieClient client : own) {
            for (int e = 0; e < rate / senders / 25; e++) {
              client.record(merchant(draws), "eu", draws.nextInt(50_000));
            }
          }
        }
      }).start();
    }
    NodeApi reader = new NodeApi(cluster.urls().get(0));
    long window = System.currentTimeMillis() / 10_000 + 1;
    for (int seen = 0, after = 0; after < 2 && seen < 24; seen++, window++) {
      if (seen == 6) {
        for (int s = 0; s < senders; s++) {
          byte[] hash = java.security.MessageDigest.getInstance("SHA-256").digest(("api-" + s).getBytes());
          Path shared = Files.createDirectories(root.resolve("spool/java-" + java.util.HexFormat.of().formatHex(hash, 0, 8)));
          Files.move(root.resolve("staged/" + s), shared.resolve("0123456789abcdef"));
        }
        System.out.println("the backlog appears");
      }
      Thread.sleep(Math.max(0, (window + 1) * 10_000 - System.currentTimeMillis()));
      Optional<WindowResult> result;
      while ((result = reader.result(window)).isEmpty()) {
        Thread.sleep(10);
      }
      long lateMs = System.currentTimeMillis() - result.get().endMs();
      ClientStats all = clients.stream().map(MagpieClient::stats).reduce(ClientStats.NONE, ClientStats::plus);
      System.out.printf("after %4d ms, %s, cut short %s, live %d, redated %d, spooled %d, lost %d%n", lateMs, result.get().status(),
          result.get().cutShort(), result.get().events() - result.get().redatedEvents(), result.get().redatedEvents(), all.spooled(), all.lost());
      after += seen >= 6 && all.spooled() == 0 ? 1 : 0;
    }
  }
}
