package dev.magpie.protocol;

import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import java.nio.ByteBuffer;

/**
 * What one export shows of how a span's process nests server spans without stating it in their
 * flags. Only spans that name a merchant make a level.
 *
 * @param process a hash of the span's source, or of its resource if it has none
 * @param height how many levels the export shows below this span
 * @param deepest the most levels that it shows below any span of the process
 */
public record Nesting(long process, int height, int deepest) {
  /** Deeper nests count as this deep. */
  public static final int MOST_LEVELS = Byte.MAX_VALUE;

  public Mark toMark() {
    ByteBuffer key = ByteBuffer.allocate(Fingerprint.BYTES).putLong(process);
    key.put((byte) Math.min(height, MOST_LEVELS)).put((byte) Math.min(deepest, MOST_LEVELS));
    return new Mark(Use.NESTING, 0, key.array());
  }

  /** For a record whose use is {@link Use#NESTING}. */
  public static Nesting at(SpanIds ids, int record) {
    int levels = ids.tailOf(record);
    return new Nesting(ids.longOf(record), levels >>> Byte.SIZE, levels & 0xFF);
  }
}
