package dev.magpie.server.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.engine.storage.fleet.BookieFrames.Operation;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Received;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Request;
import dev.magpie.server.engine.storage.fleet.BookieIncarnation;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import org.junit.jupiter.api.Test;

/** Two appends from before and after a resume, which differ only in their payloads. */
class BookieFramesTest {
  private final ByteBuf forgotten = appendOf(new byte[] {1, 1});
  private final ByteBuf resumed = appendOf(new byte[] {2, 2});

  @Test
  void theirRepliesDifferEvenUnderTheSameId() {
    assertThat(Received.readFrom(forgotten).ticket())
        .isNotEqualTo(Received.readFrom(resumed).ticket());
  }

  @Test
  void noSpliceOfThemIsTaken() {
    for (int at = 0; at < resumed.readableBytes(); at++) {
      ByteBuf spliced = resumed.copy().setBytes(0, forgotten, 0, at);
      if (!spliced.equals(resumed)) {
        assertThatThrownBy(() -> Received.readFrom(spliced))
            .isInstanceOf(CorruptedFrameException.class);
      }
    }
  }

  private static ByteBuf appendOf(byte[] payload) {
    LedgerEntry entry = LedgerEntry.of(7, 1, 0, payload.length, payload);
    ByteBuf frame = Unpooled.buffer();
    new Request(Operation.APPEND, new BookieIncarnation("test", "a"), 1, 7, 1, 0, entry.checksum())
        .writeTo(frame, 1, entry.size());
    return entry.writeTo(frame);
  }
}
