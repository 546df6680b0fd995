package dev.magpie.server.pipeline.shard;

import com.google.common.reflect.Reflection;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.runtime.Peers;

final class NoPeers {
  /** They only tell the format in force. */
  static final Peers OF_NEWEST_FORMAT =
      Reflection.newProxy(
          Peers.class, (proxy, method, arguments) -> Version.RELEASE.newestFormat());

  private NoPeers() {}
}
