package dev.magpie.lab.csv;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.LabelColumns;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the labels and the amount of a file's rows. No fault in them costs a row its event. */
final class LabelFields {
  // Programs that clean a header turn the dot into one of the others.
  private static final Pattern LABEL = Pattern.compile("label[._\\h]+(.+)");
  private static final Pattern CENTS = Pattern.compile("\\d+[.,]\\d\\d");

  private final List<String> header;
  // For each column its label's key, or null.
  private final @Nullable String[] keys;
  private final int amountAt;
  private final int unitAt;
  private final boolean any;

  LabelFields(List<String> header) {
    this.header = header;
    List<String> names = header.stream().map(LabelFields::plainName).toList();
    keys = new String[header.size()];
    boolean labelled = false;
    for (int i = 0; i < keys.length; i++) {
      Matcher label = LABEL.matcher(names.get(i));
      if (label.matches()) {
        keys[i] = label.group(1).replaceAll("\\h+", "_");
        labelled = true;
      }
    }
    amountAt = names.indexOf(LabelColumns.AMOUNT);
    unitAt = names.indexOf(LabelColumns.UNIT);
    any = labelled || amountAt >= 0;
  }

  private static String plainName(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("^[\\h'\\uFEFF]+|\\h+$", "");
  }

  boolean reads(int position) {
    return keys[position] != null || position == amountAt || (position == unitAt && amountAt >= 0);
  }

  /** An empty field is no label, or no amount. */
  Event describe(Event bare, List<String> fields, Consumer<String> ignored) {
    if (!any) {
      return bare;
    }
    Consumer<Refusal> refused = fault -> ignored.accept(fault.detail());
    Map<String, String> labels = new HashMap<>();
    for (int i = 0; i < keys.length; i++) {
      String value = keys[i] == null ? "" : textAt(i, fields);
      if (!value.isEmpty() && labels.putIfAbsent(keys[i], value) != null) {
        refused.accept(Labels.fault(keys[i], "is given twice"));
      }
    }
    String amount = textAt(amountAt, fields).strip();
    return bare.describedBy(
        Labels.NONE.with(labels, refused),
        amount.isEmpty() ? null : amountOf(amount, textAt(unitAt, fields), ignored));
  }

  /** 129.00 is refused with 129.50, since a sum of only the round ones would mislead. */
  private static @Nullable Amount amountOf(String text, String unit, Consumer<String> ignored) {
    long value;
    try {
      value = CENTS.matcher(text).matches() ? -1 : FieldParsers.number(LabelColumns.AMOUNT, text);
    } catch (IllegalArgumentException bad) {
      value = -1;
    }
    if (value < 0) {
      ignored.accept(
          "amount must be a whole number from 0, not %s. Write all its digits, in the smallest unit, such as cents"
              .formatted(FieldParsers.shown(text)));
      return null;
    }
    return Amount.orIgnored(value, unit, fault -> ignored.accept(fault.detail()));
  }

  /** A file for spreadsheets has its mark before the column's heading too. */
  private String textAt(int position, List<String> fields) {
    String text = position < 0 || position >= fields.size() ? "" : fields.get(position);
    return text.startsWith(EventCsv.TEXT_MARK)
            && header.get(position).startsWith(EventCsv.TEXT_MARK)
        ? text.substring(1)
        : text;
  }
}
