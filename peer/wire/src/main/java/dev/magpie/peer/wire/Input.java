package dev.magpie.peer.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Reads what {@link Output} wrote. It trusts the bytes, which spares the jobs all validation. */
public final class Input {
  private final byte[] bytes;
  private int at;

  public Input(byte[] bytes) {
    this.bytes = bytes;
  }

  public boolean hasMore() {
    return at < bytes.length;
  }

  public long number() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[at++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public int size() {
    return (int) number();
  }

  /** Steps over so many bytes, and returns where they start. */
  public int skip(int length) {
    at += length;
    return at - length;
  }

  public String name() {
    int length = size();
    return new String(bytes, skip(length), length, UTF_8);
  }

  public byte[] blob() {
    int start = skip(size());
    return Arrays.copyOfRange(bytes, start, at);
  }
}
