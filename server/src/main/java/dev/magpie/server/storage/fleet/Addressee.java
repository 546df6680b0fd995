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
 *
 * <p>An append also says there how many roll-overs its writer has announced for that ledger. A
 * write-back says in that place whether it is only an offer.
 */
public final class Addressee {
  private static final int RUN_AT = BookieProtocol.MASTER_KEY_LENGTH - Long.BYTES;
  private static final int NAME_BYTES = RUN_AT - Integer.BYTES;

  private final byte[] name;

  public Addressee(String clusterId, String node) {
    // The prefix came with format 9, so that earlier writers and bookies are strangers. It stays.
    byte[] hash = Hashing.sha256().hashString("9/" + clusterId + "/" + node, UTF_8).asBytes();
    name = Arrays.copyOf(hash, NAME_BYTES);
  }

  public static long runIn(byte[] key) {
    return ByteBuffer.wrap(key).getLong(RUN_AT);
  }

  public static int rollOversIn(byte[] key) {
    return ByteBuffer.wrap(key).getInt(NAME_BYTES);
  }

  static byte[] withRollOvers(byte[] key, int rollOvers) {
    return ByteBuffer.wrap(key.clone()).putInt(NAME_BYTES, rollOvers).array();
  }

  public static boolean isOffer(byte[] key) {
    return rollOversIn(key) != 0;
  }

  static byte[] asOffer(byte[] key) {
    return withRollOvers(key, 1);
  }

  public byte[] key(long run) {
    ByteBuffer key = ByteBuffer.allocate(BookieProtocol.MASTER_KEY_LENGTH);
    return key.put(name).putLong(RUN_AT, run).array();
  }

  /**
   * The id under which a plain read asks this addressee for a ledger. Such a read carries no key,
   * and all clusters number their ledgers alike, so the name goes into the id. To anyone else the
   * alias stands for a random one of 2^63 ledgers, which it does not have.
   */
  public long aliasOf(long ledger) {
    return ledger ^ (ByteBuffer.wrap(name).getLong() | Long.MIN_VALUE);
  }

  /** Undoes {@link #aliasOf}. Aliases are negative, and any other id stands for itself. */
  public long ledgerOf(long id) {
    return id < 0 ? aliasOf(id) : id;
  }

  public boolean isNamedIn(byte[] key) {
    return key.length == BookieProtocol.MASTER_KEY_LENGTH
        && Arrays.equals(key, 0, NAME_BYTES, name, 0, NAME_BYTES);
  }
}
