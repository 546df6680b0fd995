package dev.magpie.server.engine.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.google.common.primitives.Ints;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.ResumeGuard;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * What nodes send each other.
 *
 * <pre>
 * frame = length:4 HEARTBEAT [answererLength:2 answerer]
 *       | length:4 REQUEST id:8 nameLength:2 name clusterLength:2 cluster askerLength:2 asker CBOR
 *       | length:4 (REPLY | REFUSED | FAILED) id:8 CBOR
 * name  = format "/" type     the type is that of {@link Peers.Named}
 * </pre>
 *
 * On the wire each also has the trailer of a {@link Transcript}. Each request names its format, and
 * a node does nothing for one whose format it does not know. It also names the asker's cluster, if
 * the asker has one yet, since an address can pass to a node of another cluster, whose logs and
 * windows have the same names as ours. The asker is its peer address. The answerer tells its own in
 * a heartbeat before its first answer, since an address can pass to another member too.
 */
final class PeerFrames {
  static final byte HEARTBEAT = 0;
  static final byte REQUEST = 1;
  static final byte REPLY = 2;
  static final byte REFUSED = 3;
  static final byte FAILED = 4;

  /** Room for 32 MiB of payload and what describes it. */
  static final int MAX_BYTES = 33 << 20;

  static final String ANY_CLUSTER = "";

  private static final ObjectMapper CBOR =
      CBORMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .build();

  private PeerFrames() {}

  /** Check a channel's frames, and pass on those that arrive without their lengths. */
  static ChannelHandler[] codec(FrameBudget arriving) {
    return new ChannelHandler[] {
      new FlushConsolidationHandler(64, true),
      new FrameGatherer(MAX_BYTES + Transcript.TRAILER_BYTES, arriving),
      CheckedFrames.ofAtMost(MAX_BYTES),
      new LengthFieldBasedFrameDecoder(MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES)
    };
  }

  static ByteBuf heartbeat() {
    return Unpooled.buffer(5).writeInt(1).writeByte(HEARTBEAT);
  }

  static ByteBuf greeting(String answerer) {
    ByteBuf frame = heartbeat();
    writeName(frame, answerer);
    return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
  }

  static ByteBuf request(
      long id, int format, @Nullable String clusterId, String asker, Peers.Request<?> request) {
    ByteBuf frame = begin(REQUEST, id);
    writeName(frame, format + "/" + typeOf(request.getClass()));
    writeName(frame, clusterId == null || request.crossesClusters() ? ANY_CLUSTER : clusterId);
    writeName(frame, asker);
    return finish(frame, request);
  }

  static ByteBuf answer(byte kind, long id, @Nullable Object body) {
    return finish(begin(kind, id), body);
  }

  static String typeOf(Class<?> request) {
    Peers.Named name = request.getAnnotation(Peers.Named.class);
    if (name == null) {
      throw new IllegalStateException(request + " needs a name on the wire: add @Peers.Named");
    }
    return name.value();
  }

  /** The type in a request's name, or null if this release does not know its format. */
  static @Nullable String typeIn(String name) {
    int slash = name.indexOf('/');
    Integer format = Ints.tryParse(name.substring(0, Math.max(0, slash)));
    return format != null && Version.RELEASE.knows(format) ? name.substring(slash + 1) : null;
  }

  private static void writeName(ByteBuf frame, String name) {
    byte[] bytes = name.getBytes(UTF_8);
    frame.writeShort(bytes.length).writeBytes(bytes);
  }

  static String readName(ByteBuf frame) {
    return frame.readCharSequence(frame.readUnsignedShort(), UTF_8).toString();
  }

  static <T> T readBody(ByteBuf frame, Class<T> type) throws IOException {
    return CBOR.readValue((InputStream) new ByteBufInputStream(frame), type);
  }

  private static ByteBuf begin(byte kind, long id) {
    return ByteBufAllocator.DEFAULT
        .ioBuffer(512, MAX_BYTES)
        .writeInt(0)
        .writeByte(kind)
        .writeLong(id);
  }

  private static ByteBuf finish(ByteBuf frame, @Nullable Object body) {
    ResumeGuard.haltIfResumed();
    try {
      CBOR.writeValue((OutputStream) new ByteBufOutputStream(frame), body);
      return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
    } catch (IOException | IndexOutOfBoundsException e) {
      frame.release();
      throw new IllegalArgumentException("a message is too large or cannot be encoded", e);
    } catch (OutOfMemoryError noRoom) {
      frame.release();
      throw noRoom;
    }
  }
}
