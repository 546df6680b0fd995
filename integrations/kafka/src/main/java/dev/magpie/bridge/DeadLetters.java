package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where bad records are reported, and copied if a topic is named. Thread-safe. */
final class DeadLetters implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DeadLetters.class);
  private static final long WAIT_MS = 1000;

  record Letter(ConsumerRecord<byte[], byte[]> record, String reason) {
    String origin() {
      return record.topic() + "-" + record.partition() + "@" + record.offset();
    }
  }

  interface Waiter {
    void run() throws InterruptedException;
  }

  private final @Nullable String topic;
  private final @Nullable Producer<byte[], byte[]> producer;

  DeadLetters(BridgeSettings settings) {
    this(
        settings.deadLetterTopic(),
        settings.deadLetterTopic() == null
            ? null
            : new KafkaProducer<>(
                new HashMap<String, Object>(settings.properties()),
                new ByteArraySerializer(),
                new ByteArraySerializer()));
  }

  DeadLetters(@Nullable String topic, @Nullable Producer<byte[], byte[]> producer) {
    this.topic = topic;
    this.producer = producer;
  }

  /**
   * Returns once Kafka holds the copies, however long their topic is away. A batch that is sent
   * again is copied again.
   *
   * @param whileWaiting is run after each second of that
   */
  void setAside(List<Letter> letters, Waiter whileWaiting) throws InterruptedException {
    if (letters.isEmpty()) {
      return;
    }
    Letter first = letters.get(0);
    LOG.warn("Setting aside {} records; in {}, {}", letters.size(), first.origin(), first.reason);
    if (producer == null) {
      return;
    }
    while (!tryToCopy(producer, letters, whileWaiting)) {
      whileWaiting.run();
      Thread.sleep(WAIT_MS);
    }
  }

  /** On another thread, since even a send may block for a minute. */
  private boolean tryToCopy(
      Producer<byte[], byte[]> producer, List<Letter> letters, Waiter whileWaiting)
      throws InterruptedException {
    FutureTask<@Nullable Void> copying =
        new FutureTask<>(
            () -> {
              copy(producer, letters);
              return null;
            });
    new Thread(copying, "dead-letters").start();
    try {
      while (true) {
        try {
          copying.get(WAIT_MS, TimeUnit.MILLISECONDS);
          return true;
        } catch (TimeoutException slow) {
          whileWaiting.run();
        }
      }
    } catch (ExecutionException e) {
      // The producer's own futures wrap its failures once more.
      Throwable cause =
          e.getCause() instanceof ExecutionException inner ? inner.getCause() : e.getCause();
      if (!(cause instanceof RetriableException)) {
        throw new IllegalStateException("cannot write to " + topic + ": " + cause, e);
      }
      LOG.warn("{} waits for the topic {}: {}", letters.get(0).origin(), topic, cause.toString());
      return false;
    } finally {
      copying.cancel(true);
    }
  }

  private void copy(Producer<byte[], byte[]> producer, List<Letter> letters)
      throws ExecutionException, InterruptedException {
    List<Future<RecordMetadata>> copies = new ArrayList<>();
    for (Letter letter : letters) {
      Future<RecordMetadata> copy = producer.send(copyOf(letter, true));
      copies.add(copy);
      // Each send would wait a minute for a topic that is gone, so the first failure ends it.
      if (copy.isDone()) {
        isTooLarge(copy);
      }
    }
    for (int i = 0; i < copies.size(); i++) {
      if (isTooLarge(copies.get(i))) {
        // One huge record must not stop the feed. Its origin is enough to find it.
        producer.send(copyOf(letters.get(i), false)).get();
      }
    }
  }

  /** Throws for any other failure. */
  private static boolean isTooLarge(Future<RecordMetadata> copy)
      throws ExecutionException, InterruptedException {
    try {
      copy.get();
      return false;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RecordTooLargeException) {
        return true;
      }
      throw e;
    }
  }

  private ProducerRecord<byte[], byte[]> copyOf(Letter letter, boolean whole) {
    ConsumerRecord<byte[], byte[]> record = letter.record;
    ProducerRecord<byte[], byte[]> copy =
        whole
            ? new ProducerRecord<>(topic, null, record.key(), record.value(), record.headers())
            : new ProducerRecord<>(topic, null);
    copy.headers().add("magpie.origin", letter.origin().getBytes(UTF_8));
    copy.headers().add("magpie.reason", letter.reason.getBytes(UTF_8));
    return copy;
  }

  @Override
  public void close() {
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }
}
