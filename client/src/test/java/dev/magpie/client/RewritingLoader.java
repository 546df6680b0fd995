package dev.magpie.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;

/** Loads its own copies of some classes, and passes each through a visitor. */
final class RewritingLoader extends ClassLoader {
  private final Predicate<String> copied;
  private final BiFunction<String, ClassVisitor, ClassVisitor> rewriting;

  RewritingLoader(
      Predicate<String> copied, BiFunction<String, ClassVisitor, ClassVisitor> rewriting) {
    super(RewritingLoader.class.getClassLoader());
    this.copied = copied;
    this.rewriting = rewriting;
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!copied.test(name)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      ClassWriter writer = new ClassWriter(0);
      new ClassReader(in).accept(rewriting.apply(name, writer), 0);
      byte[] bytes = writer.toByteArray();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
