package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.bridge.Counts;
import dev.magpie.cli.e2e.LossyProxy.Fate;
import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.Secrets;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** Real bridges between a real broker and a cluster. Each event is unique, and a replay judges. */
@EndToEnd
@SuppressWarnings("NullAway.Init")
class KafkaBridgeIT {
  private static final String TOPIC = "requests";
  private static final TopicPartition FIRST = new TopicPartition(TOPIC, 0);
  private static final String MARK_PREFIX = "magpie1 ";
  private static final List<String> BAD =
      List.of("", "{", "[]", "{\"time_ms\":\"1\"}", jsonOf(new Event(1, "m", "mars", 1)));

  @TempDir private Path folder;
  private Rig rig;
  private String group = "magpie-requests";
  private Broker broker;
  private LossyProxy proxy;
  private Path logs;
  private String url;
  private long firstWindow;
  private final List<Process> bridges = new ArrayList<>();
  private final List<Event> expected = new ArrayList<>();
  private long serial;
  private int badRecords;

  @BeforeEach
  void start(TestInfo test) throws Exception {
    Path kept = Files.createDirectories(Path.of("target", "kafka-logs"));
    logs = Files.createTempDirectory(kept, test.getTestMethod().orElseThrow().getName());
    // At this spread a batch is split, so it can be saved in part.
    rig = new Rig(3, 4);
    broker = new Broker(folder, logs.resolve("broker.log"));
    proxy = new LossyProxy(rig.cluster.nodes());
    url = proxy.url();
    rig.cluster.start();
    firstWindow = rig.now() - 1;
    byte[] regions = Json.toBytes(Map.of("regions", List.of("eu", "us"), "fixed", true));
    eventually(() -> rig.node(1).api().send("PUT", "/v1/regions", regions));
  }

  @AfterEach
  void stop() throws IOException {
    bridges.forEach(Process::destroyForcibly);
    try (Rig cluster = rig;
        Broker kafka = broker) {
      proxy.close();
    }
  }

  @Test
  void eachCommittedRecordIsSavedOnceThroughKillsAPauseAndRebalances() throws Exception {
    broker.createTopic(TOPIC, 4, Map.of());
    broker.createTopic("bad", 1, Map.of());
    Object[] options = {"--dead-letter-topic", "bad"};
    AtomicBoolean producing = new AtomicBoolean(true);
    CompletableFuture<Void> traffic =
        CompletableFuture.runAsync(() -> transact(producing), task -> new Thread(task).start());
    try {
      withholdAnAnswerAndSignal(() -> bridge(options), "KILL");
      awaitMembers(0);
      Process bridge = withholdAnAnswerAndSignal(() -> bridge(options), "STOP");
      Process second = bridge(options);
      awaitProgress();
      signal(bridge, "CONT");
      awaitMembers(2);

      long seed = new Random().nextLong();
      System.out.println("KafkaBridgeIT has the seed " + seed);
      Random random = new Random(seed);
      for (int round = 0; round < 2; round++) {
        Process next = bridge(options);
        awaitMembers(3);
        awaitProgress();
        Thread.sleep(random.nextInt(100));
        second.destroyForcibly().waitFor();
        second = next;
        awaitMembers(2);
      }
      rig.node(2).kill();
      awaitProgress();
      rig.cluster.start();
      producing.set(false);
      traffic.join();

      // The bridges must outlive their broker, which dies while they have a saved batch to commit.
      int unanswered = proxy.unanswered.size();
      proxy.fate = () -> Fate.RESET;
      produce("during", 200);
      eventually(() -> assertThat(proxy.unanswered).hasSizeGreaterThan(unanswered));
      broker.crashAndRestart(TOPIC, 4);
      proxy.fate = () -> Fate.PASS;
      produce("after", 200);
      awaitCounts(new Counts(expected.size(), badRecords, 0));
      assertThat(List.of(bridge, second)).allMatch(Process::isAlive);
    } finally {
      producing.set(false);
    }

    assertSavedOnce();
    assertThat(
            broker.read("bad").stream()
                .map(copy -> new String(copy.headers().lastHeader("magpie.origin").value(), UTF_8))
                .collect(toSet()))
        .hasSize(badRecords);
    assertThat(Json.read(Cli.ok(arguments("--counts")).out().getBytes(UTF_8), Counts.class))
        .isEqualTo(new Counts(expected.size(), badRecords, 0));
  }

