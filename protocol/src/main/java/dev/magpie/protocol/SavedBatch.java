package dev.magpie.protocol;

/**
 * A batch as one group's log holds it: only that group's events, with the decision on their
 * windows. A binary replay is a run of these, each behind its length as four big-endian bytes, and
 * ends with a length of zero.
 */
public record SavedBatch(OpenWindows open, Batch batch) {
  public byte[] toBytes() {
    return new ByteSink(batch.bytes().length + 32)
        .signed(open.oldest())
        .signed(open.newest())
        .sized(batch.bytes())
        .toBytes();
  }

  public static SavedBatch parse(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    return new SavedBatch(new OpenWindows(in.signed(), in.signed()), Batch.parseSaved(in.sized()));
  }
}
