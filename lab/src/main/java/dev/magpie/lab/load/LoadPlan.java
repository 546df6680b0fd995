package dev.magpie.lab.load;

import dev.magpie.client.MagpieClient;
import dev.magpie.lab.traffic.Incident;
import dev.magpie.lab.traffic.Mix;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generated load. The rate, in events a second, and the mix are those of all parts together. Each
 * source's client sends a batch in every {@code batchInterval}.
 */
public record LoadPlan(
    long rate,
    Mix mix,
    long seed,
    Part part,
    Surges surges,
    Duration batchInterval,
    Punctuality punctuality,
    List<Incident> incidents) {
  private static final Pattern RATE = Pattern.compile("(\\d{1,10}(?:\\.\\d{1,6})?)([km]?)");

  public LoadPlan {
    if (rate < 1) {
      throw new IllegalArgumentException("the rate must be at least one event a second");
    }
    if (batchInterval.toMillis() < 1) {
      throw new IllegalArgumentException("the batch interval must be more than zero");
    }
  }

  public LoadPlan(
      long rate,
      Mix mix,
      long seed,
      Part part,
      Surges surges,
      Duration batchInterval,
      Punctuality punctuality) {
    this(rate, mix, seed, part, surges, batchInterval, punctuality, List.of());
  }

  public LoadPlan(long rate, Mix mix, long seed, Part part, Surges surges, Duration batchInterval) {
    this(rate, mix, seed, part, surges, batchInterval, Punctuality.PERFECT);
  }

  public LoadPlan(long rate, Mix mix, long seed, Part part) {
    this(rate, mix, seed, part, Surges.NONE, MagpieClient.DEFAULT_BATCH_INTERVAL);
  }

  /** Reads {@code 3000000}, {@code 500k} or {@code 1.5M}. */
  public static long parseRate(String text) {
    Matcher form = RATE.matcher(text.toLowerCase(Locale.ROOT));
    if (!form.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a rate like 20000, 500k or 3M");
    }
    double unit = form.group(2).equals("m") ? 1e6 : form.group(2).equals("k") ? 1e3 : 1;
    return Math.round(Double.parseDouble(form.group(1)) * unit);
  }

  public LoadPlan withRate(long eventsPerSecond) {
    return new LoadPlan(
        eventsPerSecond, mix, seed, part, surges, batchInterval, punctuality, incidents);
  }

  public LoadPlan withIncidents(List<Incident> planted) {
    return new LoadPlan(rate, mix, seed, part, surges, batchInterval, punctuality, planted);
  }
}
