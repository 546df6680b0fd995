package dev.magpie.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Reply;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client on real sockets and threads. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MagpieClientTest {
  private final Map<BatchId, Batch> stored = new ConcurrentHashMap<>();

  private byte[] save(Batch batch, @Nullable String hint) {
    stored.putIfAbsent(batch.id(), batch);
    return new Reply.Saved(batch.id().sequence(), new Receipt(batch.size(), List.of()), hint)
        .toBytes();
  }

  private List<Event> storedEvents() {
    return stored.values().stream().flatMap(batch -> batch.events().stream()).toList();
  }

  @Test
  void eventsFromManyThreadsArriveOnce() throws IOException {
    try (ScriptedNode node = new ScriptedNode(batch -> save(batch, null));
        MagpieClient client = MagpieClient.builder("s", node.url()).build()) {
      IntStream.range(0, 200_000).parallel().forEach(i -> client.record("m" + i, "r" + i % 40, i));
      assertThat(client.flush().join().saved()).isEqualTo(200_000);
    }
    assertThat(storedEvents()).allMatch(e -> e.merchant().equals("m" + e.latencyUs()));
    assertThat(storedEvents()).allMatch(e -> e.region().equals("r" + e.latencyUs() % 40));
    assertThat(stored.values()).allMatch(batch -> batch.regions().size() <= 40);
    assertThat(storedEvents().stream().mapToLong(Event::latencyUs).sorted().toArray())
        .isEqualTo(LongStream.range(0, 200_000).toArray());
  }

  /** Under any other name a node would ignore its stamps, and go by the events' times. */
  @Test
  void itsSessionIsAStampedOne() throws IOException {
    try (ScriptedNode node = new ScriptedNode(batch -> save(batch, null));
        MagpieClient client = MagpieClient.builder("s", node.url()).build()) {
      client.record("m", "r", 1);
      client.flush().join();
    }
    assertThat(stored.keySet()).isNotEmpty().allMatch(BatchId::isStamped);
  }

  @Test
  void badEventsAreCountedAndSpoilNoOthers() throws IOException {
    Event good = new Event(-5, "caf\u00e9 \ud83d\udc26", "\u6771", Event.LATENCY_LIMIT_US - 1);
    try (ScriptedNode node = new ScriptedNode(batch -> save(batch, null));
        MagpieClient client = MagpieClient.builder("s", node.url()).build()) {
      assertThat(client.record("", "r", 1)).isFalse();
      assertThat(client.record("m".repeat(129), "r", 1)).isFalse();
      assertThat(client.record("\ud83d", "r", 1)).isFalse();
      assertThat(client.record("m", "", 1)).isFalse();
      assertThat(client.record("m", "r", -1)).isFalse();
      assertThat(client.record(good)).isTrue();
      assertThat(client.stats().invalid()).isEqualTo(5);
    }
    assertThat(storedEvents()).containsExactly(good);
  }

  @Test
  void itPassesOverSilentDeadAndBabblingNodes() throws IOException {
    try (ClientThreads threads = new ClientThreads(2);
        ScriptedNode good = new ScriptedNode(batch -> save(batch, "not a URL"));
        ScriptedNode silent = new ScriptedNode(batch -> null);
        ScriptedNode babbling = new ScriptedNode(batch -> new byte[] {99})) {
      List<String> urls = List.of(good.url(), silent.url(), babbling.url(), "http://127.0.0.1:1");
      List<MagpieClient> clients =
          IntStream.range(0, 40)
              .mapToObj(i -> MagpieClient.builder("s" + i, urls).threads(threads).build())
              .toList();
      clients.forEach(client -> client.record("m", "r", 1));
      for (MagpieClient client : clients) {
        assertThat(client.closeAsync(Duration.ofMinutes(1)).join().saved()).isEqualTo(1);
      }
    }
    assertThat(storedEvents()).hasSize(40);
  }

  @Test
  void itFollowsAHint() throws IOException {
    CountDownLatch arrived = new CountDownLatch(1);
    try (ScriptedNode owner =
            new ScriptedNode(
                batch -> {
                  arrived.countDown();
                  return save(batch, null);
                });
        ScriptedNode other = new ScriptedNode(batch -> save(batch, owner.url()));
        MagpieClient client = MagpieClient.builder("s", other.url()).build()) {
      for (int sent = 1; arrived.getCount() > 0; sent++) {
        client.record("m", "r", 1);
        assertThat(client.flush().join().saved()).isEqualTo(sent);
      }
    }
  }

  @Test
  void aFullBufferDropsNewEventsAndClosingAccountsForTheRest() throws Exception {
    List<Outcome> outcomes = new CopyOnWriteArrayList<>();
    CountDownLatch sent = new CountDownLatch(1);
    try (ScriptedNode silent =
        new ScriptedNode(
            batch -> {
              sent.countDown();
              return null;
            })) {
      MagpieClient client =
          MagpieClient.builder("s", silent.url())
              .bufferBytes(1000)
              .listener((batch, outcome) -> outcomes.add(outcome))
              .build();
      long accepted = IntStream.range(0, 1000).filter(i -> client.record("m", "r", 1)).count();
      assertThat(accepted).isBetween(100L, 200L);
      assertThat(client.stats().dropped()).isEqualTo(1000 - accepted);
      sent.await();

      ClientStats last = client.closeAsync(Duration.ofMillis(50)).join();
      assertThat(last.unknown()).isPositive();
      assertThat(last.lost()).isEqualTo(1000);
      assertThat(last.pending() + last.bufferedBytes()).isZero();
      assertThat(outcomes).isNotEmpty().allMatch(Outcome.Unknown.class::isInstance);
      assertThat(client.record("m", "r", 1)).isFalse();
      client.close();
    }
  }

  @Test
  void aListenerThatThrowsStopsNothing() throws IOException {
    BatchListener broken =
        (batch, outcome) -> {
          throw new IllegalStateException("on purpose");
        };
    try (ScriptedNode node = new ScriptedNode(batch -> save(batch, null));
        MagpieClient client = MagpieClient.builder("s", node.url()).listener(broken).build()) {
      client.record("m", "r", 1);
      assertThat(client.flush().join().saved()).isEqualTo(1);
    }
  }

  /** Each call to the listener or the clock throws in turn, and nobody flushes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallbackThatThrowsAnErrorOrACheckedExceptionStopsNothing(boolean checked) throws Exception {
    for (int failing = 1; failing <= 16; failing++) {
      AtomicInteger callsLeft = new AtomicInteger();
      Runnable callback =
          () -> {
            if (callsLeft.decrementAndGet() == 0) {
              throwAny(checked ? new IOException("on purpose") : new StackOverflowError());
            }
          };
      Semaphore settled = new Semaphore(0);
      BatchListener listener =
          new BatchListener() {
            @Override
            public void sending(SentBatch batch) {
              callback.run();
            }

            @Override
            public void settled(SentBatch batch, Outcome outcome) {
              settled.release();
              callback.run();
            }
          };
      try (ScriptedNode node = new ScriptedNode(batch -> save(batch, null))) {
        MagpieClient client =
            MagpieClient.builder("s", node.url())
                .batchInterval(Duration.ofMillis(10))
                .listener(listener)
                .clock(
                    () -> {
                      callback.run();
                      return Instant.now();
                    })
                .build();
        callsLeft.set(failing);
        int accepted = 0;
        for (int i = 0; i < 5; i++) {
          if (client.record("m", "r", 1)) {
            accepted++;
            assertThat(settled.tryAcquire(30, SECONDS)).as("call %s", failing).isTrue();
          }
        }
        client.close();
        assertThat(client.stats().saved()).isEqualTo(accepted).isGreaterThanOrEqualTo(4);
        assertThat(client.stats().dropped()).isEqualTo(5 - accepted);
      }
    }
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void throwAny(Throwable failure) throws T {
    throw (T) failure;
  }

  @Test
  void aNullEventIsInvalid() {
    try (MagpieClient client = MagpieClient.builder("s", "http://127.0.0.1:1").build()) {
      assertThat(client.record(null)).isFalse();
      assertThat(client.stats().invalid()).isOne();
    }
  }

  /** The listener stands in for a name server that does not answer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("slow")
  void closingEndsWhileTheClientsThreadIsStuck(boolean async) throws Exception {
    CountDownLatch stuck = new CountDownLatch(1);
    CompletableFuture<Void> released = new CompletableFuture<>();
    BatchListener blocking =
        (batch, outcome) -> {
          stuck.countDown();
          released.join();
        };
    try (ScriptedNode node = new ScriptedNode(batch -> save(batch, null))) {
      MagpieClient client = MagpieClient.builder("s", node.url()).listener(blocking).build();
      client.record("m", "r", 1);
      stuck.await();
      client.record("m", "r", 2);
      CompletableFuture<ClientStats> flushed = client.flush();

      CompletableFuture<?> closed =
          async ? client.closeAsync(Duration.ZERO) : CompletableFuture.runAsync(client::close);
      assertThat(closed).succeedsWithin(40, SECONDS);
      // A busy machine may have made it retry and connect again.
      ClientStats last = client.stats();
      assertThat(flushed)
          .isCompletedWithValue(
              new ClientStats(1, 0, 0, 1, 0, 0, 0, 0, last.retries(), last.moves()));
    } finally {
      released.complete(null);
    }
  }

  @Test
  void closingSharedThreadsSettlesTheirClientsAccounts() {
    ClientThreads threads = new ClientThreads(1);
    MagpieClient client = MagpieClient.builder("s", "http://127.0.0.1:1").threads(threads).build();
    client.record("m", "r", 1);
    CompletableFuture<ClientStats> closed = client.closeAsync(Duration.ofHours(1));
    threads.close();

    assertThat(client.flush().join().dropped()).isOne();
    assertThat(closed).succeedsWithin(30, SECONDS).extracting(ClientStats::pending).isEqualTo(0L);
  }

  @Test
  void badSettingsAreRefusedAtOnce() {
    assertThatIllegalArgumentException().isThrownBy(() -> MagpieClient.builder("s"));
    assertThatIllegalArgumentException().isThrownBy(() -> MagpieClient.builder("s", "host:1"));
    assertThatIllegalArgumentException().isThrownBy(() -> MagpieClient.builder("", "http://h:1"));
  }
}
