package dev.magpie.peer.flink;

import dev.magpie.peer.flink.Answer.Merchant;
import dev.magpie.peer.wire.Input;
import dev.magpie.peer.wire.Output;
import java.util.HashMap;
import java.util.Map;

/**
 * Adds up {@link Kernel}s. A merchant may have had up to the floor of each part that left it out.
 *
 * <pre>part = floor merchantCount (name count doubt)* histograms</pre>
 */
public final class KernelTotal implements Total {
  private static final class Sum {
    long count;
    // The share of all floors that does not apply to this merchant.
    long excused;
  }

  private final Map<String, Sum> merchants = new HashMap<>();
  private final Histograms latencies = new Histograms();
  private long floors;

  @Override
  public void merge(byte[] part) {
    Input in = new Input(part);
    long floor = in.number();
    floors += floor;
    for (int left = in.size(); left > 0; left--) {
      Sum sum = merchants.computeIfAbsent(in.name(), unused -> new Sum());
      sum.count += in.number();
      sum.excused += floor - in.number();
    }
    latencies.merge(in);
  }

  @Override
  public byte[] toBytes() {
    Output out = new Output().number(floors).number(merchants.size());
    merchants.forEach((name, sum) -> out.name(name).number(sum.count).number(floors - sum.excused));
    latencies.write(out);
    return out.take();
  }

  @Override
  public Answer answer() {
    return Answer.of(
        merchants.entrySet().stream().map(entry -> merchant(entry.getKey(), entry.getValue())),
        floors,
        latencies.answer());
  }

  private Merchant merchant(String name, Sum sum) {
    return new Merchant(name, sum.count, sum.count, sum.count + floors - sum.excused);
  }
}
