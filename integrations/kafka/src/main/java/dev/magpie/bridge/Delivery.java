package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.bridge.DeadLetters.Letter;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Withdrawal;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles a committed plan with the cluster. Thread-safe.
 *
 * <p>Two tries under one name can differ only by lacking records that Kafka has since compacted
 * away. A group saves one try, so a record that is in all tries is saved exactly once, and any
 * other at most once. A record is set aside, or gets another name, only after the cluster has
 * confirmed a withdrawal without it.
 */
record Delivery(
    ClusterApi cluster,
    ClusterTime clock,
    DeadLetters deadLetters,
    FeedClaims claims,
    UploadRoom room) {
  private static final Logger LOG = LoggerFactory.getLogger(Delivery.class);

  private static final long PAUSE_MS = 200;
  private static final int TRIES_PER_WARNING = 50;
  private static final int MAX_TOPIC_CHARS = 100;

  /** Tries may differ, since compaction can remove records between them. */
  private record Body(
      String source, String session, long sequence, boolean mayDiffer, List<Event> events) {
    Body slice(int from, int to) {
      return new Body(source, session, sequence, mayDiffer, events.subList(from, to));
    }
  }

  record Progress(long nextSequence) {}

  /**
   * Throws if the plan is a first one, but the group has read the topic or the partition before.
   */
  void requireFirstReader(TopicPartition partition, Mark plan, Beginning ofGroup)
      throws InterruptedException {
    String source = sourceOf(partition);
    untilAnswered(
        source,
        () -> {
          claims.check(
              partition.topic(), sourceOf(new TopicPartition(partition.topic(), 0)), ofGroup, plan);
          claims.check(
              partition.toString(),
              source,
              requireNonNullElse(plan.beginning(), Beginning.UNKNOWN),
              plan);
          return new byte[0];
        });
  }

  /** One more than the last sequence that the cluster has of the mark's session, or 0. */
  long nextSequenceOf(TopicPartition partition, Mark mark) throws InterruptedException {
    String source = sourceOf(partition);
    String path =
        "/v1/sessions?source=%s&session=%s"
            .formatted(source, URLEncoder.encode(mark.session(), UTF_8));
    try {
      byte[] answer = post(path, source, new byte[0], json -> json.has("next_sequence"));
      return Json.read(answer, Progress.class).nextSequence();
    } catch (Refusal refusal) {
      LOG.warn(
          "The offset of {} is believed without the cluster's word: {}",
          partition,
          refusal.getMessage());
      return 0;
    }
  }

  /** Tries until there is an answer. */
  PlanOutcome deliver(
      TopicPartition partition,
      Mark plan,
      List<ConsumerRecord<byte[], byte[]>> records,
      LogOffsets log)
      throws InterruptedException {
    EventFormat format = new EventFormat(requireNonNull(plan.fields()));
    List<Event> events = new ArrayList<>();
    List<Long> offsets = new ArrayList<>();
    BitSet refused = plan.refusedBits();
    BitSet spent = plan.spentBits();
    List<Letter> bad = new ArrayList<>();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      try {
        Event event =
            format.read(
                record.value(),
                fault ->
                    IgnoredLabels.OF_PROCESS.note(
                        partition + " at " + record.offset(), fault.detail()));
        int place = (int) (record.offset() - plan.offset());
        if (refused.get(place)) {
          throw Refusal.invalid("region", "'" + event.region() + "' is refused by the cluster");
        }
        if (!spent.get(place)) {
          events.add(event);
          offsets.add(record.offset());
        }
      } catch (Refusal refusal) {
        bad.add(new Letter(record, refusal.detail()));
      }
    }
    Body body = new Body(sourceOf(partition), plan.session(), plan.sequence(), true, events);
    try {
      if (!events.isEmpty()) {
        byte[] receipt =
            post("/v1/events", body, saved -> saved.isInt() && saved.intValue() == events.size());
        IgnoredLabels.OF_PROCESS.noteReceipt(partition.toString(), receipt);
      }
    } catch (Refusal refusal) {
      return resolve(refusal, body, offsets);
    }
    try (HeldUp held = new HeldUp(cluster, body.source, plan)) {
      deadLetters.setAside(bad, () -> held.tell(log, partition));
    }
    return new PlanOutcome.Settled(new Counts(records.size() - bad.size(), bad.size(), 0));
  }

  /** A refusal that is no batch's fault, such as that of a token, ends the bridge. */
  private PlanOutcome resolve(Refusal refusal, Body body, List<Long> offsets)
      throws InterruptedException {
    if (refusal.status() == Refusal.TOO_OLD) {
      // Another bridge has withdrawn the batch, or its number is far from the cluster's time.
      clock.synchronize();
      return withdraw(body, offsets, Set.of(), false);
    }
    if (canHalve(refusal, body)) {
      LOG.warn("{} sends {} events in halves: {}", body.source, offsets.size(), refusal.detail());
      return withdraw(body, offsets, Set.of(), true);
    }
    if (refusal.status() != Refusal.INVALID || !"region".equals(refusal.field())) {
      throw refusal;
    }
    // Halving finds a region that the refusal does not name.
    Set<String> regions = regionsBlamedBy(refusal, body.events);
    return withdraw(body, offsets, regions, regions.isEmpty());
  }

  /** A refusal speaks for one try. A paused bridge may still make another, which could succeed. */
  private PlanOutcome withdraw(
      Body body, List<Long> offsets, Set<String> refusedRegions, boolean tooLarge)
      throws InterruptedException {
    BitSet saved = new BitSet();
    try {
      withdraw(body, 0, saved);
    } catch (Refusal refusal) {
      if (refusal.status() == Refusal.TOO_OLD) {
        return new PlanOutcome.Doubt();
      }
      throw refusal;
    }
    List<Long> refused = new ArrayList<>();
    List<Long> rest = new ArrayList<>();
    for (int i = 0; i < offsets.size(); i++) {
      if (!saved.get(i)) {
        (refusedRegions.contains(body.events.get(i).region()) ? refused : rest).add(offsets.get(i));
      }
    }
    return new PlanOutcome.Withdrawn(refused, rest, tooLarge);
  }

  /**
   * Notes which events are saved, counting them from {@code first}. A body that is too large for a
   * node can be withdrawn in slices, because each group has saved all of its events or none.
   */
  private void withdraw(Body body, int first, BitSet saved) throws InterruptedException {
    try {
      Withdrawal answer =
          Json.read(post("/v1/withdrawals", body, JsonNode::isArray), Withdrawal.class);
      answer.saved().forEach(index -> saved.set(first + index));
    } catch (Refusal refusal) {
      if (!canHalve(refusal, body)) {
        throw refusal;
      }
      int half = body.events.size() / 2;
      withdraw(body.slice(0, half), first, saved);
      withdraw(body.slice(half, body.events.size()), first + half, saved);
    }
  }

  private static boolean canHalve(Refusal refusal, Body body) {
    return refusal.status() == Refusal.TOO_LARGE && body.events.size() > 1;
  }

  /** A proxy may answer 200 by itself, so only an answer whose field "saved" fits counts. */
  private byte[] post(String path, Body body, Predicate<JsonNode> fits)
      throws InterruptedException {
    return post(path, body.source, Json.toBytes(body), answer -> fits.test(answer.path("saved")));
  }

  private byte[] post(String path, String source, byte[] json, Predicate<JsonNode> fits)
      throws InterruptedException {
    ClusterApi.Read<byte[]> request =
        ClusterApi.hurried(
            node -> {
              byte[] answer = node.send("POST", path, json);
              if (!fits.test(Json.MAPPER.readTree(answer))) {
                throw new IOException(node.url() + " gave an answer that is no receipt");
              }
              return answer;
            });
    return untilAnswered(
        source,
        () -> {
          room.take(json.length);
          long beganNanos = System.nanoTime();
          try {
            return cluster.readOnce(request);
          } finally {
            room.giveBack(json.length, System.nanoTime() - beganNanos);
          }
        });
  }

  private interface Question {
    byte[] ask() throws IOException, InterruptedException;
  }

  private static byte[] untilAnswered(String source, Question question)
      throws InterruptedException {
    for (long tries = 0; ; tries++) {
      try {
        return question.ask();
      } catch (IOException unknown) {
        if (tries % TRIES_PER_WARNING == 0) {
          LOG.warn("{} waits for the cluster: {}", source, unknown.getMessage());
        }
        Thread.sleep(PAUSE_MS);
      }
    }
  }

  /** The only one, or those that the refusal names, if it names any. */
  private static Set<String> regionsBlamedBy(Refusal refusal, List<Event> events) {
    if (!refusal.barredRegions().isEmpty()) {
      return refusal.barredRegions();
    }
    List<String> regions = events.stream().map(Event::region).distinct().toList();
    return regions.stream()
        .filter(
            name -> regions.size() == 1 || refusal.detail().startsWith("region '" + name + "' is "))
        .max(Comparator.comparingInt(String::length))
        .map(Set::of)
        .orElse(Set.of());
  }

  /** It need not be unique, since the session is. */
  private static String sourceOf(TopicPartition partition) {
    String topic = partition.topic();
    return "kafka:%s:%s"
        .formatted(
            topic.substring(0, Math.min(MAX_TOPIC_CHARS, topic.length())), partition.partition());
  }
}
