package dev.magpie.lab.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * A folder whose files fail on demand, for each process that is started with {@link #environment}.
 * A preloaded library does it, so it needs Linux and a C compiler, but no privileges. A fault
 * outlasts the processes' restarts.
 *
 * <p>It sees {@code write}, {@code pwrite}, {@code writev}, {@code fsync} and {@code fdatasync}.
 * Writes through a memory map, and the creating, renaming, truncating and deleting of files, never
 * fail and are never lost.
 */
public final class FaultyDisk {
  /** The pattern that matches every file and folder. */
  public static final String EVERYWHERE = "*";

  // The layout of the page that the library shares, which faulty-disk.c calls orders.
  private static final int FAULT = 0;
  private static final int ONLY_CALL = 8;
  private static final int CALLS = 16;
  private static final int FAILURES = 24;
  private static final int ONE_IN = 32;
  private static final int BAD_INODE = 40;
  private static final int BAD_BLOCK = 48;
  private static final int PATTERN = 56;
  private static final int PAGE_BYTES = 4096;
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** What a call does instead of its work. */
  public enum Fault {
    WRITE_EIO(1),
    WRITE_ENOSPC(2),
    /** Takes half of the bytes, and says so. That is no error: the caller must go on. */
    SHORT_WRITE(3),
    /** Takes half of the bytes, and refuses the rest with ENOSPC, as a disk that fills does. */
    TORN_WRITE(4),
    /** Fails with EIO, and a later sync makes up for it. */
    SYNC_EIO(5),
    /**
     * Fails with EIO, and what was written to the file since its last sync turns into what was
     * there before, or zeros. A later sync succeeds. Linux does this once it evicts the pages.
     */
    SYNC_LOSES_WRITES(6),
    /**
     * The same while Linux still has the pages: they read well until the power is cut, and only
     * writing them again lets a later sync save them.
     */
    SYNC_SKIPS_WRITES(7);

    private final long code;

    Fault(long code) {
      this.code = code;
    }
  }

  private final Path root;
  private final Path state;
  private final ByteBuffer orders;

  private FaultyDisk(Path root, Path state) throws IOException {
    this.root = root;
    this.state = state;
    try (FileChannel file = FileChannel.open(state.resolve("orders"), CREATE, READ, WRITE)) {
      orders = file.map(FileChannel.MapMode.READ_WRITE, 0, PAGE_BYTES);
    }
  }

  /** Whether this is Linux, with a C compiler. */
  public static boolean isAvailable() throws IOException, InterruptedException {
    return new ProcessBuilder("sh", "-c", "test -d /proc/self/fd && command -v cc")
            .start()
            .waitFor()
        == 0;
  }

  /**
   * Builds the library, and makes both folders if need be.
   *
   * @param root the files under it can fail
   * @param state a folder outside it for this object's own files, with no space in its path
   */
  public static FaultyDisk under(Path root, Path state) throws IOException, InterruptedException {
    Files.createDirectories(state.resolve("undo"));
    FaultyDisk disk =
        new FaultyDisk(Files.createDirectories(root).toRealPath(), state.toRealPath());
    try (InputStream source = FaultyDisk.class.getResourceAsStream("faulty-disk.c")) {
      Files.copy(requireNonNull(source), state.resolve("faulty-disk.c"), REPLACE_EXISTING);
    }
    disk.run(
        """
        cc -O1 -fPIC -c faulty-disk.c
        cc -pthread -shared -o faulty-disk.so faulty-disk.o
        cc -pthread -o cut-power faulty-disk.o
        """);
    return disk;
  }

  /** To be added to the environment of a process whose files are to fail. */
  public Map<String, String> environment() {
    Map<String, String> variables = new HashMap<>(folders());
    String others = System.getenv().getOrDefault("LD_PRELOAD", "");
    variables.put("LD_PRELOAD", (state.resolve("faulty-disk.so") + " " + others).strip());
    return variables;
  }

  /**
   * Every such call fails until {@link #heal}. This replaces any earlier fault.
   *
   * @param pattern a shell pattern for the path from the root, in which a star matches slashes too
   */
  public void fail(Fault fault, String pattern) {
    order(fault, pattern, 0, 1);
  }

  /** The same for one call in so many, at random. A store thus runs on, and fails in mid-work. */
  public void failOneIn(int calls, Fault fault, String pattern) {
    order(fault, pattern, 0, calls);
  }

  /** The same for one call only, counted from now and from 1 among those that match. */
  public void failOnly(long call, Fault fault, String pattern) {
    if (call < 1) {
      throw new IllegalArgumentException("calls count from 1: " + call);
    }
    order(fault, pattern, call, 1);
  }

  /**
   * Makes the 4 KB block at this offset unreadable, in the place of any earlier one. As on a file
   * system with checksums, {@code pread} and writes that begin in it fail until the file is
   * replaced.
   */
  public void spoil(Path file, long offset) throws IOException {
    // The link keeps the inode's number from passing to a new file.
    Path link = state.resolve("spoilt");
    Files.deleteIfExists(link);
    Files.createLink(link, file);
    LONGS.setVolatile(orders, BAD_BLOCK, offset / PAGE_BYTES);
    LONGS.setVolatile(orders, BAD_INODE, (long) Files.getAttribute(file, "unix:ino"));
  }

  public void heal() {
    LONGS.setVolatile(orders, FAULT, 0L);
  }

  /** How many calls the last fault has struck. A test should see to it that there were some. */
  public long failures() {
    return (long) LONGS.getVolatile(orders, FAILURES);
  }

  /**
   * Loses writes that were not synced, also those of earlier processes. The processes must have
   * been killed.
   *
   * @param seed with 0 all are lost; with any other, about half of the files keep their first few
   */
  public void cutPower(int seed) throws IOException, InterruptedException {
    run("find \"$FAULTY_DISK_ROOT\" -type f -exec ./cut-power " + seed + " {} +");
  }

  private synchronized void order(Fault fault, String pattern, long onlyCall, long oneIn) {
    heal();
    orders.put(PATTERN, (pattern + "\0").getBytes(UTF_8));
    LONGS.setVolatile(orders, ONLY_CALL, onlyCall);
    LONGS.setVolatile(orders, ONE_IN, oneIn);
    LONGS.setVolatile(orders, CALLS, 0L);
    LONGS.setVolatile(orders, FAILURES, 0L);
    LONGS.setVolatile(orders, FAULT, fault.code);
  }

  private Map<String, String> folders() {
    return Map.of("FAULTY_DISK_ROOT", root.toString(), "FAULTY_DISK_STATE", state.toString());
  }

  private void run(String script) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder("sh", "-ec", script).directory(state.toFile());
    builder.environment().putAll(folders());
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("the faulty disk needs Linux and a C compiler: " + output.strip());
    }
  }
}
