package dev.magpie.protocol;

import org.jspecify.annotations.Nullable;

/** What every form of {@link Batch} says before its regions. */
record Preamble(
    int form,
    BatchId id,
    long settledBelow,
    long stampMs,
    long watermarkMs,
    int backlog,
    @Nullable ListProgress held) {

  /** One of form 1, which has no stamp. */
  Preamble(BatchId id, long settledBelow) {
    this(Batch.VERSION, id, settledBelow, Batch.NO_STAMP, Batch.NO_WATERMARK, 0, null);
  }

  /** Checks only the form and the id. The source must hold the whole batch for {@link #held}. */
  static Preamble read(ByteSource in) {
    long form = in.unsigned();
    if (form < Batch.VERSION || form > Batch.CODED_FORM) {
      throw ByteSource.malformed("unknown batch version");
    }
    BatchId id = new BatchId(in.name("source"), in.name("session"), in.unsigned());
    long settledBelow = in.unsigned();
    long stampMs = form >= Batch.STAMPED_VERSION ? in.signed() : Batch.NO_STAMP;
    long watermarkMs = form >= Batch.WATERMARKED_VERSION ? in.signed() : Batch.NO_WATERMARK;
    int backlog = form == Batch.CODED_FORM ? in.atMost(Integer.MAX_VALUE) : 0;
    ListProgress held = form == Batch.CODED_FORM ? ListProgress.read(in, lastWord(in)) : null;
    return new Preamble((int) form, id, settledBelow, stampMs, watermarkMs, backlog, held);
  }

  private static long lastWord(ByteSource in) {
    byte[] bytes = in.array();
    return bytes.length < Long.BYTES ? 0 : Words.get(bytes, bytes.length - Long.BYTES);
  }

  /** The id is that of the list which the events use. */
  ByteSink writeTo(ByteSink out, long listId) {
    out.unsigned(form).text(id.source()).text(id.session());
    out.unsigned(id.sequence()).unsigned(settledBelow);
    if (form >= Batch.STAMPED_VERSION) {
      out.signed(stampMs);
    }
    if (form >= Batch.WATERMARKED_VERSION) {
      out.signed(watermarkMs);
    }
    if (form == Batch.CODED_FORM) {
      ListProgress.write(held, listId, out.unsigned(backlog));
    }
    return out;
  }

  RetryInfo retryInfo(int digest, long eventMs) {
    long statedMs = id.isTimed() ? id.sequence() : id.isStamped() ? stampMs : Batch.NO_STAMP;
    boolean stamped = statedMs != Batch.NO_STAMP;
    return new RetryInfo(
        digest,
        false,
        stamped ? statedMs : eventMs,
        0,
        stamped,
        false,
        false,
        RetryInfo.NO_TOKEN,
        watermarkMs,
        backlog);
  }
}
