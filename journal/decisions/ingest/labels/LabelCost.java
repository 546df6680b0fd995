import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.TupleCounts;
import dev.magpie.protocol.json.BatchJson;
import java.util.List;
import java.util.Map;

/** LabelCost COMBINATIONS AMOUNT_SHARE: ns and bytes for each event. Compile it with PlainCost. */
public class LabelCost {
  public static void main(String[] args) throws Exception {
    Mix mix = Mix.REFERENCE.withLabels(Integer.parseInt(args[0]), Double.parseDouble(args[1]));
    Traffic.Generator traffic = new Traffic(mix, 1).generator(0);
    TupleCounts counts = new TupleCounts(8 << 20);
    for (int i = 0; i < 1_000_000; i++) {
      counts.add(traffic.next().labels());
    }
    NameList list = NameList.of(1, List.of(), List.of(), counts.busiest(3, 200_000));
    List<List<Event>> batches = PlainCost.batchesOf(traffic);
    List<BatchBuilder> builders = batches.stream().map(events -> {
      BatchBuilder builder = new BatchBuilder();
      events.forEach(builder::add);
      return builder;
    }).toList();
    BatchId id = new BatchId("a", BatchId.RAW, 0);
    for (NameList used : List.of(NameList.NONE, list)) {
      double bytes = builders.stream().mapToInt(b -> b.toCoded(id, 0, 0, 0, used, null).length).sum();
      System.out.printf("%d tuples listed: %.2f bytes, ", used.tuples().size(), bytes / PlainCost.SIZE / PlainCost.BATCHES);
      PlainCost.time("encode", () -> builders.forEach(b -> b.toCoded(id, 0, 0, 0, used, null)));
    }
    PlainCost.timeClient("handle", batches, (client, e) -> {
      if (e.amount() == null) {
        client.record(e.timeMs(), e.merchant(), e.region(), e.latencyUs(), e.failed(), e.labels());
      } else {
        client.record(e.timeMs(), e.merchant(), e.region(), e.latencyUs(), e.failed(), e.labels(), e.amount(), e.unit());
      }
    });
    if (mix.labels() > 0) {
      PlainCost.timeClient("map", batches, (client, e) ->
          client.record(e.timeMs(), e.merchant(), e.region(), e.latencyUs(), e.failed(),
              Map.of("endpoint", e.labels().value(0), "status", e.labels().value(1), "version", e.labels().value(2))));
    }
    List<byte[]> json = batches.stream().map(PlainCost::jsonOf).toList();
    PlainCost.time("json", () -> json.forEach(BatchJson::parse));
    System.out.println();
    System.exit(0);
  }
}
