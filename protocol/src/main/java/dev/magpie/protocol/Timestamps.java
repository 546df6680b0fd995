package dev.magpie.protocol;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Times as RFC 3339 writes them, as databases do ({@code 2027-01-08 09:30:00.5+01}), and as Go and
 * Java do, which add the zone's name to its offset.
 */
public final class Timestamps {
  public static final String EXAMPLE = "2027-01-08T09:30:00Z";

  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  // The offset says all. Go may also add a reading of its monotonic clock.
  private static final Pattern ZONE_NAME =
      Pattern.compile(
          "(?<=[+-]\\d\\d:\\d\\d|Z)\\[[\\w/+:-]+]$"
              + "|(?<= [+-]\\d{4}) ([A-Za-z]{3,5}|[+-]\\d{2,4})( m=[+-][\\d.]+)?$");
  private static final int FRACTION_AT = 19;
  private static final int DATE_LENGTH = 10;
  private static final int SECONDS_AT = 16;
  private static final int NANOS_END = 29;
  private static final DateTimeFormatter FORM =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[' ']")
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private Timestamps() {}

  public static boolean beginsWithDate(String text) {
    // Each row of a file comes here, and the first test spares nearly all of them the second.
    return text.startsWith("-", 4) && DATE.matcher(text).lookingAt();
  }

  /** A time without a zone is refused, since its reader may be in another than its writer. */
  public static long parseMs(String text) {
    String strict =
        text.startsWith(" ", DATE_LENGTH)
            ? text.substring(0, DATE_LENGTH) + 'T' + text.substring(DATE_LENGTH + 1)
            : text;
    if (strict.endsWith("]") || strict.indexOf(' ') != strict.lastIndexOf(' ')) {
      strict = ZONE_NAME.matcher(strict).replaceFirst("");
    }
    if (strict.startsWith(",", FRACTION_AT)) {
      strict = strict.replaceFirst(",", ".");
    }
    // RFC 3339 allows a leap second, which Unix time lacks, and any number of decimals.
    if (strict.startsWith(":60", SECONDS_AT) || strict.length() > NANOS_END) {
      strict =
          strict
              .replaceFirst("^(.{14}(?:14|29|44|59)):60(\\.\\d+)?", "$1:59.999")
              .replaceFirst("(\\.\\d{9})\\d+", "$1");
    }
    try {
      return OffsetDateTime.parse(strict.replace("UTC", "Z"), FORM).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException bad) {
      throw new IllegalArgumentException(
          "needs a valid date, a time of day and a time zone, as in " + EXAMPLE, bad);
    }
  }
}
