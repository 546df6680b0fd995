package dev.magpie.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The columns that CSV may have beside the usual ones: some labels, the amount and its unit. */
public record LabelColumns(List<String> keys) {
  /** Before a key, it makes a column's name. */
  public static final String PREFIX = "label.";

  public static final String AMOUNT = "amount";
  public static final String UNIT = "unit";

  /** Asks a replay for all labels, in a form that has no columns. */
  public static final String ALL = "*";

  public static final int MAX_KEYS = 64;

  public LabelColumns {
    keys = keys.stream().distinct().toList();
    if (keys.size() > MAX_KEYS || !keys.stream().allMatch(Labels::isKey)) {
      throw Refusal.invalid(
          "labels",
          "must name at most "
              + MAX_KEYS
              + " keys for CSV, as in endpoint,status. JSON has all labels");
    }
  }

  /** Keys with commas between them. With none, only the amount and its unit are added. */
  public static LabelColumns parse(String keys) {
    return new LabelColumns(keys.isEmpty() ? List.of() : List.of(keys.split(",", -1)));
  }

  public List<String> names() {
    List<String> names = new ArrayList<>();
    keys.forEach(key -> names.add(PREFIX + key));
    names.addAll(List.of(AMOUNT, UNIT));
    return names;
  }

  /** One for each key. It is empty for a label that the event lacks. */
  public List<String> valuesIn(Labels labels) {
    return keys.stream().map(key -> Objects.requireNonNullElse(labels.get(key), "")).toList();
  }
}
