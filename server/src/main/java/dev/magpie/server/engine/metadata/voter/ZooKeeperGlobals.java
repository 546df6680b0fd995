package dev.magpie.server.engine.metadata.voter;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import org.apache.zookeeper.server.ExitCode;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.util.ServiceUtils;

/** What ZooKeeper's server keeps for the whole process: its tuning, and its way to exit. */
final class ZooKeeperGlobals {
  private static final Map<String, String> TUNING =
      Map.ofEntries(
          Map.entry("zookeeper.admin.enableServer", "false"),
          Map.entry("zookeeper.jmx.log4j.disable", "true"),
          Map.entry("zookeeper.cnxTimeout", "500"),
          // Or a crowd could take the descriptors that the database needs.
          Map.entry("zookeeper.maxCnxns", "8192"),
          Map.entry("zookeeper.fastleader.minNotificationInterval", "50"),
          Map.entry("zookeeper.fastleader.maxNotificationInterval", "500"),
          Map.entry("zookeeper.leader.maxTimeToWaitForEpoch", "500"),
          Map.entry("zookeeper.serverCnxnFactory", NettyServerCnxnFactory.class.getName()),
          Map.entry("zookeeper.preAllocSize", "1024"),
          Map.entry("zookeeper.snapCount", "10000"),
          // Each start writes the log since the last snapshot again.
          Map.entry("zookeeper.snapSizeLimitInKb", "16384"));

  // Where ZooKeeper would end the process, it fails the voter whose thread that is.
  private static final InheritableThreadLocal<BlockingQueue<IOException>> FAILURES =
      new InheritableThreadLocal<>();

  private ZooKeeperGlobals() {}

  /** Call before any class of the server is used. */
  static void install() {
    TUNING.forEach(System.getProperties()::putIfAbsent);
    ServiceUtils.setSystemExitProcedure(ZooKeeperGlobals::failInsteadOfExiting);
  }

  /** Holds for this thread, and for all that it starts. */
  static void reportExitsTo(BlockingQueue<IOException> failures) {
    FAILURES.set(failures);
  }

  private static void failInsteadOfExiting(int code) {
    String what = "ZooKeeper gave up with code " + code;
    BlockingQueue<IOException> failures = FAILURES.get();
    if (failures != null) {
      failures.add(
          code == ExitCode.QUORUM_PACKET_ERROR.getValue()
              ? new Damaged("its log cannot be cut back to the leader's", null)
              : new IOException(what));
    }
    throw new IllegalStateException(what);
  }
}