  @Test
  void aBatchThatIsCompactedBeforeItsRetryNeitherRepeatsNorHidesRecords() throws Exception {
    broker.createTopic(
        TOPIC,
        1,
        Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
    produce("old", 100);
    withholdAnAnswerAndSignal(() -> bridge(), "KILL");
    assertThat(mark().path("end").asLong()).isEqualTo(100);

    produce("old", 50);
    eventually(
        () -> {
          produce("roll" + serial, 1);
          assertThat(broker.read(TOPIC).get(0).offset()).isEqualTo(50);
        });
    Process bridge = bridge();

    // The retry lacks 50 records, so the count does too. They were saved by the first try.
    awaitCounts(new Counts(expected.size() - 50, 0, 0));
    assertSavedOnce();
    bridge.destroy();
    bridge.waitFor();
    assertThat(mark().path("end")).isEqualTo(mark().path("offset"));
  }

  @Test
  void aRefusedRegionStaysSetAsideWhenItsBatchIsRetried() throws Exception {
    broker.createTopic(TOPIC, 1, Map.of());
    try (Producer<String, String> producer = broker.producer(Map.of())) {
      BAD.forEach(value -> producer.send(new ProducerRecord<>(TOPIC, value)));
    }
    produce("a", 30);
    withholdAnAnswerAndSignal(() -> bridge(), "KILL");
    bridge();

    awaitCounts(new Counts(30, BAD.size(), 0));
    assertSavedOnce();
  }

  @Test
  void aRecordIsSavedOrSetAsideWhateverAPausedBridgeSendsLater() throws Exception {
    broker.createTopic(TOPIC, 1, Map.of());
    try (Producer<String, String> producer = broker.producer(Map.of())) {
      for (int i = 0; i < 40; i++) {
        producer.send(new ProducerRecord<>(TOPIC, jsonOf(new Event(1, "m" + i, "mars", 0))));
      }
    }
    produce("a", 1);
    Process bridge = bridge();
    awaitCounts(new Counts(1, 40, 0));
    bridge.destroy();
    bridge.waitFor();

    // The region is now allowed, and the try that was refused arrives once more.
    byte[] regions = Json.toBytes(Map.of("regions", List.of("eu", "us", "mars"), "fixed", true));
    eventually(() -> rig.node(1).api().send("PUT", "/v1/regions", regions));
    String request = new String(proxy.refused.get(0), UTF_8);
    String lateAnswer = finalAnswer("/v1/events", request.substring(request.indexOf('{')));
    assertSavedOnce();
    assertThat(lateAnswer).isEqualTo("409");

    // One bridge's withdrawal wins in one group, and another's try in the other three.
    produce("b", 40);
    long now = System.currentTimeMillis();
    List<Event> planned = expected.subList(1, 41);
    ObjectNode plan = ((ObjectNode) mark()).put("end", 81).put("sequence", now);
    ObjectNode batch = plan.deepCopy().put("source", "kafka:requests:0");
    batch.set("events", Json.MAPPER.valueToTree(planned.subList(0, 1)));
    assertThat(finalAnswer("/v1/withdrawals", batch.toString())).isEqualTo("{\"saved\":[]}");
    batch.set("events", Json.MAPPER.valueToTree(planned));
    assertThat(finalAnswer("/v1/events", batch.toString())).isEqualTo("409");
    commit(plan);
    bridge();

    awaitCounts(new Counts(41, 40, 0));
    assertSavedOnce();
  }

  @Test
  void aBatchThatIsTooLargeForTheNodesIsSavedOnceInHalves() throws Exception {
    rig.cluster.stop();
    rig.cluster.setJavaOptions(List.of("-Xmx200m", "-XX:TieredStopAtLevel=1"));
    rig.cluster.start();
    broker.createTopic(TOPIC, 1, Map.of());
    // JSON takes six bytes for each of these, so even the withdrawal is too large.
    String padding = String.valueOf((char) 1).repeat(120);
    try (Producer<String, String> producer = broker.producer(Map.of())) {
      for (int i = 0; i < 5000; i++) {
        expected.add(new Event(System.currentTimeMillis(), padding + i, "eu", i));
        producer.send(new ProducerRecord<>(TOPIC, jsonOf(expected.get(i))));
      }
    }
    sendAllInOnePlan();

    assertSavedOnce();
  }

  @Test
  void aBacklogWhoseLabelsFillSeveralBatchesKeepsThemAndItsAmounts() throws Exception {
    broker.createTopic(TOPIC, 1, Map.of());
    try (Producer<String, String> producer = broker.producer(Map.of())) {
      for (int i = 0; i < 5000; i++) {
        String id = "%0120d".formatted(i);
        Labels labels = Labels.of(Map.of("a", id, "b", id, "c", id, "d", id));
        expected.add(nextEvent().describedBy(labels, new Amount(100, "USD")));
        producer.send(new ProducerRecord<>(TOPIC, jsonOf(expected.get(i))));
      }
    }
    sendAllInOnePlan();

    long last = rig.now() + 1;
    rig.awaitPublished(last);
    String replay = LabelsIT.get(rig, "/v1/replay?format=json&from=" + firstWindow + "&to=" + last);
    List<Event> saved = new ArrayList<>(LabelsIT.inJson(replay));
    saved.sort(Comparator.comparingLong(Event::latencyUs));
    assertThat(saved).isEqualTo(expected);
  }

  /** A plan spans all 5,000 records, however the consumer happens to fetch them. */
  private void sendAllInOnePlan() throws Exception {
    long now = System.currentTimeMillis();
    ObjectNode plan = Json.MAPPER.createObjectNode().put("offset", 0).put("end", 5000);
    plan.put("session", BatchId.TIMED + "large").put("sequence", now).put("refused", "");
    plan.set("counts", Json.MAPPER.valueToTree(new Counts(0, 0, 0)));
    broker
        .admin
        .alterConsumerGroupOffsets(
            group, Map.of(FIRST, new OffsetAndMetadata(0, MARK_PREFIX + plan)))
        .all()
        .get();
    url = rig.node(1).url().toString();
    bridge();

    awaitCounts(new Counts(5000, 0, 0));
    assertThat(logs.resolve("bridge-0.log")).content().contains("in halves");
  }

  @Test
  void aBatchInDoubtStopsTheBridgeUntilAnOperatorDecides() throws Exception {
    broker.createTopic(TOPIC, 1, Map.of());
    produce("before", 30);
    expected.clear();
    Process bridge = bridge("--since", "now");
    eventually(() -> assertThat(mark().path("offset").asLong()).isEqualTo(30));
    produce("a", 20);
    awaitCounts(new Counts(20, 0, 0));
    bridge.destroy();
    bridge.waitFor();

    // Far later batches of the same session make the cluster answer 409 to the next one.
    saveFarLaterBatch();
    produce("b", 10);
    assertStopsInDoubt("offsets 50 to 59 of requests-0");
    withholdAnAnswerAndSignal(() -> bridge("--in-doubt", "resend"), "KILL");

    // That batch is saved, and the cluster forgets it in the same way.
    saveFarLaterBatch();
    assertStopsInDoubt("offsets 50 to 59 of requests-0");
    assertStopsInDoubt("--in-doubt 0=skip", "--in-doubt", "1=skip");
    bridge("--in-doubt", "skip");
    produce("c", 5);

    awaitCounts(new Counts(25, 0, 10));
    assertSavedOnce();
  }

  /** In one test, since each would start a broker and a cluster. */
  @Test
  void aNewGroupSkipsItsHistoryAndReadsAnAddedPartitionAtOnce() throws Exception {
    broker.createTopic(TOPIC, 1, Map.of());
    long now = System.currentTimeMillis();
    try (Producer<String, String> producer = broker.producer(Map.of())) {
      for (int i = 0; i < 100; i++) {
        long timeMs = i == 1 ? now + 1_800_000 : now - 86_400_000;
        producer.send(new ProducerRecord<>(TOPIC, 0, timeMs, null, jsonOf(nextEvent())));
      }
    }
    Path properties =
        Files.writeString(folder.resolve("marked.properties"), "\uFEFFgroup.id=other");
    assertThat(Cli.run(arguments("--counts", "--properties", properties)).err())
        .contains("not with group.id");
    Cli refused = Cli.run(arguments("--dead-letter-topic", "missing"));
    assertThat(refused.exit()).as(refused.err()).isEqualTo(2);
    assertThat(refused.err()).contains("no topic named missing");
    Cli undecided = Cli.run(arguments());
    assertThat(undecided.exit()).as(undecided.err()).isEqualTo(2);
    assertThat(undecided.err()).contains("--since now");
    assertThat(marks()).isEmpty();

    Process bridge = bridge("--since", "now");
    eventually(() -> assertThat(mark().path("offset").asLong()).isEqualTo(100));
    broker.admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(2))).all().get();
    eventually(() -> assertThat(marks()).hasSize(2));
    produce("a", 20);
    awaitCounts(new Counts(20, 0, 0));
    bridge.destroy();
    bridge.waitFor();
    assertSavedOnce();

