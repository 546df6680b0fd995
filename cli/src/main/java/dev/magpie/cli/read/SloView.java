package dev.magpie.cli.read;

import static dev.magpie.cli.terminal.TextTable.number;
import static java.util.stream.Collectors.joining;

import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Slo;
import dev.magpie.protocol.SloStatus;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;

/** Objectives as a person reads them. */
final class SloView {
  private static final int DECIMALS = 4;

  private SloView() {}

  static String render(Slo.All all) {
    TextTable table = new TextTable("NAME", ">TARGET", ">UNDER", ">PERIOD", ">MERCHANTS", "WHERE");
    for (Slo.Listed slo : all.slos()) {
      table.add(
          slo.name(),
          percent(slo.target()),
          limitOf(slo),
          Durations.format(slo.periodMs()),
          number(slo.listedMerchants()),
          slo.where().entrySet().stream()
              .map(one -> one.getKey() + "=" + String.join("|", one.getValue()))
              .collect(joining(" ")));
    }
    return all.slos().isEmpty()
        ? "There is no objective. See magpie slo set --help.\n"
        : table.toString();
  }

  static String render(SloStatus status) {
    Slo.Listed slo = Objects.requireNonNull(status.slo());
    String lower = percent(status.good().lower(), RoundingMode.FLOOR);
    String upper = percent(status.good().upper(), RoundingMode.CEILING);
    boolean isExact = status.badEvents().agree() && status.events().agree();
    double allowed = 1 - slo.target().doubleValue();
    double leastBurn = isExact ? status.burn() : (1 - status.good().upper()) / allowed;
    double mostBurn = isExact ? status.burn() : (1 - status.good().lower()) / allowed;
    return RollupView.heading(status)
        + RollupView.late(status)
        + RollupView.foreign(status.foreignEvents())
        + (isExact || status.lateEvents() + status.foreignEvents() > 0
            ? ""
            : "some events may belong to this time though they count in another, or may be repeats\n")
        + ResultView.sampled(status.sampledEvents())
        + String.format(
            Locale.ROOT,
            """
            %s%s: %s
            %s good of %s requests; the target is %s within %s
            %s bad (%s slow, %s failed%s), a burn rate of %s, %s%% of the budget left
            """,
            slo.name(),
            status.merchant() == null ? "" : " for " + TextTable.printable(status.merchant()),
            Terminal.OUT.verdict(
                status.verdict().equals(SloStatus.MET), status.verdict(), status.verdict()),
            isExact ? lower : lower + ".." + upper,
            Figures.count(status.events()),
            percent(slo.target()),
            limitOf(slo),
            Figures.count(status.badEvents()),
            number(status.slowEvents()),
            number(status.failedEvents()),
            isExact ? "" : " were counted",
            decimals(2, leastBurn, mostBurn),
            decimals(1, 100 - 100 * mostBurn, 100 - 100 * leastBurn));
  }

  /** Bounds that differ are rounded outwards. */
  private static String decimals(int scale, double least, double most) {
    boolean isOne = least == most;
    return Figures.between(
        BigDecimal.valueOf(least)
            .setScale(scale, isOne ? RoundingMode.HALF_UP : RoundingMode.FLOOR)
            .toPlainString(),
        BigDecimal.valueOf(most)
            .setScale(scale, isOne ? RoundingMode.HALF_UP : RoundingMode.CEILING)
            .toPlainString());
  }

  private static String limitOf(Slo.Listed slo) {
    return BigDecimal.valueOf(slo.underUs(), 3).stripTrailingZeros().toPlainString() + "ms";
  }

  private static String percent(double share, RoundingMode rounding) {
    return percent(BigDecimal.valueOf(share).setScale(DECIMALS + 2, rounding));
  }

  private static String percent(BigDecimal share) {
    return share.movePointRight(2).stripTrailingZeros().toPlainString() + "%";
  }
}
