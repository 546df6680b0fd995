package dev.magpie.server.ingest.credit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WaitsTest {
  private final Credits credits = TestCredits.of(Layout.of(10_000, 1, 1), TestCredits.SMALL);
  private final GroupQueue queue = new GroupQueue(0, 1 << 20, () -> 0);

  @Test
  void itSaysWhatAPassOverTheWholeLineWould() {
    Random random = new Random(1);
    Waits waits = new Waits();
    List<Credit> line = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      long nowMs = step;
      if (random.nextInt(5) < 3) {
        line.add(creditAt(nowMs, random));
        waits.add(line.get(line.size() - 1));
      } else if (!line.isEmpty()) {
        waits.remove(line.remove(random.nextInt(line.size())));
      }
      assertThat(waits.hasAnyFromBefore(nowMs - 300))
          .isEqualTo(line.stream().anyMatch(one -> one.askedMs < nowMs - 300));
      if (step % 50 == 0) {
        assertThat(waits.namedBy(nowMs - 100))
            .containsExactlyInAnyOrderElementsOf(
                line.stream()
                    .filter(one -> one.claim.id() != null && one.askedMs <= nowMs - 100)
                    .toList());
        for (Credit overdue; (overdue = waits.overdueAt(nowMs)) != null; waits.remove(overdue)) {
          assertThat(overdue.deadlineMs).isLessThanOrEqualTo(nowMs);
          assertThat(line.remove(overdue)).isTrue();
        }
        assertThat(line).allMatch(one -> one.deadlineMs > nowMs);
      }
    }
    assertThat(line).hasSizeGreaterThan(100);
  }

  /** One that takes an earlier try's place has asked before now. */
  private Credit creditAt(long nowMs, Random random) {
    BatchId id = random.nextInt(4) == 0 ? null : new BatchId("source", "session", nowMs);
    long askedMs = nowMs - (random.nextInt(10) == 0 ? random.nextInt(500) : 0);
    long patienceMs = random.nextBoolean() ? Credits.NO_DEADLINE : random.nextInt(400);
    Claim claim = new Claim("", "source", id, 1000, nowMs);
    return new Credit(credits, claim, queue, 0, nowMs, askedMs, nowMs + patienceMs, 0);
  }
}
