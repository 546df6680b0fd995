package dev.magpie.summary.wire;

/** The bytes are not a valid summary. It is the only exception that a decoder throws. */
public final class DamagedBytesException extends IllegalArgumentException {
  public DamagedBytesException(String reason) {
    super("damaged summary: " + reason);
  }
}