    awaitMembers(0);
    broker.admin.deleteConsumerGroups(List.of(group)).all().get();
    Cli withoutOffsets = Cli.run(arguments("--since", "earliest"));
    assertThat(withoutOffsets.exit()).as(withoutOffsets.err()).isOne();
    assertThat(withoutOffsets.err()).contains("its offset there was lost or has expired");
    assertSavedOnce();

    // By a time, the record that is dated ahead counts too, but not the history behind it.
    group = "second";
    bridge("--group", group, "--since", Instant.ofEpochMilli(now));
    awaitCounts(new Counts(21, 0, 0));

    group = "third";
    bridge("--group", group, "--since", "earliest");
    awaitCounts(new Counts(120, 0, 0));
  }

  @Test
  void aNewGroupSkipsTheHistoryBehindAnOpenTransaction() throws Exception {
    broker.createTopic(TOPIC, 1, Map.of());
    try (Producer<String, String> job =
        broker.producer(Map.of("transactional.id", "job", "transaction.timeout.ms", 600_000))) {
      job.initTransactions();
      job.beginTransaction();
      job.send(new ProducerRecord<>(TOPIC, jsonOf(nextEvent()))).get();
      produce("before", 30);
      expected.clear();
      bridge("--since", "now");
      eventually(() -> assertThat(marks()).hasSize(1));
      produce("a", 20);
      job.commitTransaction();
    }

    awaitCounts(new Counts(20, 0, 0));
    assertSavedOnce();
  }

  @Test
  void aTopicThatIsMadeAnewWhileTheBridgeIsPausedIsReadFromItsStart() throws Exception {
    replaceTwentyRecordsWhilePaused(30);
  }

  /** The bridge then has neither a record to commit nor a fetch that fails. */
  @Test
  void aNewTopicThatEndsExactlyWhereTheOldOneDidIsReadFromItsStart() throws Exception {
    replaceTwentyRecordsWhilePaused(20);
  }

  private void replaceTwentyRecordsWhilePaused(int newRecords) throws Exception {
    broker.createTopic(TOPIC, 1, Map.of());
    // It must stay a member throughout, or it would begin afresh anyway.
    Process bridge = bridge("--property", "session.timeout.ms=120000");
    produce("old", 20);
    awaitCounts(new Counts(20, 0, 0));

    signal(bridge, "STOP");
    broker.admin.deleteTopics(List.of(TOPIC)).all().get();
    eventually(() -> assertThat(marks()).isEmpty());
    broker.createTopic(TOPIC, 1, Map.of());
    produce("new", newRecords);
    signal(bridge, "CONT");

    awaitCounts(new Counts(newRecords, 0, 0));
    assertSavedOnce();
  }

  @Test
  void aBridgeStopsAtOffsetsThatHaveGoneBackUntilTheyAreReset() throws Exception {
    broker.createTopic(TOPIC, 1, Map.of());
    Process bridge = bridge();
    produce("a", 20);
    awaitCounts(new Counts(20, 0, 0));
    JsonNode older = mark();
    produce("b", 10);
    awaitCounts(new Counts(30, 0, 0));
    bridge.destroy();
    bridge.waitFor();

    commit(older);
    for (int start = 0; start < 2; start++) {
      Cli run = Cli.run(arguments());
      assertThat(run.exit()).as(run.err()).isOne();
      assertThat(run.err()).contains("Kafka has gone back to offset 20 of requests-0");
      awaitMembers(0);
    }

    broker
        .admin
        .alterConsumerGroupOffsets(group, Map.of(FIRST, new OffsetAndMetadata(30)))
        .all()
        .get();
    produce("c", 5);
    bridge();
    eventually(this::assertSavedOnce);
  }

  private void saveFarLaterBatch() throws Exception {
    List<Event> later = Stream.generate(this::nextEvent).limit(200).toList();
    long farLater = System.currentTimeMillis() + 3_600_000;
    BatchId id = new BatchId("kafka:requests:0", mark().path("session").asText(), farLater);
    rig.save(rig.node(1), id, later);
    expected.addAll(later);
  }

  /** Such plans are left by a long outage, and by a bridge that had a wrong clock. */
  @Test
  void anUnsentPlanIsNeverInDoubtHoweverFarItsNumberIsFromNow() throws Exception {
    broker.createTopic(TOPIC, 1, Map.of());
    for (long hours : List.of(-2L, 48L)) {
      int offset = expected.size();
      produce("a", 40);
      ObjectNode plan =
          Json.MAPPER.createObjectNode().put("offset", offset).put("end", offset + 30);
      plan.put("session", BatchId.TIMED + hours).put("refused", "");
      plan.put("sequence", System.currentTimeMillis() + hours * 3_600_000);
      plan.set("counts", Json.MAPPER.valueToTree(new Counts(offset, 0, 0)));
      OffsetAndMetadata planned = new OffsetAndMetadata(offset, MARK_PREFIX + plan);
      broker.admin.alterConsumerGroupOffsets(group, Map.of(FIRST, planned)).all().get();
      url = rig.node(1).url().toString();
      Process bridge = bridge("--in-doubt", "skip");

      awaitCounts(new Counts(offset + 40, 0, 0));
      bridge.destroy();
      bridge.waitFor();
      awaitMembers(0);
    }
    assertSavedOnce();
  }

  @Test
  void aSecuredClusterTakesRecordsOnlyWithAnIngestToken() throws Exception {
    rig.cluster.stop();
    rig.cluster.secure();
    rig.cluster.start();
    url = rig.node(1).url().toString();
    Secrets secrets = rig.cluster.secrets();
    broker.createTopic(TOPIC, 2, Map.of());
    produce("a", 40);

    Cli reader =
        Cli.run(arguments("--ca", secrets.ca(), "--token-file", secrets.token(Scope.READ)));
    assertThat(reader.exit()).as(reader.err()).isOne();
    assertThat(reader.err()).contains("ingest");
    bridge("--ca", secrets.ca(), "--token-file", secrets.token(Scope.INGEST));

    awaitCounts(new Counts(40, 0, 0));
    assertSavedOnce();
  }

  /** Commits and aborts transactions of uneven size, with bad records among the good. */
  private void transact(AtomicBoolean producing) {
    Random random = new Random(7);
    try (Producer<String, String> producer =
        broker.producer(Map.of("transactional.id", "shop", "compression.type", "lz4"))) {
      producer.initTransactions();
      while (producing.get()) {
        boolean commit = random.nextInt(4) > 0;
        producer.beginTransaction();
        for (int left = 1 + random.nextInt(1 << random.nextInt(8)); left > 0; left--) {
          Event event = nextEvent();
          boolean bad = random.nextInt(100) == 0;
          String value = bad ? BAD.get(random.nextInt(BAD.size())) : jsonOf(event);
          producer.send(new ProducerRecord<>(TOPIC, event.merchant(), value));
          if (commit && bad) {
            badRecords++;
          } else if (commit) {
            expected.add(event);
          }
        }
        producer.flush();
        if (commit) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }
  }

  /** Writes the records at once, with keys that count from zero. */
  private void produce(String keyPrefix, int count) {
    try (Producer<String, String> producer =
        broker.producer(Map.of("linger.ms", 60_000, "batch.size", 1 << 20))) {
      IntStream.range(0, count)
          .forEach(
              i -> {
                Event event = nextEvent();
                producer.send(new ProducerRecord<>(TOPIC, keyPrefix + i, jsonOf(event)));
                expected.add(event);
              });
    }
  }

  private Event nextEvent() {
    serial++;
    String merchant = "acct_" + (serial % 5 == 0 ? 0 : serial % 97);
    return new Event(System.currentTimeMillis(), merchant, serial % 3 == 0 ? "us" : "eu", serial);
  }

  private static String jsonOf(Event event) {
    return new String(Json.toBytes(event), UTF_8);
  }

  private Object[] arguments(Object... options) {
    Stream<Object> usual =
        Stream.of(
            "bridge",
            "kafka",
            "--url",
            url,
            "--bootstrap-server",
            broker.address(),
            "--topic",
            TOPIC,
            "--property",
            "session.timeout.ms=3000",
            "--property",
            "heartbeat.interval.ms=200");
    return Stream.concat(usual, Stream.of(options)).toArray();
  }

  private Process bridge(Object... options) throws IOException {
    Process bridge =
        Cli.command(
                List.of("-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"),
                arguments(options))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.to(logs.resolve("bridge-" + bridges.size() + ".log").toFile()))
            .start();
    bridges.add(bridge);
    return bridge;
  }

  /** Hits the bridge at the worst moment: its batch is saved, and it does not know. */
  private Process withholdAnAnswerAndSignal(Callable<Process> victim, String signal)
      throws Exception {
    int before = proxy.unanswered.size();
    proxy.fate = () -> Fate.WITHHOLD;
    Process bridge = victim.call();
    eventually(() -> assertThat(proxy.unanswered).hasSizeGreaterThan(before));
    signal(bridge, signal);
    proxy.fate = () -> Fate.PASS;
    return bridge;
  }

  /** The body of the answer, or the status of a refusal. */
  private String finalAnswer(String path, String json) throws Exception {
    AtomicReference<String> answer = new AtomicReference<>();
    eventually(
        () -> {
          try {
            byte[] body = rig.node(1).api().send("POST", path, json.getBytes(UTF_8));
            answer.set(new String(body, UTF_8).strip());
          } catch (Refusal refusal) {
            assertThat(refusal.retryable()).isFalse();
            answer.set(String.valueOf(refusal.status()));
          }
        });
    return requireNonNull(answer.get());
  }

  private void commit(JsonNode mark) throws Exception {
    awaitMembers(0);
    OffsetAndMetadata offset =
        new OffsetAndMetadata(mark.path("offset").asLong(), MARK_PREFIX + mark);
    broker.admin.alterConsumerGroupOffsets(group, Map.of(FIRST, offset)).all().get();
  }

  private static void signal(Process process, String name) throws Exception {
    String command = "kill -s " + name + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  private void assertStopsInDoubt(String records, Object... options) throws Exception {
    Cli run = Cli.run(arguments(options));
    assertThat(run.exit()).as(run.err()).isOne();
    assertThat(run.err()).contains(records, "--in-doubt");
  }

  private void assertSavedOnce() throws Exception {
    List<Event> saved =
        rig.replaySince(firstWindow).stream()
            .map(Row::event)
            .sorted(Comparator.comparingLong(Event::latencyUs))
            .toList();
    expected.sort(Comparator.comparingLong(Event::latencyUs));
    assertThat(saved.size()).isEqualTo(expected.size());
    assertThat(saved).isEqualTo(expected);
  }

  private void awaitMembers(int count) throws Exception {
    eventually(
        () -> {
          ConsumerGroupDescription found =
              requireNonNull(
                  broker.admin.describeConsumerGroups(List.of(group)).all().get().get(group));
          assertThat(found.groupState()).isIn(GroupState.STABLE, GroupState.EMPTY);
          assertThat(found.members()).hasSize(count);
        });
  }

  private void awaitProgress() throws Exception {
    long before = counts().saved();
    eventually(() -> assertThat(counts().saved()).isGreaterThan(before + 500));
  }

  private void awaitCounts(Counts counts) throws Exception {
    eventually(() -> assertThat(counts()).isEqualTo(counts));
  }

  private Counts counts() throws Exception {
    long[] sums = new long[3];
    for (JsonNode mark : marks()) {
      sums[0] += mark.at("/counts/saved").asLong();
      sums[1] += mark.at("/counts/set_aside").asLong();
      sums[2] += mark.at("/counts/skipped_in_doubt").asLong();
    }
    return new Counts(sums[0], sums[1], sums[2]);
  }

  private JsonNode mark() throws Exception {
    List<JsonNode> marks = marks();
    assertThat(marks).hasSize(1);
    return marks.get(0);
  }

  private List<JsonNode> marks() throws Exception {
    List<JsonNode> marks = new ArrayList<>();
    for (OffsetAndMetadata committed :
        broker
            .admin
            .listConsumerGroupOffsets(group)
            .partitionsToOffsetAndMetadata()
            .get()
            .values()) {
      marks.add(Json.MAPPER.readTree(committed.metadata().substring(MARK_PREFIX.length())));
    }
    return marks;
  }
}
