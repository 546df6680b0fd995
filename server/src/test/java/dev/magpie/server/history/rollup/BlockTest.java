package dev.magpie.server.history.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BlockTest {
  @Test
  void theLogHoldsEachBlockOnceAndAfterItsChildren() {
    long index = 0;
    for (long end = 8; end <= 300_000; end += 8) {
      for (int level = 1; end % Block.lengthAt(level) == 0; level++) {
        Block block = new Block(end - Block.lengthAt(level), level);
        assertThat(block.index()).isEqualTo(index);
        assertThat(Block.at(index++)).isEqualTo(block);
      }
      assertThat(Block.countWithin(end + 7)).isEqualTo(index);
    }
  }

  @Test
  void aDayFallsIntoFewAlignedBlocksWithNoWindowTwice() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      long start = random.nextInt(1_000_000);
      long end = start + random.nextInt(9002);
      List<Block> blocks = Block.cover(start, end, Block.MAX_LEVEL);
      long next = start;
      for (Block block : blocks) {
        assertThat(block.start()).isEqualTo(next);
        assertThat(next % Block.lengthAt(block.level())).isZero();
        next = block.end();
      }
      assertThat(next).isEqualTo(end);
      assertThat(blocks).hasSizeLessThanOrEqualTo(58);
    }
  }
}
