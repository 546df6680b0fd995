package dev.magpie.client;

import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEWARRAY;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;

/** Fails a run of allocations, in the threads that use it and in those that they start. */
public final class FailingHeap {
  /** The classes whose initializers have run, in any thread, since a heap was last armed. */
  static final Set<String> INITIALIZED = ConcurrentHashMap.newKeySet();

  private static final InheritableThreadLocal<@Nullable FailingHeap> USED =
      new InheritableThreadLocal<>();

  /** Methods of the JDK that the client relies on not to allocate. All others may. */
  private static final Set<String> FRUGAL =
      Set.of(
          ("size isEmpty get clear remove contains equals length charAt min max nanoTime"
                  + " currentTimeMillis compareAndSet intValue longValue requireNonNull getMessage"
                  + " interrupted currentThread parkNanos unpark wakeup close toMillis")
              .split(" "));

  private final AtomicInteger allocations = new AtomicInteger();
  private final int first;
  private final int count;
  private volatile boolean armed;

  public FailingHeap(int first, int count) {
    this.first = first;
    this.count = count;
  }

  public void use() {
    USED.set(this);
  }

  public void arm(boolean on) {
    if (on) {
      INITIALIZED.clear();
    }
    armed = on;
  }

  int allocations() {
    return allocations.get();
  }

  public static void allocate() {
    FailingHeap heap = USED.get();
    if (heap != null && heap.armed) {
      int number = heap.allocations.getAndIncrement();
      if (number >= heap.first && number - heap.first < heap.count) {
        throw new OutOfMemoryError("allocation " + number);
      }
    }
  }

  public static void initialize() {
    INITIALIZED.add(new Throwable().getStackTrace()[1].getClassName());
  }

  /** Calls {@link #allocate} before all that may allocate. An object counts at its constructor. */
  static ClassVisitor instrument(ClassVisitor next) {
    return new ClassVisitor(ASM9, next) {
      @Override
      public MethodVisitor visitMethod(
          int access, String name, String type, String signature, String[] exceptions) {
        MethodVisitor method = super.visitMethod(access, name, type, signature, exceptions);
        return new Allocations(method, name.equals("<clinit>"));
      }
    };
  }

  private static final class Allocations extends MethodVisitor {
    private final boolean initializer;

    Allocations(MethodVisitor next, boolean initializer) {
      super(ASM9, next);
      this.initializer = initializer;
    }

    @Override
    public void visitCode() {
      super.visitCode();
      if (initializer) {
        super.visitMethodInsn(
            INVOKESTATIC, "dev/magpie/client/FailingHeap", "initialize", "()V", false);
      }
    }

    private void allocateIf(boolean allocates) {
      if (allocates) {
        super.visitMethodInsn(
            INVOKESTATIC, "dev/magpie/client/FailingHeap", "allocate", "()V", false);
      }
    }

    @Override
    public void visitIntInsn(int opcode, int operand) {
      allocateIf(opcode == NEWARRAY);
      super.visitIntInsn(opcode, operand);
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
      allocateIf(opcode == ANEWARRAY);
      super.visitTypeInsn(opcode, type);
    }

    @Override
    public void visitInvokeDynamicInsn(
        String name, String type, Handle bootstrap, Object... arguments) {
      allocateIf(true);
      super.visitInvokeDynamicInsn(name, type, bootstrap, arguments);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String type, boolean isInterface) {
      // The client calls this only with a string, which it returns.
      boolean text = owner.equals("java/lang/String") && name.equals("valueOf");
      allocateIf(!owner.startsWith("dev/magpie/") && !FRUGAL.contains(name) && !text);
      super.visitMethodInsn(opcode, owner, name, type, isInterface);
    }
  }
}
