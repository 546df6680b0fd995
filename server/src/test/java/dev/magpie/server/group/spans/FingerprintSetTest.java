package dev.magpie.server.group.spans;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Fingerprint;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FingerprintSetTest {
  @Test
  void answersLikeAMapThroughRemovalsAndCheckpoints() {
    Random random = new Random(1);
    FingerprintSet set = new FingerprintSet();
    Map<Integer, Byte> tags = new HashMap<>();
    for (int step = 1; step <= 50_000; step++) {
      int number = random.nextInt(20_000) - 10_000;
      byte[] fingerprint = ByteBuffer.allocate(Fingerprint.BYTES).putInt(5, number).array();
      byte tag = (byte) (random.nextInt(4) - 2);
      assertThat(set.contains(fingerprint)).isEqualTo(tags.containsKey(number));
      assertThat(set.add(fingerprint, tag)).isEqualTo(tags.putIfAbsent(number, tag) == null);
      if (step % 3000 == 0) {
        set.removeAll(tag);
        tags.values().removeIf(each -> each == tag);
      }
      if (step % 7000 == 0) {
        FingerprintSet loaded = new FingerprintSet();
        set.pages().forEach(loaded::load);
        set = loaded;
      }
      assertThat(set.size()).isEqualTo(tags.size());
    }
  }
}
