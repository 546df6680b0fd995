package dev.magpie.server.api.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class PageMemoryTest {
  @Test
  void aLargePageIsHeldOnlyOnceWhileItIsWritten() {
    Page page = new Page();
    for (int i = 0; i < 1000; i++) {
      page.gauge("events", "Help.", i, "region", i + "x".repeat(10_000));
    }
    int size = page.toBytes().length;
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = threads.getCurrentThreadAllocatedBytes();
    byte[] text = page.toBytes();
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;

    assertThat(text).hasSize(size).endsWith('\n');
    assertThat(allocated).isLessThan(size * 3L / 2);
  }
}
