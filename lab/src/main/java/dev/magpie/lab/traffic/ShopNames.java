package dev.magpie.lab.traffic;

/** Made-up names that a person can remember, one for each rank. */
final class ShopNames {
  // The two lengths have no common factor, so counting through both at once gives every pair.
  private static final String[] FIRST =
      ("amber birch cedar dune ember fern granite harbor indigo juniper kestrel lantern maple"
              + " north olive pebble quartz river saffron thistle umber velvet willow")
          .split(" ");
  private static final String[] TRADES =
      ("market rides books coffee travel games pizza shoes music grocer hotels cycles flowers"
              + " cinema tools bakery")
          .split(" ");

  private ShopNames() {}

  static String of(long rank) {
    long round = rank / FIRST.length / TRADES.length;
    return FIRST[(int) (rank % FIRST.length)]
        + "-"
        + TRADES[(int) (rank % TRADES.length)]
        + (round == 0 ? "" : "-" + (round + 1));
  }
}
