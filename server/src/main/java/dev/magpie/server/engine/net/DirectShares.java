package dev.magpie.server.engine.net;

import io.netty.util.internal.PlatformDependent;

/**
 * Divides the memory outside the heap among the connections between nodes. The rest is for the
 * client port, for a thread's work in hand, and for the pools' unused room.
 */
public record DirectShares(long directBytes) {
  /** More would only arrive after its request has timed out. */
  static final int MOST_OF_A_CONNECTION = 32 << 20;

  public static DirectShares ofThisProcess() {
    return new DirectShares(PlatformDependent.maxDirectMemory());
  }

  /** For the messages that wait to be sent, and as much again for those that are arriving. */
  long messages() {
    return directBytes / 4;
  }

  /** For what storage nodes have sent, until a thread has copied it to the heap. */
  public long reads() {
    return directBytes / 8;
  }

  /** For the entries that a node sends and stores in one beat. More are possible, but dearer. */
  public int beat() {
    return (int) Math.max(4 << 20, Math.min(32 << 20, directBytes / 64));
  }

  /** For the entries that wait for one storage node. Those that go to several are held once. */
  public int entries() {
    return (int) Math.min(MOST_OF_A_CONNECTION, directBytes / 8);
  }
}
