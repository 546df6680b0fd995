package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What Magpie reads of the process that made some spans. */
final class Resource {
  static final String UNNAMED = "";

  /** A span has it until its own is read, which may follow the span. */
  static final Resource UNREAD = new Resource();

  /** Only those that the schedule or a label names, and those that tell of sampling. */
  final Map<String, Value> attributes = new HashMap<>();

  /** See {@link SpanLabels#statedIn}. */
  @Nullable Value @Nullable [] labelValues;

  /** What could not be read. */
  @Nullable String fault;

  private long hash;
  // Each span asks for these, once all attributes are read.
  private final Map<String, String> sourceByKey = new HashMap<>();
  private @Nullable Boolean statesSampling;

  /** Takes each of its attributes, in any order. */
  void addToHash(String key, Value value) {
    hash += Hashing.murmur3_128().hashString(key + '=' + value.text(), UTF_8).asLong();
  }

  /** Tells resources apart that have no source. */
  long hash() {
    return hash;
  }

  boolean statesSampling() {
    if (statesSampling == null) {
      statesSampling = Sampling.isStatedBy(attributes);
    }
    return statesSampling;
  }

  String source(String key) {
    return sourceByKey.computeIfAbsent(key, this::checkedSource);
  }

  /** A source only picks the shards, so a bad one is no reason to lose the span. */
  private String checkedSource(String key) {
    Value value = attributes.get(key);
    return value != null && value.isName() ? value.text() : UNNAMED;
  }
}
