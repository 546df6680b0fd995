package dev.magpie.protocol;

/** Names a batch, so that a retry is recognised. A session numbers its batches from 0. */
public record BatchId(String source, String session, long sequence) {
  public BatchId {
    Names.check("source", source);
    Names.check("session", session);
    if (sequence < 0 || sequence >= 1L << 62) {
      throw Refusal.invalid("sequence", "must lie in [0, 2^62)");
    }
  }
}
