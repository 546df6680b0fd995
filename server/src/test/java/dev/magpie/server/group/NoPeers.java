package dev.magpie.server.group;

import com.google.common.reflect.Reflection;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.runtime.Peers;

public final class NoPeers {
  /** They only tell the format in force. */
  public static final Peers OF_NEWEST_FORMAT =
      Reflection.newProxy(
          Peers.class, (proxy, method, arguments) -> Version.RELEASE.newestFormat());

  private NoPeers() {}
}
