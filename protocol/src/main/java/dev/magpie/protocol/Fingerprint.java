package dev.magpie.protocol;

import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Names an OpenTelemetry span by its content, since exporters number nothing. A batch of spans has
 * a session's name of a form that only nodes may use. That name tells that the batch has {@link
 * SpanIds}, by which its retries are known.
 *
 * <p>A group compares 72 of the 80 bits. With the 2^20 spans that it may remember on a heap of 2
 * GB, a new span is mistaken for a retry with a chance of 2^-52.
 */
public final class Fingerprint {
  public static final int BYTES = 10;

  /** Under one name, all spans that have no source would crowd into one row of shards. */
  public static final Set<String> SHARED_SOURCES =
      IntStream.range(0, 256)
          .mapToObj(i -> sharedSource((byte) i))
          .collect(Collectors.toUnmodifiableSet());

  private static final String PREFIX = "fingerprint:";
  private static final Pattern FORM = Pattern.compile(PREFIX + "[0-9a-f]{" + 2 * BYTES + "}");

  private Fingerprint() {}

  /** Takes the first {@link #BYTES} of a cryptographic digest. */
  public static BatchId toId(String source, byte[] digest) {
    return new BatchId(source, PREFIX + HexFormat.of().formatHex(digest, 0, BYTES), 0);
  }

  public static String sharedSource(byte number) {
    return "otlp-" + Byte.toUnsignedInt(number);
  }

  /** The inverse of {@link #sharedSource}. */
  public static byte numberOf(String sharedSource) {
    return (byte) Integer.parseInt(sharedSource.substring(sharedSource.indexOf('-') + 1));
  }

  public static boolean isSharedSource(String source) {
    return SHARED_SOURCES.contains(source);
  }

  /** False for a batch of an ordinary session. */
  public static boolean namesSpans(BatchId id) {
    return id.session().startsWith(PREFIX) && FORM.matcher(id.session()).matches();
  }

  /** Returns a client's batch, unless its session has the reserved form. */
  public static Batch checkAbsent(Batch batch) {
    if (namesSpans(batch.id())) {
      throw Refusal.invalid("session", "has a form that is reserved for OpenTelemetry exports");
    }
    return batch;
  }
}
