package dev.magpie.peer.driver;

import dev.magpie.peer.wire.Output;
import dev.magpie.peer.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Hands a source's events to its producer once in each batch interval, and also within 100 ms of a
 * window's end, or the watermark would pass them by. A source keeps to one partition, so that a
 * batch is one request to one broker. Sources take turns, as unrelated machines would.
 */
abstract class KafkaSender implements Sender {
  private static final int TICKS_AFTER_WINDOW = 100 / Workload.TICK_MS;

  record Link(Producer<byte[], byte[]> producer, int source, int partitions, Acks acks) {}

  final Link link;
  final Output out = new Output();
  private int held;
  private long oldestMs;

  private KafkaSender(Link link) {
    this.link = link;
  }

  abstract void hold(long timeMs, String merchant, String region, long latencyUs);

  /** Sends all that is held, with the callback on the last record. */
  abstract void send(Callback whenSaved);

  @Override
  public final void record(long timeMs, String merchant, String region, long latencyUs) {
    if (held++ == 0) {
      oldestMs = timeMs;
    }
    hold(timeMs, merchant, region, latencyUs);
  }

  @Override
  public final void ticked(long tickMs) {
    long turn = tickMs / Workload.TICK_MS + link.source / link.partitions;
    boolean windowHasEnded =
        oldestMs / Wire.WINDOW_MS < (tickMs + Workload.TICK_MS) / Wire.WINDOW_MS;
    if (turn % (link.acks.batchMs / Workload.TICK_MS) == 0
        || (windowHasEnded && turn % TICKS_AFTER_WINDOW == 0)) {
      flush();
    }
  }

  @Override
  public final void flush() {
    if (held == 0) {
      return;
    }
    int count = held;
    long firstMs = oldestMs;
    long sentMs = System.currentTimeMillis();
    held = 0;
    send(
        (place, failure) -> {
          if (failure == null) {
            link.acks.add(count, firstMs, System.currentTimeMillis() - sentMs);
          }
        });
  }

  final ProducerRecord<byte[], byte[]> recordOf(long timeMs, byte[] value) {
    return new ProducerRecord<>(
        Wire.EVENTS_TOPIC, link.source % link.partitions, timeMs, null, value);
  }

  /** A record for each event. A partition keeps their order, so the last one's ack covers all. */
  static final class Events extends KafkaSender {
    private final List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();

    Events(Link link) {
      super(link);
    }

    @Override
    void hold(long timeMs, String merchant, String region, long latencyUs) {
      records.add(recordOf(timeMs, out.name(merchant).name(region).number(latencyUs).take()));
    }

    @Override
    void send(Callback whenSaved) {
      for (int i = 0; i < records.size(); i++) {
        link.producer().send(records.get(i), i == records.size() - 1 ? whenSaved : null);
      }
      records.clear();
    }
  }

  /** One record for all. */
  static final class Batches extends KafkaSender {
    private final Output events = new Output();
    private final List<String> regions = new ArrayList<>();
    private long newestMs;

    Batches(Link link) {
      super(link);
    }

    @Override
    void hold(long timeMs, String merchant, String region, long latencyUs) {
      int index = regions.indexOf(region);
      if (index < 0) {
        index = regions.size();
        regions.add(region);
      }
      events.name(merchant).number(index).number(timeMs - newestMs).number(latencyUs);
      newestMs = timeMs;
    }

    @Override
    void send(Callback whenSaved) {
      out.number(regions.size());
      regions.forEach(out::name);
      link.producer().send(recordOf(newestMs, out.drain(events).take()), whenSaved);
      regions.clear();
      newestMs = 0;
    }
  }
}
