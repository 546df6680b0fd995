package dev.magpie.peer.driver;

import dev.magpie.client.ClientThreads;
import dev.magpie.client.MagpieClient;
import dev.magpie.client.Outcome;
import dev.magpie.client.http.Keyring;
import dev.magpie.lab.load.Part;
import dev.magpie.lab.load.WallClock;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.peer.wire.Wire;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The loop is open: a thread that falls behind catches up, and the delay counts in the acks. */
@Command(name = "send", description = "Sends one machine's part of the load.")
final class Send implements Callable<Integer> {
  private static final long LAST_ACKS_MS = 3_000;
  private static final int PAUSE_EVERY_SOURCES = 10;

  /** {@code NOWHERE} measures what making up the events costs. */
  enum Target {
    MAGPIE,
    EVENTS,
    BATCHES,
    NOWHERE
  }

  @Mixin Workload load = new Workload();

  @Option(names = "--target", required = true)
  Target target = Target.NOWHERE;

  @Option(names = "--part", description = "As 1/3.")
  String part = "1/1";

  @Option(names = "--threads", description = "How many make up events.")
  int threads = 1;

  @Option(names = "--measure", arity = "2", description = "From when to when acks are timed.")
  long[] measuredMs = {0, Long.MAX_VALUE};

  @Option(names = "--url", split = ",", description = "Magpie's nodes.")
  List<String> urls = List.of();

  @Option(names = "--settings", description = "The folder with producer.properties.")
  Path settings = Path.of(".");

  // With six producers in place of 6,000, the peer took 2.37 CPU seconds a million events instead
  // of 6.83. Off, since 6,000 separate servers cannot share a producer. Turn it on to compare with
  // the peer at its cheapest. See journal/decisions/testing/peer.md, and for those figures
  // journal/measurements/flink-beside-0-2.md.
  @Option(names = "--shared", description = "A producer for each thread, not for each source.")
  boolean shared;

  @Option(names = "--batch-ms", description = "The batch interval; else that of Magpie's client.")
  long batchMs = MagpieClient.DEFAULT_BATCH_INTERVAL.toMillis();

  @Option(names = "--set-apart", description = "How many of the last sources it leaves out.")
  int setApart;

  @Option(names = "--first-source", description = "It leaves out those before this one.")
  int firstSource;

  private final LongAdder generated = new LongAdder();
  private final LongAccumulator lagMs = new LongAccumulator(Math::max, 0);

  private record Lane(Workload.Source source, Sender sender) {}

  @Override
  public Integer call() throws Exception {
    Traffic traffic = load.traffic();
    Acks acks = new Acks(measuredMs[0], measuredMs[1], batchMs);
    Part mine = Part.parse(part);
    List<Callable<Void>> players = new ArrayList<>();
    for (int thread = 0; thread < threads; thread++) {
      int first = firstSource + mine.number() - 1 + thread * mine.count();
      int[] sources =
          IntStream.iterate(
                  first, i -> i < load.sources - setApart, i -> i + threads * mine.count())
              .toArray();
      players.add(() -> play(connect(traffic, sources, acks)));
    }
    // An overloaded side must still report, so the players get no more time than the acks.
    long deadlineMs = load.toMs + LAST_ACKS_MS;
    boolean finished = true;
    for (Future<Void> player :
        Executors.newCachedThreadPool()
            .invokeAll(players, deadlineMs - System.currentTimeMillis(), TimeUnit.MILLISECONDS)) {
      if (player.isCancelled()) {
        finished = false;
      } else {
        player.get();
      }
    }
    WallClock.sleepUntil(deadlineMs);
    System.out.println(
        Json.MAPPER.writeValueAsString(
            Map.of(
                "all_acked",
                finished && acks.events() == generated.sum(),
                "acked",
                acks.events(),
                "batch_ms",
                batchMs,
                "lag_ms",
                lagMs.get(),
                "ack_ms",
                acks.times())));
    return 0;
  }

  private List<Lane> connect(Traffic traffic, int[] sources, Acks acks)
      throws IOException, InterruptedException {
    List<Sender> senders =
        switch (target) {
          case MAGPIE -> magpieClients(traffic, sources, acks);
          case EVENTS, BATCHES -> kafkaClients(sources, acks);
          case NOWHERE -> IntStream.of(sources).<Sender>mapToObj(i -> (t, m, r, l) -> {}).toList();
        };
    return IntStream.range(0, sources.length)
        .mapToObj(i -> new Lane(load.new Source(traffic, sources[i]), senders.get(i)))
        .toList();
  }

  private List<Sender> magpieClients(Traffic traffic, int[] sources, Acks acks)
      throws InterruptedException {
    ClientThreads io = new ClientThreads(1);
    List<Sender> senders = new ArrayList<>();
    for (int source : sources) {
      MagpieClient client =
          Keyring.client(traffic.sourceName(source), urls)
              .batchInterval(Duration.ofMillis(batchMs))
              .threads(io)
              .listener(
                  (batch, outcome) -> {
                    if (outcome instanceof Outcome.Saved) {
                      acks.add(batch.size(), batch.earliestMs(), batch.tookMs());
                    }
                  })
              .build();
      senders.add(client::record);
      // Keeps the nodes' listen queues from overflowing.
      Thread.sleep(senders.size() % PAUSE_EVERY_SOURCES == 0 ? PAUSE_EVERY_SOURCES : 0);
    }
    return senders;
  }

  private List<Sender> kafkaClients(int[] sources, Acks acks) throws IOException {
    Properties config = Wire.settings(settings, "producer");
    List<Producer<byte[], byte[]>> producers = new ArrayList<>();
    while (producers.size() < (shared ? 1 : sources.length)) {
      producers.add(new KafkaProducer<>(config));
    }
    List<Sender> senders = new ArrayList<>();
    for (int source : sources) {
      Producer<byte[], byte[]> producer = producers.get(senders.size() % producers.size());
      int partitions = producer.partitionsFor(Wire.EVENTS_TOPIC).size();
      KafkaSender.Link link = new KafkaSender.Link(producer, source, partitions, acks);
      senders.add(
          target == Target.EVENTS ? new KafkaSender.Events(link) : new KafkaSender.Batches(link));
    }
    return senders;
  }

  private @Nullable Void play(List<Lane> lanes) throws InterruptedException {
    System.err.println("connected " + (load.fromMs - System.currentTimeMillis()) + " ms early");
    for (long tickMs = load.fromMs; tickMs < load.toMs; tickMs += Workload.TICK_MS) {
      // At the tick's start, so that the generator does not make a window's last events late.
      long lateMs = WallClock.sleepUntil(tickMs);
      lagMs.accumulate(tickMs >= measuredMs[0] ? lateMs : 0);
      long events = 0;
      for (Lane lane : lanes) {
        events += lane.source.play(tickMs, lane.sender);
        lane.sender.ticked(tickMs);
      }
      generated.add(events);
    }
    lanes.forEach(lane -> lane.sender.flush());
    return null;
  }
}
