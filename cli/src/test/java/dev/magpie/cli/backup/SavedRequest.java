package dev.magpie.cli.backup;

import dev.magpie.protocol.Labels;
import dev.magpie.summary.view.EventColumns;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * An event of a {@link RandomHistory}.
 *
 * @param own the window of its own time
 * @param window the one in which it counts
 * @param isShown false if no summary has it, as in a partial result
 * @param isRepeat a doubtful span that does tell of another event's request
 */
record SavedRequest(
    long own,
    long window,
    boolean isShown,
    boolean isRepeat,
    String merchant,
    String region,
    String endpoint,
    long latencyUs,
    boolean failed,
    long amount) {

  String valueOf(String key) {
    return switch (key) {
      case "merchant" -> merchant;
      case "region" -> region;
      case "endpoint" -> endpoint;
      default -> "v1";
    };
  }

  SavedRequest hidden() {
    return new SavedRequest(
        own, window, false, isRepeat, merchant, region, endpoint, latencyUs, failed, amount);
  }

  /** As a recorder of views takes them. */
  record Columns(List<SavedRequest> all) implements EventColumns {
    private <T> Column<T> of(Function<SavedRequest, T> value) {
      return Column.of(IntStream.range(0, size()).toArray(), i -> value.apply(all.get(i)));
    }

    @Override
    public int size() {
      return all.size();
    }

    @Override
    public String source() {
      return "api";
    }

    @Override
    public long latencyUs(int event) {
      return all.get(event).latencyUs;
    }

    @Override
    public BitSet failed() {
      BitSet failed = new BitSet();
      IntStream.range(0, size()).filter(i -> all.get(i).failed).forEach(failed::set);
      return failed;
    }

    @Override
    public BitSet leftOut() {
      return new BitSet();
    }

    @Override
    public Column<byte[]> labels() {
      return of(one -> Labels.of(Map.of("endpoint", one.endpoint, "version", "v1")).toBytes());
    }

    @Override
    public Column<String> regions() {
      return of(SavedRequest::region);
    }

    @Override
    public Column<String> merchants() {
      return of(SavedRequest::merchant);
    }

    @Override
    public Column<String> units() {
      return of(any -> "USD");
    }

    @Override
    public long amount(int event) {
      return all.get(event).amount;
    }
  }
}
