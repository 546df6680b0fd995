package dev.magpie.server.placement;

import java.util.concurrent.CompletableFuture;

/** The processors that a node may use. What they report only guides where logs go. */
public interface Processors {
  /** The share of them that was in use since the last call; 0 if that is unknown. */
  double busy();

  /** False while the code that they run is too cold to fold a window in time. */
  boolean isWarm();

  /** Runs a thread for a moment, and gives the share of a processor that it got. */
  CompletableFuture<Double> trySpeed();
}
