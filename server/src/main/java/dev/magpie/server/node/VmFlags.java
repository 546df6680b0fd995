package dev.magpie.server.node;

import static io.netty.util.internal.PlatformDependent.getByte;
import static io.netty.util.internal.PlatformDependent.getLong;

import io.netty.util.internal.PlatformDependent;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Changes a number among HotSpot's options while it runs. The JVM offers that for a few options
 * only, so this finds the variable in the tables that HotSpot exports for debuggers and profilers.
 * Those name every offset, and nothing here assumes a layout.
 */
final class VmFlags {
  private static final String FLAG = "JVMFlag";

  private final Object libraries;

  /**
   * @throws ReflectiveOperationException also from the other methods, if this JVM is of another
   *     kind, or was not started by the launcher
   */
  VmFlags() throws ReflectiveOperationException {
    require(
        PlatformDependent.hasUnsafe() && PlatformDependent.addressSize() == Long.BYTES, "Unsafe");
    libraries =
        Class.forName("jdk.internal.loader.BootLoader")
            .getMethod("getNativeLibraries")
            .invoke(null);
  }

  /**
   * For an option of 64 bits that the JVM reads anew at each use. It must have its usual value,
   * which shows that the variable was found, and that nobody has chosen another.
   */
  LongConsumer setterOf(String name, long usual) throws ReflectiveOperationException {
    long first = getLong(describe("flags", "Address"));
    long count = getLong(describe("numFlags", "Address"));
    long size = find("Type", "Size", FLAG, null);
    long nameOffset = describe("_name", "Offset");
    long addressOffset = describe("_addr", "Offset");
    for (long flag = first; flag < first + count * size; flag += size) {
      if (isText(getLong(flag + nameOffset), name)) {
        long address = getLong(flag + addressOffset);
        require(getLong(address) == usual, name + "=" + usual);
        return value -> PlatformDependent.putLong(address, value);
      }
    }
    throw new NoSuchFieldException(name);
  }

  private long describe(String field, String column) throws ReflectiveOperationException {
    return find("Struct", column, FLAG, field);
  }

  /** One cell of the table of types, or of the table of their fields. */
  private long find(String table, String column, String type, @Nullable String field)
      throws ReflectiveOperationException {
    String entry = "gHotSpotVM" + table + "Entry";
    long stride = exported(entry + "ArrayStride");
    long typeOffset = exported(entry + "TypeNameOffset");
    long fieldOffset = field == null ? 0 : exported(entry + "FieldNameOffset");
    for (long row = exported("gHotSpotVM" + table + "s");
        getLong(row + typeOffset) != 0;
        row += stride) {
      if (isText(getLong(row + typeOffset), type)
          && (field == null || isText(getLong(row + fieldOffset), field))) {
        return getLong(row + exported(entry + column + "Offset"));
      }
    }
    throw new NoSuchFieldException(type + " " + field);
  }

  private long exported(String symbol) throws ReflectiveOperationException {
    long address =
        (long) libraries.getClass().getMethod("find", String.class).invoke(libraries, symbol);
    require(address != 0, symbol);
    return getLong(address);
  }

  private static boolean isText(long address, String text) {
    int same = 0;
    while (address != 0 && same < text.length() && getByte(address + same) == text.charAt(same)) {
      same++;
    }
    return same == text.length() && getByte(address + same) == 0;
  }

  private static void require(boolean found, String what) throws NoSuchFieldException {
    if (!found) {
      throw new NoSuchFieldException(what);
    }
  }
}
