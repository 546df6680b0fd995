package dev.magpie.server.engine.metadata;

import java.lang.reflect.Field;

/** Reaches those of ZooKeeper's fields for which it has neither a setting nor a method. */
public final class Internals {
  private Internals() {}

  public static Object get(Class<?> declarer, String name, Object holder) {
    try {
      return field(declarer, name).get(holder);
    } catch (ReflectiveOperationException e) {
      throw unsupported(e);
    }
  }

  public static void set(Class<?> declarer, String name, Object holder, Object value) {
    try {
      field(declarer, name).set(holder, value);
    } catch (ReflectiveOperationException e) {
      throw unsupported(e);
    }
  }

  private static Field field(Class<?> declarer, String name) throws NoSuchFieldException {
    Field field = declarer.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static LinkageError unsupported(ReflectiveOperationException cause) {
    return new LinkageError("this version of ZooKeeper is not supported", cause);
  }
}
