package dev.magpie.server.storage.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.bookkeeper.proto.BookieProtocol;

/**
 * Says whom an append or a fence is for, in the place of BookKeeper's master key: a node, and the
 * latest run of its bookie that the sender knows of. A connection may lead to another node, or to a
 * process that has been replaced, and neither may answer in the addressee's place.
 */
public final class Addressee {
  private static final int NAME_BYTES = BookieProtocol.MASTER_KEY_LENGTH - Long.BYTES;

  private final byte[] name;

  public Addressee(String clusterId, String node) {
    byte[] hash = Hashing.sha256().hashString(clusterId + "/" + node, UTF_8).asBytes();
    name = Arrays.copyOf(hash, NAME_BYTES);
  }

  public static long runIn(byte[] key) {
    return ByteBuffer.wrap(key).getLong(NAME_BYTES);
  }

  public byte[] key(long run) {
    return ByteBuffer.allocate(BookieProtocol.MASTER_KEY_LENGTH).put(name).putLong(run).array();
  }

  public boolean isNamedIn(byte[] key) {
    return key.length == BookieProtocol.MASTER_KEY_LENGTH
        && Arrays.equals(key, 0, NAME_BYTES, name, 0, NAME_BYTES);
  }
}
