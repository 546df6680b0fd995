package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.magpie.bridge.BridgeSettings.InDoubt;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.ClusterPin;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Headers;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One partition's plans, against a node that is scripted. */
class DeliveryTest {
  private static final TopicPartition PARTITION = new TopicPartition("t", 0);
  private static final long HOUR_MS = 3_600_000;

  private final HttpServer node =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final List<String> savedRegions = new CopyOnWriteArrayList<>();
  private final BridgeSettings settings =
      new BridgeSettings(
          "t",
          "g",
          null,
          false,
          null,
          InDoubt.SKIP,
          Map.of(),
          new EventFormat(Map.of()),
          Map.of("bootstrap.servers", "unused:1"));
  private final AtomicInteger unansweredQuestions = new AtomicInteger();
  // The statuses with which a proxy answers the next batches, without passing them on.
  private final Queue<Integer> intercepts = new ConcurrentLinkedQueue<>();
  private final Set<String> demandedGenerations = ConcurrentHashMap.newKeySet();
  private final Map<String, String> readers = new ConcurrentHashMap<>();
  private final Queue<Integer> claimStatuses = new ConcurrentLinkedQueue<>();
  private Function<URI, ClusterApi> connector = url -> new ClusterApi(List.of(url));
  // By session. A node tells them only if it is new enough.
  private final Map<String, Long> nextSequences = new ConcurrentHashMap<>();
  private volatile boolean tellsSequences;
  private volatile long generation;
  private volatile long clusterAheadMs;
  // Whether it cannot tell of an old batch, as a cluster cannot that has seen many sessions.
  private volatile boolean forgets;

  DeliveryTest() throws IOException {
    node.createContext("/", this::answer);
    node.start();
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void aRegionThatIsRefusedWithoutBeingNamedCostsOnlyItsOwnRecords() throws Exception {
    assertThat(deliver("eu", "odd1", "us", "odd2", "odd1", "eu")).isEqualTo(new Counts(3, 3, 0));
    assertThat(savedRegions).containsExactly("eu", "us", "eu");
  }

  @Test
  @Timeout(60)
  void aPartitionOutlastsItsDeadLetterTopicAndSaysMeanwhileThatItIsBehind() throws Exception {
    AtomicInteger sends = new AtomicInteger();
    MockProducer<byte[], byte[]> producer =
        new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer()) {
          @Override
          public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
            return sends.incrementAndGet() <= 2
                ? CompletableFuture.failedFuture(new TimeoutException("its broker is away"))
                : super.send(record);
          }
        };
    List<JsonNode> notices = new CopyOnWriteArrayList<>();
    HttpServer hearer =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    hearer.createContext(
        "/",
        request -> {
          notices.add(Json.read(request.getRequestBody().readAllBytes(), JsonNode.class));
          request.sendResponseHeaders(200, -1);
          request.close();
        });
    hearer.start();
    ClusterApi cluster =
        new ClusterApi(List.of(URI.create("http://127.0.0.1:" + hearer.getAddress().getPort())));
    Delivery delivery =
        new Delivery(
            cluster,
            new ClusterTime(cluster),
            new DeadLetters("bad", producer),
            new FeedClaims(cluster, "g"),
            new UploadRoom());
    Mark plan = planOf("eu");
    List<ConsumerRecord<byte[], byte[]>> bad =
        List.of(new ConsumerRecord<>("t", 0, 0, new byte[0], new byte[] {'?'}));

    try {
      assertThat(delivery.deliver(PARTITION, plan, bad, new LongLog(plan.end() + 70_000)))
          .isEqualTo(new PlanOutcome.Settled(new Counts(0, 1, 0)));
    } finally {
      hearer.stop(0);
    }

