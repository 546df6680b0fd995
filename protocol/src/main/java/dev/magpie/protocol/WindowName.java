package dev.magpie.protocol;

import java.util.regex.Pattern;

/**
 * A window as a user names it: by its number, by a time that it holds, or by how long ago that was.
 *
 * @param field the parameter or option, which a {@link Refusal} blames
 * @param value the number, or a time in ms since 1970, or before now
 */
public record WindowName(String field, Form form, long value) {
  /** How it was written. */
  public enum Form {
    NUMBER,
    TIME,
    AGO
  }

  private static final Pattern WHOLE_NUMBER = Pattern.compile("[+-]?\\d+");
  private static final long YEAR_MS = Durations.parseMs("366d");
  private static final long FARTHEST = 1L << 62;

  public static WindowName parse(String field, String text) {
    if (Timestamps.beginsWithDate(text)) {
      try {
        return new WindowName(field, Form.TIME, Timestamps.parseMs(text));
      } catch (IllegalArgumentException bad) {
        throw Refusal.invalid(field, String.valueOf(bad.getMessage()));
      }
    }
    try {
      if (text.equals("now")) {
        return new WindowName(field, Form.AGO, 0);
      } else if (text.startsWith("-") && !WHOLE_NUMBER.matcher(text).matches()) {
        return new WindowName(field, Form.AGO, Durations.parseMs(text.substring(1)));
      }
      return new WindowName(field, Form.NUMBER, clamp(Long.parseLong(text)));
    } catch (IllegalArgumentException bad) {
      throw Refusal.invalid(
          field,
          "must be a window's number, a time like %s, a time ago like -5m, or now"
              .formatted(Timestamps.EXAMPLE));
    }
  }

  /** Leaves room for arithmetic: no window of a valid time lies this far out. */
  public static long clamp(long window) {
    return Math.max(-FARTHEST, Math.min(FARTHEST, window));
  }

  /** The window's number. One that is over a year ahead is a mistake, and is refused. */
  public long resolve(Layout layout, long nowMs) {
    long window = numberAt(layout, nowMs);
    if (window > layout.windowOf(nowMs + YEAR_MS)) {
      throw Refusal.invalid(
          field,
          "names a window that is over a year ahead; the present one is %d.%s"
              .formatted(
                  layout.windowOf(nowMs),
                  looksLikeUnixTime(nowMs)
                      ? " It looks like a Unix time: write a time like %s, or a time ago like -5m"
                          .formatted(Timestamps.EXAMPLE)
                      : ""));
    }
    return window;
  }

  /** The same for the end of a list, where a huge number means that there is no end. */
  public long resolveAsLimit(Layout layout, long nowMs) {
    return looksLikeUnixTime(nowMs) ? resolve(layout, nowMs) : numberAt(layout, nowMs);
  }

  private long numberAt(Layout layout, long nowMs) {
    return switch (form) {
      case NUMBER -> value;
      case TIME -> layout.windowOf(value);
      case AGO -> layout.windowOf(nowMs - value);
    };
  }

  private boolean looksLikeUnixTime(long nowMs) {
    return form == Form.NUMBER
        && (Math.abs(value - nowMs) < YEAR_MS || Math.abs(value - nowMs / 1000) < YEAR_MS / 1000);
  }
}
