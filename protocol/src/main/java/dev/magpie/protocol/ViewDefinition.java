package dev.magpie.protocol;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A view or an objective, as a user defines it. The two kinds have separate names. The constructor
 * throws a {@link Refusal} for a bad name or a null value.
 *
 * @param by the keys that split the events. An objective has none
 * @param where an event must have one of the values of each key
 * @param merchants if there are any, a view takes only their events, and an objective is also
 *     counted for each of them
 * @param fromWindow the window in which it was defined. The cluster sets it
 * @param former what an objective of this name has counted before, and from when, so that a backup
 *     can carry that. Each is made by {@link #formerOf}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ViewDefinition(
    String name,
    List<String> by,
    Map<String, List<String>> where,
    List<String> merchants,
    @Nullable Objective objective,
    long fromWindow,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> former) {
  /** Of views and objectives together, since each adds to the cost of every event. */
  public static final int MAX_COUNT = 16;

  private static final Pattern FORMER = Pattern.compile("[0-9a-f]{16}@\\d{1,18}");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");

  /**
   * An event is good unless it failed or took longer than {@code underUs}.
   *
   * @param target the share of good events that a period must have
   */
  public record Objective(long underUs, double target, long periodMs) {
    private static final int MAX_DAYS = 400;

    public Objective {
      check(underUs, target, periodMs);
    }

    static void check(long underUs, double target, long periodMs) {
      if (underUs < 1 || underUs >= Event.LATENCY_LIMIT_US) {
        throw Refusal.invalid("under_us", "must lie in [1, 2^40)");
      }
      if (!(target > 0 && target < 1)) {
        throw Refusal.invalid("target", "must lie between 0 and 1: 99.9% is 0.999");
      }
      if (periodMs < 1 || periodMs > TimeUnit.DAYS.toMillis(MAX_DAYS)) {
        throw Refusal.invalid("period_ms", "must be above 0, and at most " + MAX_DAYS + " days");
      }
    }
  }

  /** The body of {@code GET /v1/views}. */
  public record All(List<ViewDefinition> views) {}

  public ViewDefinition {
    if (name == null || !NAME.matcher(name).matches()) {
      throw Refusal.invalid("name", "must have the form " + NAME);
    }
    by = textsOf("by", requireNonNullElse(by, List.of()));
    where = requireNonNullElse(where, Map.of());
    where.values().forEach(values -> textsOf("where", requireNonNullElse(values, List.of())));
    merchants = textsOf("merchants", requireNonNullElse(merchants, List.of()));
    former = textsOf("former", requireNonNullElse(former, List.of()));
    if (!former.stream().allMatch(FORMER.asMatchPredicate())) {
      throw Refusal.invalid("former", "must be as a cluster has given it");
    }
  }

  /** One without a past. */
  public ViewDefinition(
      String name,
      List<String> by,
      Map<String, List<String>> where,
      List<String> merchants,
      @Nullable Objective objective,
      long fromWindow) {
    this(name, by, where, merchants, objective, fromWindow, List.of());
  }

  /** Of a view's id, and its first window. */
  public static String formerOf(long view, long fromWindow) {
    return HexFormat.of().toHexDigits(view) + "@" + fromWindow;
  }

  /**
   * Reads the body of a request. An objective follows the rules of {@link Slo}, unless it is being
   * restored: a cluster has then taken it before.
   */
  public static ViewDefinition parse(byte[] json) {
    JsonFields body =
        JsonFields.read(
            json, "name", "by", "where", "merchants", "objective", "from_window", "former");
    List<String> by = body.texts("by");
    Map<String, List<String>> where = body.textsByKey("where");
    List<String> merchants = body.texts("merchants");
    long from = body.has("from_window") ? body.wholeNumber("from_window") : 0;
    if (!body.texts("former").isEmpty() && (from <= 0 || !body.has("objective"))) {
      throw Refusal.invalid("former", "is only for an objective that is being restored");
    }
    if (!body.has("objective")) {
      return new ViewDefinition(body.text("name"), by, where, merchants, null, from);
    }
    JsonFields goal = body.fields("objective", "under_us", "target", "period_ms");
    if (from > 0) {
      Objective restored =
          new Objective(
              goal.wholeNumber("under_us"),
              goal.number("target").doubleValue(),
              goal.wholeNumber("period_ms"));
      return new ViewDefinition(
          body.text("name"), by, where, merchants, restored, from, body.texts("former"));
    }
    if (!by.isEmpty()) {
      throw Refusal.invalid("by", "must be empty for an objective");
    }
    return Slo.of(where, merchants, goal).toDefinition(body.text("name"), from);
  }

  private static List<String> textsOf(String field, List<String> texts) {
    if (texts.stream().anyMatch(text -> text == null)) {
      throw Refusal.invalid(field, "must not contain null");
    }
    return List.copyOf(texts);
  }

  public ViewDefinition from(long window) {
    return new ViewDefinition(name, by, where, merchants, objective, window, former);
  }

  public ViewDefinition withFormer(List<String> others) {
    return new ViewDefinition(name, by, where, merchants, objective, fromWindow, others);
  }

  public boolean hasName(String other, boolean ofObjective) {
    return name.equals(other) && (objective != null) == ofObjective;
  }
}
