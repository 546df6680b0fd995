package dev.magpie.peer.flink;

import dev.magpie.peer.wire.Wire;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.windowing.ProcessAllWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Local and global aggregation: each source subtask summarises its own partitions, and one window
 * operator merges the summaries. No event is shuffled, so a hot merchant makes no hot subtask.
 */
public final class Job {
  private static final TypeInformation<byte[]> BYTES =
      PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;

  private Job() {}

  /** Takes a {@link Method}, and the folder with the Kafka clients' settings. */
  public static void main(String[] args) throws Exception {
    Method method = Method.valueOf(args[0]);
    Path settings = Path.of(args[1]);
    KafkaSource<byte[]> source =
        KafkaSource.<byte[]>builder()
            .setProperties(Wire.settings(settings, "source"))
            .setTopics(Wire.EVENTS_TOPIC)
            .setDeserializer(new Values())
            .build();
    // A transaction would hold each result back until the next checkpoint.
    KafkaSink<byte[]> sink =
        KafkaSink.<byte[]>builder()
            .setKafkaProducerConfig(Wire.settings(settings, "sink"))
            .setDeliveryGuarantee(DeliveryGuarantee.AT_LEAST_ONCE)
            .setRecordSerializer(
                (json, context, time) -> new ProducerRecord<>(Wire.RESULTS_TOPIC, json))
            .build();

    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink
        .fromSource(
            source,
            WatermarkStrategy.forBoundedOutOfOrderness(Duration.ofMillis(Wire.GRACE_MS)),
            "events")
        .transform("summarise", BYTES, new LocalSummaries(method))
        .windowAll(TumblingEventTimeWindows.of(Duration.ofMillis(Wire.WINDOW_MS)))
        .aggregate(
            new Merge(method),
            new ToJson(),
            Types.GENERIC(Total.class),
            Types.GENERIC(Answer.class),
            BYTES)
        .sinkTo(sink)
        .setParallelism(1);
    flink.execute("top merchants and latencies");
  }

  private static final class Values implements KafkaRecordDeserializationSchema<byte[]> {
    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<byte[]> out) {
      out.collect(record.value());
    }

    @Override
    public TypeInformation<byte[]> getProducedType() {
      return BYTES;
    }
  }

  private static final class ToJson extends ProcessAllWindowFunction<Answer, byte[], TimeWindow> {
    @Override
    public void process(Context context, Iterable<Answer> only, Collector<byte[]> out)
        throws IOException {
      out.collect(only.iterator().next().json(context.window().getStart() / Wire.WINDOW_MS));
    }
  }

  private record Merge(Method method) implements AggregateFunction<byte[], Total, Answer> {
    @Override
    public Total createAccumulator() {
      return method.total();
    }

    @Override
    public Total add(byte[] part, Total total) {
      total.merge(part);
      return total;
    }

    @Override
    public Total merge(Total one, Total other) {
      return add(other.toBytes(), one);
    }

    @Override
    public Answer getResult(Total total) {
      return total.answer();
    }
  }
}
