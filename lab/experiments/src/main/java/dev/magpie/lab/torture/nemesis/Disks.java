package dev.magpie.lab.torture.nemesis;

import dev.magpie.lab.local.LocalNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** What can befall a node's disk. */
final class Disks {
  private static final int MAX_DAMAGED_BYTES = 16 << 10;

  private Disks() {}

  /** Copies the disk as a crash would leave it. The node stands still meanwhile. */
  static void backUp(LocalNode node) throws IOException, InterruptedException {
    try {
      node.pauseAndWait();
      Shell.run("rm -rf \"$2\"; cp -a \"$1\" \"$2\"", node.dataDir(), backupOf(node));
    } finally {
      node.resume();
    }
  }

  static boolean hasBackup(LocalNode node) {
    return Files.exists(backupOf(node));
  }

  static void restore(LocalNode node) throws IOException, InterruptedException {
    node.wipe();
    Shell.run("cp -a \"$1\" \"$2\"", backupOf(node), node.dataDir());
  }

  /** Damages some files, each in one of several ways, and says how. The node must stand still. */
  static List<String> damage(LocalNode node, SplittableRandom random) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(node.dataDir())) {
      files = all.filter(f -> Files.isRegularFile(f) && f.toFile().length() > 0).sorted().toList();
    }
    double share = List.of(0.1, 0.3, 1.0).get(random.nextInt(3));
    Path certain = files.get(random.nextInt(files.size()));
    List<String> done = new ArrayList<>();
    for (Path file : files) {
      if (file.equals(certain) || random.nextDouble() < share) {
        done.add(damage(file, random) + " " + node.dataDir().relativize(file));
      }
    }
    return done;
  }

  /** Takes whatever room is left, as another program on the machine might. */
  static void fill(LocalNode node) {
    take(node, Long.MAX_VALUE);
  }

  /** Takes about so many bytes of it. */
  static void take(LocalNode node, long bytes) {
    byte[] block = new byte[1 << 20];
    try (OutputStream out =
        Files.newOutputStream(
            fillerOf(node), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      for (long left = bytes; left > 0; left -= block.length) {
        out.write(block);
      }
    } catch (IOException full) {
      // There is nothing left to take.
    }
  }

  static void free(LocalNode node) throws IOException {
    Files.deleteIfExists(fillerOf(node));
  }

  private static String damage(Path file, SplittableRandom random) throws IOException {
    int way = random.nextInt(5);
    if (way == 0) {
      Files.delete(file);
      return "deleted";
    }
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      // Files are padded ahead of their data, so half of the damage aims at their beginning.
      long at = (long) Math.pow((double) bytes.length(), random.nextDouble()) - 1;
      at = random.nextBoolean() ? at : random.nextLong(bytes.length());
      byte[] patch =
          new byte[(int) Math.min(bytes.length() - at, 1 + random.nextInt(MAX_DAMAGED_BYTES))];
      bytes.seek(at);
      switch (way) {
        case 1 -> {
          bytes.setLength(at);
          return "cut off at " + at;
        }
        case 2 -> {
          int flipped = bytes.read() ^ (1 << random.nextInt(8));
          bytes.seek(at);
          bytes.write(flipped);
          return "a bit flipped at " + at;
        }
        case 3 -> {
          bytes.write(patch);
          return patch.length + " zeros at " + at;
        }
        default -> {
          random.nextBytes(patch);
          bytes.write(patch);
          return patch.length + " random bytes at " + at;
        }
      }
    }
  }

  private static Path backupOf(LocalNode node) {
    return node.configFile().resolveSibling("backup");
  }

  private static Path fillerOf(LocalNode node) {
    return node.dataDir().resolveSibling("filler");
  }
}
