package dev.magpie.protocol;

import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names a batch by its content, for senders that do not number their batches. It travels as a
 * session's name of a form that only nodes may use.
 *
 * <p>A new batch is mistaken for a retry only if its 80 bits equal those of one of the at most 2^20
 * that its group remembers: a chance of 2^-60.
 */
public final class Fingerprint {
  public static final int BYTES = 10;

  private static final String PREFIX = "fingerprint:";
  private static final Pattern FORM = Pattern.compile(PREFIX + "[0-9a-f]{" + 2 * BYTES + "}");

  private Fingerprint() {}

  /** Takes the first {@link #BYTES} of a cryptographic digest. */
  public static BatchId toId(String source, byte[] digest) {
    return new BatchId(source, PREFIX + HexFormat.of().formatHex(digest, 0, BYTES), 0);
  }

  /** Null for a batch of an ordinary session. */
  public static byte @Nullable [] of(BatchId id) {
    String session = id.session();
    return session.startsWith(PREFIX) && FORM.matcher(session).matches()
        ? HexFormat.of().parseHex(session, PREFIX.length(), session.length())
        : null;
  }

  /** Returns a client's batch, unless its session has the reserved form. */
  public static Batch checkAbsent(Batch batch) {
    if (of(batch.id()) != null) {
      throw Refusal.invalid("session", "has a form that is reserved for OpenTelemetry exports");
    }
    return batch;
  }
}
