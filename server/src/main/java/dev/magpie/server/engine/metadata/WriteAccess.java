package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;

/**
 * Keeps nodes of Magpie 0.3.0 and earlier from writing to the voters. One that was left running
 * finds new voters at the old addresses, and would claim their logs and rewrite their manifests. It
 * may still read, and so learns why it is refused.
 *
 * <p>The mark is no secret. TLS keeps strangers out.
 */
public final class WriteAccess {
  private static final String SCHEME = "digest";
  private static final String MARK = "magpie:since-format-9";
  private static final Id MARKED = markedId();

  private WriteAccess() {}

  /** Call before the session's first request. */
  public static void claim(ZooKeeper session) {
    session.addAuthInfo(SCHEME, MARK.getBytes(UTF_8));
  }

  /** For the voters' leader, through which every write passes. */
  public static void check(int permission, List<Id> caller, String path) throws NoAuthException {
    if ((permission & ZooDefs.Perms.READ) == 0
        && path.startsWith(StoreSession.OWN_ROOT)
        && !caller.contains(MARKED)) {
      throw new NoAuthException();
    }
  }

  private static Id markedId() {
    try {
      return new Id(SCHEME, DigestAuthenticationProvider.generateDigest(MARK));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
