package dev.magpie.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What a window's result and a rollup both say about the events that they include. */
public interface Claims {
  long startMs();

  long endMs();

  long events();

  long redatedEvents();

  /** The spans that state a sampling probability below 1. With any, no merchant is certain. */
  long sampledEvents();

  long failedEvents();

  /** The spans that may tell of the same request as another event. */
  default long doubtfulEvents() {
    return regions().stream().mapToLong(WindowResult.Region::doubtfulEvents).sum();
  }

  List<WindowResult.Merchant> topMerchants();

  long unlistedUpper();

  List<WindowResult.Region> regions();

  /** Its regions, and then those of these that had no events, each with 0 and no percentiles. */
  default List<WindowResult.Region> regionsWith(Collection<String> registered) {
    Set<String> silent = new TreeSet<>(registered);
    regions().forEach(region -> silent.remove(region.region()));
    return Stream.concat(
            regions().stream(),
            silent.stream().map(name -> new WindowResult.Region(name, 0, List.of())))
        .toList();
  }
}
