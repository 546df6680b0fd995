package dev.magpie.protocol;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Names an OpenTelemetry span by its content, since exporters number nothing. A batch of spans has
 * a session's name of a form that only nodes may use. That name tells that the batch has {@link
 * SpanIds}, by which its retries are known, and may end with its {@linkplain #exporterOf exporter}.
 *
 * <p>A group compares 72 of the 80 bits. With the 2^20 spans that it may remember on a heap of 2
 * GB, a new span is mistaken for a retry with a chance of 2^-52.
 */
public final class Fingerprint {
  public static final int BYTES = 10;

  private static final String PREFIX = "fingerprint:";
  private static final Pattern FORM =
      Pattern.compile(PREFIX + "[0-9a-f]{" + 2 * BYTES + "}(:[0-9a-f]{16})?");

  private Fingerprint() {}

  /** Takes the first {@link #BYTES} of a cryptographic digest. */
  public static BatchId toId(String source, byte[] digest) {
    return toId(source, digest, "");
  }

  /**
   * The same, for a source that unrelated exporters may share.
   *
   * @param exporter 16 hexadecimal digits, or empty if the source is its own
   */
  public static BatchId toId(String source, byte[] digest, String exporter) {
    String session = PREFIX + HexFormat.of().formatHex(digest, 0, BYTES);
    return new BatchId(source, exporter.isEmpty() ? session : session + ':' + exporter, 0);
  }

  /**
   * Names the process whose clock dated a batch of spans. A group keeps its share of memory, and
   * the times that it has forgotten, under that name.
   */
  public static String exporterOf(BatchId id) {
    int end = PREFIX.length() + 2 * BYTES;
    return id.session().length() > end ? "otlp-" + id.session().substring(end + 1) : id.source();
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
