package dev.magpie.lab.traffic;

/**
 * What traffic is made of, apart from its rate.
 *
 * @param merchants how many merchants follow Zipf's law
 * @param exponent the law's exponent; at 0 all those merchants are equal
 * @param hotShare the share of all events that goes to one further merchant
 * @param newKeyShare the share of all events whose merchant is seen once and never again
 * @param labels in how many {@link Combinations} three labels come, or 0 for no labels
 * @param amountShare the share of all events that have an amount
 */
public record Mix(
    int sources,
    int regions,
    int merchants,
    double exponent,
    double hotShare,
    double newKeyShare,
    Latency latency,
    Naming naming,
    int labels,
    double amountShare) {
  public static final Mix REFERENCE = new Mix(6000, 16, 1_000_000, 1.1, 0.2, 0, Latency.REFERENCE);

  /** How latencies are spread. */
  public enum Latency {
    REFERENCE,
    /** All lie between 100 and 101 ms. */
    NARROW,
    /** As the reference, but one request in a hundred times out at 10 s. */
    CLIFF
  }

  /** What merchants are called. */
  public enum Naming {
    /** As in {@code acct_5d8b03c1e7a4f692}. */
    IDS,
    /** As in {@code amber-books}. */
    WORDS
  }

  public Mix(
      int sources,
      int regions,
      int merchants,
      double exponent,
      double hotShare,
      double newKeyShare,
      Latency latency) {
    this(sources, regions, merchants, exponent, hotShare, newKeyShare, latency, Naming.IDS, 0, 0);
  }

  public Mix {
    if (sources < 1 || regions < 1 || merchants < 1) {
      throw new IllegalArgumentException("traffic needs a source, a region and a merchant");
    }
    if (!(exponent >= 0 && exponent <= 10)) {
      throw new IllegalArgumentException("the exponent must lie between 0 and 10");
    }
    if (!(hotShare >= 0 && newKeyShare >= 0 && hotShare + newKeyShare <= 1)) {
      throw new IllegalArgumentException("shares must not be negative, or add up to more than 1");
    }
    if (labels < 0 || labels > Combinations.MAX_COUNT) {
      throw new IllegalArgumentException(
          "labels come in 0 to " + Combinations.MAX_COUNT + " combinations");
    }
    if (!(amountShare >= 0 && amountShare <= 1)) {
      throw new IllegalArgumentException(
          "the share of events with an amount must lie between 0 and 1");
    }
  }

  public Mix withNaming(Naming names) {
    return new Mix(
        sources,
        regions,
        merchants,
        exponent,
        hotShare,
        newKeyShare,
        latency,
        names,
        labels,
        amountShare);
  }

  public Mix withLabels(int combinations, double withAmount) {
    return new Mix(
        sources,
        regions,
        merchants,
        exponent,
        hotShare,
        newKeyShare,
        latency,
        naming,
        combinations,
        withAmount);
  }

  public Mix withSources(int count) {
    return new Mix(
        count,
        regions,
        merchants,
        exponent,
        hotShare,
        newKeyShare,
        latency,
        naming,
        labels,
        amountShare);
  }

  public Mix withMerchants(int count, double zipfExponent) {
    return new Mix(
        sources,
        regions,
        count,
        zipfExponent,
        hotShare,
        newKeyShare,
        latency,
        naming,
        labels,
        amountShare);
  }

  public Mix withShares(double hot, double newKeys) {
    return new Mix(
        sources, regions, merchants, exponent, hot, newKeys, latency, naming, labels, amountShare);
  }
}
