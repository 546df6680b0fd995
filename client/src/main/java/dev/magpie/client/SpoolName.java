package dev.magpie.client;

import static java.util.Objects.requireNonNull;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a file in a spool, which is also its state.
 *
 * <pre>
 * TIME-RANDOM-EVENTS-BYTES.new                                  no try can have saved its events
 * TIME-RANDOM-EVENTS-BYTES.SESSION.SEQUENCE.STAMP.FORM.sent     they may be saved as that batch
 * </pre>
 *
 * @param key the time and the random digits
 * @param leftIn another client's folder, while it is still there
 */
record SpoolName(String key, int events, int bytes, @Nullable Sent sent, @Nullable Path leftIn) {
  /**
   * @param form in which the file's events are sent, or {@link #AS_STORED}
   */
  record Sent(String session, long sequence, long stampMs, int form) {}

  /** The file has the very frame that was sent. */
  static final int AS_STORED = 0;

  static final int IN_ROWS = 3;

  private static final Pattern PATTERN =
      Pattern.compile(
          "(\\d{13}-[0-9a-f]{16})-([1-9]\\d{0,4})-([1-9]\\d{0,6})"
              + "\\.(?:new|([0-9a-f]{16})\\.(\\d{1,18})\\.(-?\\d{1,18})\\.([036])\\.sent)");

  static SpoolName fresh(int events, int bytes) {
    long nowMs = Math.max(0, System.currentTimeMillis());
    String key = String.format(Locale.ROOT, "%013d-%s", nowMs, MagpieClient.randomName());
    return new SpoolName(key, events, bytes, null, null);
  }

  /** For a cluster that takes this form at most. */
  static int formFor(int offered) {
    return offered < Batch.CODED_FORM ? IN_ROWS : Batch.CODED_FORM;
  }

  /** Null for a file that is none of a spool's. */
  static @Nullable SpoolName parse(String text) {
    Matcher parts = PATTERN.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    Sent sent =
        parts.group(4) == null
            ? null
            : new Sent(
                BatchId.SPOOLING + parts.group(4),
                Long.parseLong(parts.group(5)),
                Long.parseLong(parts.group(6)),
                Integer.parseInt(parts.group(7)));
    SpoolName name =
        new SpoolName(
            requireNonNull(parts.group(1)),
            Integer.parseInt(parts.group(2)),
            Integer.parseInt(parts.group(3)),
            sent,
            null);
    return name.text().equals(text) ? name : null;
  }

  /** With null, the name under which its events are new. */
  SpoolName as(@Nullable Sent batch) {
    return new SpoolName(key, events, bytes, batch, leftIn);
  }

  SpoolName in(@Nullable Path folder) {
    return new SpoolName(key, events, bytes, sent, folder);
  }

  /** What the file takes of a disk with blocks of 4 KiB. */
  long diskBytes() {
    return (bytes + 4095) / 4096 * 4096L;
  }

  String text() {
    String id = key + "-" + events + "-" + bytes;
    if (sent == null) {
      return id + ".new";
    }
    String session = sent.session.substring(BatchId.SPOOLING.length());
    return id
        + "."
        + session
        + "."
        + sent.sequence
        + "."
        + sent.stampMs
        + "."
        + sent.form
        + ".sent";
  }
}
