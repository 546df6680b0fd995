package dev.magpie.server.history.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.ArrayList;
import java.util.List;

/** The form in which a restore stores results: several compressed together. */
public final class PackedResults {
  /** Far more than the result of a window with the most regions. */
  private static final int MAX_BYTES = 64 << 20;

  private PackedResults() {}

  public static byte[] pack(List<String> results) {
    ByteSink all = new ByteSink(1 << 16);
    results.forEach(result -> all.sized(result.getBytes(UTF_8)));
    byte[] plain = all.toBytes();
    byte[] packed = Zstd.compress(plain);
    return new ByteSink(packed.length + 16).unsigned(plain.length).sized(packed).toBytes();
  }

  /** How many bytes they take unpacked. */
  public static int lengthOf(byte[] packed) {
    return lengthIn(new ByteSource(packed));
  }

  private static int lengthIn(ByteSource packed) {
    long length = packed.unsigned();
    if (length < 0 || length > MAX_BYTES) {
      throw new IllegalArgumentException("its results are too long");
    }
    return (int) length;
  }

  static List<byte[]> unpack(byte[] bytes) {
    ByteSource packed = new ByteSource(bytes);
    int length = lengthIn(packed);
    ByteSource plain;
    try {
      plain = new ByteSource(Zstd.decompress(packed.sized(), length));
    } catch (ZstdException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    List<byte[]> results = new ArrayList<>();
    while (plain.hasMore()) {
      results.add(plain.sized());
    }
    return results;
  }
}
