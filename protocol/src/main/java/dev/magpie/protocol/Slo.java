package dev.magpie.protocol;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A service level objective, as the API has it: of the events that meet its conditions, a share
 * must be good. An event is bad if it failed, or took longer than the limit. A bad field throws a
 * {@link Refusal}.
 *
 * @param where see {@link Conditions}
 * @param merchants each of them is also judged by itself
 * @param target the share, such as 0.999
 * @param periodMs the length of the range that is judged if a reader names none
 */
public record Slo(
    Map<String, Set<String>> where,
    Set<String> merchants,
    long underUs,
    BigDecimal target,
    long periodMs) {
  public static final int MAX_MERCHANTS = 10_000;
  private static final int MAX_DECIMALS = 9;

  public Slo {
    where = Conditions.limited(Objects.requireNonNullElse(where, Map.of()));
    merchants = Objects.requireNonNullElse(merchants, Set.of());
    merchants.forEach(name -> Names.check("merchants", Objects.requireNonNullElse(name, "")));
    merchants = Collections.unmodifiableSet(new TreeSet<>(merchants));
    if (merchants.size() > MAX_MERCHANTS) {
      throw Refusal.invalid("merchants", "must be at most " + MAX_MERCHANTS);
    }
    if (!merchants.isEmpty() && where.containsKey(Conditions.MERCHANT)) {
      throw Refusal.invalid("where", "must not name merchants if there is a list of them");
    }
    target = Objects.requireNonNullElse(target, BigDecimal.ZERO).stripTrailingZeros();
    if (target.scale() > MAX_DECIMALS) {
      throw Refusal.invalid("target", "may have at most " + MAX_DECIMALS + " decimals");
    }
    ViewDefinition.Objective.check(underUs, target.doubleValue(), periodMs);
  }

  /** Reads the body of a request. */
  public static Slo parse(byte[] json) {
    JsonFields body =
        JsonFields.read(json, "where", "merchants", "under_us", "target", "period_ms");
    return of(body.textsByKey("where"), body.texts("merchants"), body);
  }

  /** The goal has the three numbers. */
  static Slo of(Map<String, List<String>> where, List<String> merchants, JsonFields goal) {
    Map<String, Set<String>> sets = new TreeMap<>();
    where.forEach((key, values) -> sets.put(key, new TreeSet<>(values)));
    return new Slo(
        sets,
        new TreeSet<>(merchants),
        goal.wholeNumber("under_us"),
        goal.number("target"),
        goal.wholeNumber("period_ms"));
  }

  /**
   * As readers see it.
   *
   * @param listedMerchants how many merchants are judged by themselves
   * @param since the first window that it counts
   */
  public record Listed(
      String name,
      Map<String, List<String>> where,
      int listedMerchants,
      long underUs,
      BigDecimal target,
      long periodMs,
      long since) {
    /** Of an objective's definition. */
    public static Listed of(ViewDefinition it) {
      ViewDefinition.Objective objective = Objects.requireNonNull(it.objective());
      return new Listed(
          it.name(),
          it.where(),
          it.merchants().size(),
          objective.underUs(),
          BigDecimal.valueOf(objective.target()),
          objective.periodMs(),
          it.fromWindow());
    }
  }

  /** The answer of {@code /v1/slos}, in the order of their names. */
  public record All(List<Listed> slos) {
    /** The objectives among these. */
    public static All of(List<ViewDefinition> definitions) {
      return new All(
          definitions.stream()
              .filter(it -> it.objective() != null)
              .map(Listed::of)
              .sorted(Comparator.comparing(Listed::name))
              .toList());
    }
  }

  public ViewDefinition toDefinition(String name, long fromWindow) {
    Map<String, List<String>> conditions = new TreeMap<>();
    where.forEach((key, values) -> conditions.put(key, List.copyOf(values)));
    return new ViewDefinition(
        name,
        List.of(),
        conditions,
        List.copyOf(merchants),
        new ViewDefinition.Objective(underUs, target.doubleValue(), periodMs),
        fromWindow);
  }
}
