package dev.magpie.server.engine.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.TypeToken;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Makes a message of any type, with every field filled, and gives its bytes between nodes. */
public final class MessageSamples {
  private static final int HEADER_BYTES = Integer.BYTES + 1 + Long.BYTES;
  private static final Map<Class<?>, Object> PLAIN =
      Map.of(
          boolean.class,
          true,
          byte.class,
          (byte) 1,
          int.class,
          400,
          long.class,
          1000L,
          double.class,
          0.5,
          String.class,
          "a");

  private MessageSamples() {}

  /** In Base64. Throws unless a node reads from those bytes what was written. */
  public static String bytesOf(Type type) throws IOException, ReflectiveOperationException {
    byte[] bytes = encode(sampleOf(type));
    Object read =
        PeerFrames.readBody(Unpooled.wrappedBuffer(bytes), TypeToken.of(type).getRawType());
    assertThat(encode(read)).as("%s, read and written again", type).isEqualTo(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** Throws unless a node can read a sample that another release has written. */
  public static void read(Type type, String base64) throws IOException {
    byte[] bytes = Base64.getDecoder().decode(base64);
    encode(PeerFrames.readBody(Unpooled.wrappedBuffer(bytes), TypeToken.of(type).getRawType()));
  }

  private static byte[] encode(Object message) {
    ByteBuf frame = PeerFrames.answer(PeerFrames.REPLY, 0, message);
    try {
      return ByteBufUtil.getBytes(frame.skipBytes(HEADER_BYTES));
    } finally {
      frame.release();
    }
  }

  private static Object sampleOf(Type type) throws ReflectiveOperationException {
    Class<?> raw = TypeToken.of(type).unwrap().getRawType();
    Object plain = PLAIN.get(raw);
    if (plain != null) {
      return plain;
    } else if (raw.isEnum()) {
      return raw.getEnumConstants()[0];
    } else if (raw.isArray()) {
      Object array = Array.newInstance(raw.getComponentType(), 1);
      Array.set(array, 0, sampleOf(raw.getComponentType()));
      return array;
    } else if (raw.isRecord()) {
      return recordOf(raw);
    } else if (type instanceof ParameterizedType generic) {
      Type[] parts = generic.getActualTypeArguments();
      if (Map.class.isAssignableFrom(raw)) {
        return new TreeMap<>(Map.of(sampleOf(parts[0]), sampleOf(parts[1])));
      } else if (Collection.class.isAssignableFrom(raw)) {
        Object one = sampleOf(parts[0]);
        return raw == Set.class
            ? Set.of(one)
            : Set.class.isAssignableFrom(raw) ? new TreeSet<>(Set.of(one)) : List.of(one);
      }
    }
    throw new AssertionError("teach MessageSamples to make a " + type);
  }

  private static Object recordOf(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] fields = type.getRecordComponents();
    Object[] values = new Object[fields.length];
    for (int i = 0; i < fields.length; i++) {
      // Some records need their numbers to differ.
      values[i] = fields[i].getType() == int.class ? 400 + i : sampleOf(fields[i].getGenericType());
    }
    Constructor<?> canonical =
        type.getDeclaredConstructor(
            Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new));
    canonical.setAccessible(true);
    return canonical.newInstance(values);
  }
}
