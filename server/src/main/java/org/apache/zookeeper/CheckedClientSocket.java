package org.apache.zookeeper;

import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.engine.metadata.Internals;
import dev.magpie.server.engine.net.CheckedFrames;
import dev.magpie.server.engine.net.Nonces;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import org.apache.jute.BinaryInputArchive;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * A session's connection, with {@link CheckedFrames}. ZooKeeper makes one by name, and lets only
 * its own package extend its sockets.
 */
public final class CheckedClientSocket extends ClientCnxnSocketNetty {
  CheckedClientSocket(ZKClientConfig settings) throws IOException {
    super(settings);
    Threads.watch(
        (EventLoopGroup) Internals.get(ClientCnxnSocketNetty.class, "eventLoopGroup", this));
  }

  /** Called on the channel's loop, before the first packet is sent. */
  @Override
  void connectionPrimed() {
    ((Channel) Internals.get(ClientCnxnSocketNetty.class, "channel", this))
        .pipeline()
        .addBefore("handler", null, CheckedFrames.ofAtMost(BinaryInputArchive.maxBuffer));
    // A voter knows a committed write by its session and number. So a write that was forgotten on
    // an earlier connection, and is still on its way, must not share its number with a new one.
    ClientCnxn session =
        (ClientCnxn) Internals.get(ClientCnxn.SendThread.class, "this$0", sendThread);
    synchronized (session) {
      session.xid = 1 + Math.floorMod(Nonces.next(), Integer.MAX_VALUE);
    }
  }
}
