package dev.magpie.client;

/**
 * Is told of every batch, on the thread that sends them, so it must not block. Each batch is
 * announced once and settled once.
 */
@FunctionalInterface
public interface BatchListener {
  /** Called before the batch's first byte leaves the process. */
  default void sending(SentBatch batch) {}

  void settled(SentBatch batch, Outcome outcome);
}
