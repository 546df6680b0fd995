package dev.magpie.bridge;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.client.http.ClusterApi;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a bridge: one {@link Membership} after another, until it is stopped. */
public final class KafkaBridge {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaBridge.class);
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(30);
  private static final long REPORT_NANOS = SECONDS.toNanos(10);
  private static final long DRAIN_NANOS = SECONDS.toNanos(10);
  private static final long REJOIN_PAUSE_MS = 500;

  /** Hears the counts of the whole group, now and then. */
  public interface Reporter {
    void report(Counts counts);
  }

  /**
   * At the start that is a mistake in the options. Later, a broker's name can come back with it.
   */
  private static final class UnresolvedBrokers extends RetriableException {
    private static final long serialVersionUID = 1;

    UnresolvedBrokers(String message) {
      super(message);
    }
  }

  private final BridgeSettings settings;
  private volatile boolean stopping;

  public KafkaBridge(BridgeSettings settings) {
    this.settings = settings;
  }

  /** What the whole group has committed so far. It does not join the group. */
  public Counts counts() {
    return askAtStart(consumer -> Membership.countsOf(consumer, settings.topic(), FIRST_PATIENCE));
  }

  /** Takes a failure for a mistake in the options. */
  private <T> T askAtStart(Function<Consumer<?, ?>, T> question) {
    try (Consumer<byte[], byte[]> consumer = newConsumer()) {
      return question.apply(consumer);
    } catch (UnknownTopicOrPartitionException | UnresolvedBrokers missing) {
      throw new IllegalArgumentException(missing.getMessage(), missing);
    } catch (TimeoutException silent) {
      throw new IllegalStateException(
          "no answer from Kafka at " + settings.properties().get("bootstrap.servers"), silent);
    }
  }

  /**
   * Returns after {@link #stop}, and throws if the bridge needs an operator.
   *
   * @param cluster may wait for nodes, so it is asked only after Kafka has told where "now" is
   */
  public void run(Supplier<ClusterApi> cluster, Reporter reporter) throws InterruptedException {
    Set<TopicPartition> all =
        askAtStart(consumer -> Membership.partitionsOf(consumer, settings.topic(), FIRST_PATIENCE));
    TopicMemory memory;
    try (TopicLookup topics = startClient(() -> new TopicLookup(settings))) {
      memory = settings.sinceNow() ? withEndOffsets(topics, all) : new TopicMemory();
      requireDeadLetterTopic(topics);
      if (settings.sinceMs() == null) {
        requireOffsetsOrNoHistory(topics, all);
      }
    }
    reporter.report(counts());
    keepJoining(cluster.get(), memory, reporter);
  }

  private TopicMemory withEndOffsets(TopicLookup topics, Set<TopicPartition> all)
      throws InterruptedException {
    try {
      // First, so that no offset of a deleted topic gets the id of its successor.
      String id = topics.idOf(settings.topic());
      Map<TopicPartition, ListOffsetsResultInfo> ends = topics.find(all, OffsetSpec.latest());
      long delayMs = System.currentTimeMillis() - Objects.requireNonNull(settings.sinceMs());
      return new TopicMemory(id, ends, delayMs);
    } catch (RetriableException passing) {
      LOG.warn("A new group begins by the records' times: {}", passing.getMessage());
      return new TopicMemory();
    }
  }

  /** Old records would all count in the present window, so only the operator may ask for that. */
  private void requireOffsetsOrNoHistory(TopicLookup topics, Set<TopicPartition> all)
      throws InterruptedException {
    if (askAtStart(consumer -> consumer.committed(all, FIRST_PATIENCE)).values().stream()
        .anyMatch(Objects::nonNull)) {
      return;
    }
    boolean hasHistory;
    try {
      hasHistory = topics.mayHaveHistory(all);
    } catch (RetriableException unknown) {
      throw new IllegalStateException(
          "cannot tell whether the topic has a history, so give --since: " + unknown.getMessage(),
          unknown);
    }
    if (hasHistory) {
      throw new IllegalArgumentException(
          ("the group %s has no offsets, and %s has old records, which would all count in the"
                  + " present window. Say where to begin: --since now, a time, or earliest")
              .formatted(settings.group(), settings.topic()));
    }
  }

  private void requireDeadLetterTopic(TopicLookup topics) throws InterruptedException {
    String name = settings.deadLetterTopic();
    try {
      if (name != null) {
        topics.idOf(name);
      }
    } catch (UnknownTopicOrPartitionException missing) {
      throw new IllegalArgumentException(
          "Kafka has no topic named " + name + ". Create it, or leave --dead-letter-topic out",
          missing);
    } catch (KafkaException e) {
      throw new IllegalStateException(
          "cannot use the dead-letter topic " + name + ": " + e.getMessage(), e);
    }
  }

  /** The options have proved right by now, so whatever is missing may come back. */
  void keepJoining(ClusterApi cluster, TopicMemory memory, Reporter reporter)
      throws InterruptedException {
    ExecutorService senders = Executors.newCachedThreadPool();
    try (DeadLetters deadLetters = startClient(() -> new DeadLetters(settings))) {
      senders.execute(() -> cluster.keepDiscovering(() -> {}));
      ClusterTime clock = new ClusterTime(cluster);
      Delivery delivery =
          new Delivery(
              cluster,
              clock,
              deadLetters,
              new FeedClaims(cluster, settings.group()),
              new UploadRoom());
      while (!stopping) {
        try (TopicLookup topic = startClient(() -> new TopicLookup(settings));
            Membership member = join(topic, memory, delivery, senders)) {
          serve(member, reporter);
        } catch (RetriableException passing) {
          LOG.warn("Joining the group afresh: {}", passing.getMessage());
          Thread.sleep(REJOIN_PAUSE_MS);
        } catch (OffsetOutOfRangeException gone) {
          throw new IllegalStateException(
              "Kafka no longer has the records at "
                  + gone.offsetOutOfRangePartitions()
                  + ". To go on without them, stop all bridges and reset those offsets of the group "
                  + settings.group(),
              gone);
        }
      }
    } finally {
      senders.shutdownNow();
    }
  }

  private Membership join(
      TopicLookup topic, TopicMemory memory, Delivery delivery, ExecutorService senders) {
    KafkaConsumer<byte[], byte[]> consumer = newConsumer();
    return new Membership(
        consumer, () -> topic.idReadBy(consumer), topic, memory, settings, delivery, senders);
  }

  /** Makes {@link #run} settle what is under way, and return. Thread-safe. */
  public void stop() {
    stopping = true;
  }

  private void serve(Membership member, Reporter reporter) throws InterruptedException {
    long reportedNanos = System.nanoTime();
    while (!stopping) {
      member.step(true);
      if (System.nanoTime() - reportedNanos > REPORT_NANOS) {
        reporter.report(member.counts());
        // Nothing else shows a new topic that ends just where the old one did.
        member.requireSameTopic();
        reportedNanos = System.nanoTime();
      }
    }
    long stoppedNanos = System.nanoTime();
    while (!member.isAtRest() && System.nanoTime() - stoppedNanos < DRAIN_NANOS) {
      member.step(false);
    }
    reporter.report(member.counts());
  }

  private KafkaConsumer<byte[], byte[]> newConsumer() {
    return startClient(
        () ->
            new KafkaConsumer<>(
                settings.forConsumer(), new ByteArrayDeserializer(), new ByteArrayDeserializer()));
  }

  private <T> T startClient(Supplier<T> constructor) {
    try {
      return constructor.get();
    } catch (KafkaException e) {
      Throwable reason = Objects.requireNonNullElse(e.getCause(), e);
      // No exception gets the cause, which may quote a password.
      String message =
          "Kafka's client does not start: " + StartFailure.explain(reason, settings.properties());
      // Kafka has no exception of its own for names that do not resolve.
      if (reason instanceof ConfigException && message.contains("bootstrap.servers")) {
        throw new UnresolvedBrokers(message);
      }
      throw new IllegalArgumentException(message);
    }
  }
}