    assertThat(producer.history()).hasSize(1);
    assertThat(notices)
        .map(notice -> notice.get("watermark_ms") + " " + notice.get("backlog"))
        .startsWith(plan.sequence() + " 70000", plan.sequence() + " 70000")
        .endsWith(Long.MAX_VALUE + " 0");
  }

  private record LongLog(long end) implements LogOffsets {
    @Override
    public ListOffsetsResultInfo endOf(TopicPartition partition) {
      return new ListOffsetsResultInfo(end, -1, Optional.empty());
    }

    @Override
    public ListOffsetsResultInfo firstSince(TopicPartition partition, long timeMs) {
      throw new UnsupportedOperationException();
    }
  }

  /** {@link #deliver} gives up after 50 plans. */
  @Test
  void manyRefusedRegionsDoNotCostAPlanEach() throws Exception {
    String[] regions =
        IntStream.range(0, 5000)
            .mapToObj(i -> i % 5 == 0 ? "typo" + i : "eu")
            .toArray(String[]::new);
    assertThat(deliver(regions)).isEqualTo(new Counts(4000, 1000, 0));
    assertThat(savedRegions).hasSize(4000).containsOnly("eu");
  }

  @Test
  void anInheritedPlanIsReadByTheFieldsOfTheBridgeThatMadeIt() throws Exception {
    deliver(planOf("eu", "us"), Map.of("region", "/merchant"), recordsOf("eu", "us", "later"));
    assertThat(savedRegions).containsExactly("eu", "us", "m");
  }

  @Test
  void aBadRecordBehindAHalvedPlanIsSetAsideThoughOtherFieldsCouldReadIt() throws Exception {
    List<ConsumerRecord<byte[], byte[]>> records = recordsOf("eu", "us", "bad", "later");
    String bad = new String(records.get(2).value(), UTF_8).replace("region", "zone");
    records.set(2, new ConsumerRecord<>("t", 0, 2, new byte[0], bad.getBytes(UTF_8)));
    Mark halved =
        planOf("eu", "us", "bad")
            .after(new PlanOutcome.Withdrawn(List.of(), List.of(0L, 1L), true), 0);

    assertThat(deliver(halved, Map.of("region", "/merchant"), records))
        .isEqualTo(new Counts(3, 1, 0));
    assertThat(savedRegions).containsExactly("eu", "us", "m");
  }

  private static Mark planOf(String... regions) {
    Lane lane = new Lane(PARTITION, Mark.startingAt(0), InDoubt.SKIP, Map.of());
    lane.read(recordsOf(regions), new OffsetAndMetadata(regions.length));
    return requireNonNull(lane.nextCommit(0, true));
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aBatchLeavesAPausedNodeSoonerThanAReaderWould() throws Exception {
    try (ServerSocket paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      URI first = URI.create("http://127.0.0.1:" + paused.getLocalPort());
      connector = url -> new ClusterApi(List.of(first, url), (int) HOUR_MS, HOUR_MS);

      assertThat(deliver("eu", "us")).isEqualTo(new Counts(2, 0, 0));
    }
  }

  @Test
  void theAnswerBehindARedirectIsNoReceipt() throws Exception {
    intercepts.add(302);
    assertThat(deliver("eu", "us")).isEqualTo(new Counts(2, 0, 0));
    assertThat(savedRegions).containsExactly("eu", "us");
  }

  @Test
  void aProxysOwnPageIsNoReceipt() throws Exception {
    intercepts.add(200);
    assertThat(deliver("eu", "us")).isEqualTo(new Counts(2, 0, 0));
    assertThat(savedRegions).containsExactly("eu", "us");
  }

  @Test
  void plansAreNumberedByTheClustersTime() throws Exception {
    for (long hours : List.of(100L, -100L)) {
      clusterAheadMs = hours * HOUR_MS;
      assertThat(deliver("eu", "us")).isEqualTo(new Counts(2, 0, 0));
    }
  }

  @Test
  @Timeout(120)
  void aBridgeThatIsNotToldTheTimeWaitsForItAndSkipsNothing() throws Exception {
    clusterAheadMs = 100 * HOUR_MS;
    forgets = true;
    unansweredQuestions.set(3);
    OffsetAndMetadata left = runBridge(Map.of(), mark -> Mark.of(mark).offset() == 2);
    assertThat(Mark.of(left).counts()).isEqualTo(new Counts(2, 0, 0));
  }

  @Test
  @Timeout(120)
  void aRestartedBridgeDemandsTheGenerationOfVotersThatItsGroupHasSeen() throws Exception {
    generation = 3;
    OffsetAndMetadata left = runBridge(Map.of(), mark -> Mark.of(mark).offset() == 2);
    assertThat(Mark.seenIn(left)).contains(new ClusterPin.Seen("ours", 3));

    // These founders do not even refuse, as if they ran 0.3.0.
    generation = 0;
    OffsetAndMetadata rewound = Mark.startingAt(0).toCommit(Mark.seenIn(left).orElseThrow());
    savedRegions.clear();
    OffsetAndMetadata kept =
        runBridge(
            Map.of(PARTITION, rewound),
            mark -> savedRegions.size() > 2 || Mark.of(mark).offset() == 2);

    assertThat(demandedGenerations).containsExactly("3");
    assertThat(Mark.of(kept).counts()).isEqualTo(Counts.NONE);
    assertThat(Mark.seenIn(kept)).contains(new ClusterPin.Seen("ours", 3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewBridgeDoesNotReadAgainAfterTheOffsetsWereLost(boolean beganEarlier) throws Exception {
    Predicate<OffsetAndMetadata> hasReadAll = mark -> mark.offset() == 2;
    runBridge(
        beganEarlier ? Map.of(PARTITION, Mark.startingAt(0).toCommit(null)) : Map.of(), hasReadAll);

    claimStatuses.addAll(List.of(503, 503));
    assertThatThrownBy(() -> runBridge(Map.of(), hasReadAll))
        .hasMessageContaining("its offset there was lost or has expired");
    assertThat(savedRegions).containsExactly("eu", "us");

    runBridge(Map.of(PARTITION, new OffsetAndMetadata(1)), hasReadAll);
    assertThat(savedRegions).containsExactly("eu", "us", "us");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBridgeStopsIfKafkaHasGoneBackToAnOlderMark(boolean withPlan) throws Exception {
    tellsSequences = true;
    Mark first = Mark.startingAt(0);
    Mark older = withPlan ? first.planning(1, System.currentTimeMillis() - 1000) : first;
    Map<TopicPartition, OffsetAndMetadata> stored = Map.of(PARTITION, older.toCommit(null));
    runBridge(stored, mark -> mark.offset() == 2);

    // A commit that moved the mark would hide the loss from the next bridge.
    assertThatThrownBy(() -> runBridge(stored, mark -> Mark.of(mark).sequence() > older.sequence()))
        .hasMessageContaining("Kafka has gone back to offset 0 of t-0");
    assertThat(savedRegions).containsExactly("eu", "us");
  }

  @Test
  void aPlanThatIsTheSessionsLastBatchIsNoOlderMark() throws Exception {
    tellsSequences = true;
    Mark plan = Mark.startingAt(0).planning(2, System.currentTimeMillis());
    nextSequences.put(plan.session(), plan.sequence() + 1);

    OffsetAndMetadata left =
        runBridge(Map.of(PARTITION, plan.toCommit(null)), mark -> mark.offset() == 2);
    assertThat(Mark.of(left).counts()).isEqualTo(new Counts(2, 0, 0));
  }

  @Test
  void afterALossNotEvenAPartitionThatWasNeverFedIsRead() throws Exception {
    runBridge(Map.of(), mark -> mark.offset() == 2);
    Beginning anew = Beginning.UNKNOWN.withReader("second");
    Mark plan = Mark.startingAt(0).withTopicId("id").withBeginning(anew).planning(1, 0);

    assertThatThrownBy(
            () -> newDelivery().requireFirstReader(new TopicPartition("t", 1), plan, anew))
        .hasMessageContaining("has fed t into this cluster before");
  }

  @Test
  void manyPartitionsAreNotedOneAtATime() throws Exception {
    Delivery delivery = newDelivery();
    ExecutorService senders = Executors.newCachedThreadPool();
    CyclicBarrier together = new CyclicBarrier(50);
    List<Callable<Integer>> claims = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      claims.add(
          () -> {
            int number = together.await();
            delivery.requireFirstReader(
                new TopicPartition("t", number), Mark.startingAt(0), Beginning.UNKNOWN);
            return number;
          });
    }
    // Claims that overlap would each note the topic again.
    claimStatuses.addAll(Collections.nCopies(100, 200));
    senders.invokeAll(claims);
    senders.shutdown();

    assertThat(readers).hasSize(51);
    assertThat(claimStatuses).hasSize(100 - 51);
  }

  @Test
  void aNodeThatKnowsNoFeedsIsFedAllTheSame() throws Exception {
    claimStatuses.add(404);
    runBridge(Map.of(), mark -> mark.offset() == 2);
    assertThat(savedRegions).containsExactly("eu", "us");
  }

  /** Offers a new bridge two records, and returns the first commit that passes the test. */
  private OffsetAndMetadata runBridge(
      Map<TopicPartition, OffsetAndMetadata> stored, Predicate<OffsetAndMetadata> done)
      throws Exception {
    MockConsumer<byte[], byte[]> kafka = new MockConsumer<>("earliest");
    kafka.updatePartitions("t", List.of(new PartitionInfo("t", 0, null, null, null)));
    kafka.updateBeginningOffsets(Map.of(PARTITION, 0L));
    ExecutorService senders = Executors.newCachedThreadPool();
    Delivery delivery = newDelivery();
    try (Membership member =
        new Membership(
            kafka, () -> "id", new TimedLog(0), new TopicMemory(), settings, delivery, senders)) {
      kafka.rebalance(List.of(PARTITION));
      kafka.commitSync(stored);
      member.step(true);
      recordsOf("eu", "us").forEach(kafka::addRecord);
      while (true) {
        member.step(true);
        OffsetAndMetadata committed = kafka.committed(Set.of(PARTITION)).get(PARTITION);
        if (committed != null && done.test(committed)) {
          return committed;
        }
      }
    } finally {
      senders.shutdownNow();
    }
  }

  private Delivery newDelivery() {
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    ClusterApi cluster = connector.apply(url);
    return new Delivery(
        cluster,
        new ClusterTime(cluster),
        new DeadLetters(settings),
        new FeedClaims(cluster, "g"),
        new UploadRoom());
  }

  private static List<ConsumerRecord<byte[], byte[]>> recordsOf(String... regions) {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (String region : regions) {
      byte[] value = Json.toBytes(new Event(1, "m", region, 1));
      records.add(new ConsumerRecord<>("t", 0, records.size(), new byte[0], value));
    }
    return records;
  }

  /** The first plan is made before any node has told the time. */
  private Counts deliver(String... regions) throws InterruptedException {
    return deliver(Mark.startingAt(0), Map.of(), recordsOf(regions));
  }

  private Counts deliver(
      Mark stored, Map<String, String> fields, List<ConsumerRecord<byte[], byte[]>> records)
      throws InterruptedException {
    Delivery delivery = newDelivery();
    ClusterTime clock = delivery.clock();
    Lane lane = new Lane(PARTITION, Mark.of(stored.toCommit(null)), InDoubt.SKIP, fields);
    lane.read(records, new OffsetAndMetadata(records.size()));
    for (int plans = 0; plans < 50 && lane.mark().offset() < records.size(); plans++) {
      Mark plan = requireNonNull(lane.nextCommit(clock.nowMs(), true));
      PlanOutcome outcome =
          delivery.deliver(PARTITION, plan, requireNonNull(lane.committed()), new TimedLog(0));
      lane.delivered(outcome, clock.nowMs());
    }
    return lane.mark().counts();
  }

  private void answer(HttpExchange request) throws IOException {
    long nowMs = System.currentTimeMillis() + clusterAheadMs;
    String path = request.getRequestURI().getPath();
    request.getResponseHeaders().set(Headers.CLUSTER, "ours");
    request.getResponseHeaders().set(Headers.GENERATION, Long.toString(generation));
    if (path.equals("/v1/events")) {
      demandedGenerations.add("" + request.getRequestHeaders().getFirst(Headers.GENERATION));
    }
    if (path.equals("/v1/status")) {
      send(request, 200, "{\"saved\": 2}");
      return;
    }
    if (path.equals("/v1/events") && !intercepts.isEmpty()) {
      request.getResponseHeaders().set("Location", "/v1/status");
      send(request, intercepts.remove(), "{\"ready\": true}");
      return;
    }
    if (!request.getRequestMethod().equals("POST")) {
      // A proxy need pass only what a sender posts.
      send(request, 404, "{}");
      return;
    }
    if ("time_only=true".equals(request.getRequestURI().getQuery())) {
      request.getResponseHeaders().set(Headers.TIME, Long.toString(nowMs));
      send(request, unansweredQuestions.getAndDecrement() > 0 ? 503 : 200, "{}");
      return;
    }
    if (path.equals("/v1/feeds")) {
      List<String> claim = List.of(request.getRequestURI().getQuery().split("&reader=", 2));
      boolean first =
          readers.computeIfAbsent(claim.get(0), feed -> claim.get(1)).equals(claim.get(1));
      send(request, requireNonNullElse(claimStatuses.poll(), 200), "{\"first\": " + first + "}");
      return;
    }
    if (path.equals("/v1/sessions")) {
      String session = request.getRequestURI().getQuery().split("&session=", 2)[1];
      long next = nextSequences.getOrDefault(session, 0L);
      send(request, tellsSequences ? 200 : 404, "{\"next_sequence\": " + next + "}");
      return;
    }
    JsonNode batch = Json.MAPPER.readTree(request.getRequestBody());
    List<String> regions = batch.findValuesAsText("region");
    List<String> barred = regions.stream().filter(region -> region.startsWith("typo")).toList();
    boolean untimely = Math.abs(batch.path("sequence").asLong() - nowMs) > 24 * HOUR_MS;
    if (path.equals("/v1/withdrawals") && !(untimely && forgets)) {
      send(request, 200, "{\"saved\": []}");
    } else if (untimely) {
      send(request, 409, "{\"field\": \"sequence\"}");
    } else if (!barred.isEmpty()) {
      send(
          request,
          400,
          new String(
              Json.toBytes(
                  Map.of(
                      "field",
                      "region",
                      "barred_regions",
                      barred,
                      "detail",
                      "region '" + barred.get(0) + "' is not on the cluster's fixed list")),
              UTF_8));
    } else if (regions.stream().anyMatch(region -> region.startsWith("odd"))) {
      send(
          request,
          400,
          "{\"field\": \"region\", \"detail\": \"region names would take too much\"}");
    } else {
      savedRegions.addAll(regions);
      nextSequences.put(batch.path("session").asText(), batch.path("sequence").asLong() + 1);
      send(request, 200, "{\"saved\": " + regions.size() + "}");
    }
  }

  private static void send(HttpExchange request, int status, String json) throws IOException {
    try (request) {
      request.getResponseHeaders().set("Content-Type", "application/json");
      request.sendResponseHeaders(status, json.length());
      request.getResponseBody().write(json.getBytes(UTF_8));
    }
  }
}
