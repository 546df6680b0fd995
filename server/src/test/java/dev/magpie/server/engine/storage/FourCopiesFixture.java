package dev.magpie.server.engine.storage;

import org.junit.jupiter.api.BeforeEach;

/** Those ten entries on four members. */
abstract class FourCopiesFixture extends TenEntriesFixture {
  static final String[] FOUR = {"a", "b", "c", "d"};

  volatile int copies = 4;

  @BeforeEach
  void writeTenToFour() throws Exception {
    cluster.copies(() -> copies, () -> false);
    cluster.add("e");
    cluster.start(FOUR);
    writeTenTo(1, FOUR);
  }
}
