package dev.magpie.server.api.otlp;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** OTLP's binary encoding. */
final class ProtobufDecoder implements Decoder {
  private final CodedInputStream in;
  private final byte[] body;
  private boolean begun;

  ProtobufDecoder(byte[] body) {
    in = CodedInputStream.newInstance(body);
    in.enableAliasing(true);
    this.body = body;
  }

  @Override
  public boolean message(List<Field> wanted, Visitor visitor) throws IOException {
    // Only the outermost message has no length before it.
    int outerLimit = in.pushLimit(begun ? in.readRawVarint32() : body.length);
    begun = true;
    boolean skippedFields = false;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      Field field = withTag(wanted, tag);
      if (field != null) {
        visitor.visit(field);
      } else {
        skippedFields = true;
        skip();
      }
    }
    in.popLimit(outerLimit);
    return skippedFields;
  }

  private static @Nullable Field withTag(List<Field> fields, int tag) {
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      if (field.tag == tag) {
        return field;
      }
    }
    return null;
  }

  @Override
  public String text() throws IOException {
    ByteString bytes = in.readBytes();
    return bytes.isValidUtf8() ? bytes.toStringUtf8() : "";
  }

  @Override
  public long number() throws IOException {
    return switch (WireFormat.getTagWireType(in.getLastTag())) {
      case WireFormat.WIRETYPE_FIXED64 -> in.readFixed64();
      case WireFormat.WIRETYPE_FIXED32 -> in.readFixed32();
      default -> in.readInt64();
    };
  }

  @Override
  public double real() throws IOException {
    return in.readDouble();
  }

  @Override
  public long constant(List<String> names) throws IOException {
    return number();
  }

  @Override
  public byte[] id() throws IOException {
    return in.readByteArray();
  }

  @Override
  public void skip() throws IOException {
    if (!in.skipField(in.getLastTag())) {
      throw new IOException("a group ends that never began");
    }
  }

  /** A short one begins with its length, the key's tag and the key's length, in a byte each. */
  @Override
  public boolean skipsAttributeOtherThan(byte[][][] keysByLength) throws IOException {
    int from = in.getTotalBytesRead() + 3;
    if (from > body.length || body[from - 2] != Field.KEY.tag) {
      return false;
    }
    int length = body[from - 3];
    int keyLength = body[from - 1];
    if (keyLength <= 0 || keyLength + 2 > length || from + keyLength > body.length) {
      return false;
    }
    for (byte[] key : keysByLength[keyLength]) {
      if (Arrays.equals(key, 0, key.length, body, from, from + keyLength)) {
        return false;
      }
    }
    in.skipRawBytes(1 + length);
    return true;
  }

  /** To protobuf, a field of the wrong type is an unknown field. */
  @Override
  public @Nullable String takeFault() {
    return null;
  }
}
