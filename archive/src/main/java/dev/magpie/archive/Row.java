package dev.magpie.archive;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.magpie.protocol.Event;
import java.util.Objects;

/**
 * An event as a file has it.
 *
 * @param window the one in which it counts
 */
public record Row(long window, String source, Event event, boolean sampled) {
  /** Of all that it holds. The sum of these tells sets of rows apart, whatever their order. */
  long digest() {
    HashStream64 hash =
        Hashing.komihash5_0()
            .hashStream()
            .putLong(window)
            .putString(source)
            .putBoolean(sampled)
            .putLong(event.timeMs())
            .putString(event.merchant())
            .putString(event.region())
            .putLong(event.latencyUs())
            .putBoolean(event.failed())
            .putLong(Objects.requireNonNullElse(event.amount(), -1L))
            .putString(event.unit());
    for (int i = 0; i < event.labels().size(); i++) {
      hash.putString(event.labels().key(i)).putString(event.labels().value(i));
    }
    return hash.getAsLong();
  }
}
