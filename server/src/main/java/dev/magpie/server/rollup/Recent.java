package dev.magpie.server.rollup;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The values that were used last, up to a total weight. Not thread-safe. */
final class Recent<K, V> {
  private final Map<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
  private final long maxWeight;
  private final ToLongFunction<V> weigher;
  private long weight;

  Recent(long maxWeight, ToLongFunction<V> weigher) {
    this.maxWeight = maxWeight;
    this.weigher = weigher;
  }

  @Nullable V get(K key) {
    return values.get(key);
  }

  V put(K key, V value) {
    V old = values.put(key, value);
    weight += weigher.applyAsLong(value) - (old == null ? 0 : weigher.applyAsLong(old));
    for (Iterator<V> oldest = values.values().iterator(); weight > maxWeight; oldest.remove()) {
      weight -= weigher.applyAsLong(oldest.next());
    }
    return value;
  }
}
