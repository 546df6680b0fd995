package dev.magpie.protocol;

import java.util.List;

/** What a window's result and a rollup both say about the events that they include. */
public interface Claims {
  long startMs();

  long endMs();

  long events();

  long redatedEvents();

  List<WindowResult.Merchant> topMerchants();

  long unlistedUpper();

  List<WindowResult.Region> regions();
}
