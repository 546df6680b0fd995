package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** Whose data a data directory holds, and in which format. */
public record Identity(String clusterId, String nodeId, int format) {
  private static final String FILE = "identity";

  // Every release reads this line, if only to refuse the folder, so its form never changes.
  private static final String FORMAT_MARK = "@format-";
  private static final Pattern LINE =
      Pattern.compile("((\\S+) ([^@ ]+)(?:" + FORMAT_MARK + "(\\d{1,9}))?) (\\w+)\n");

  /** Call before anything else in the directory is read or written. */
  public static void checkFormat(Path dataDir) throws IOException, JoinRefused {
    Optional<Identity> identity = of(dataDir);
    if (identity.isPresent()) {
      JoinRefused.unlessKnownFormat(dataDir, identity.get().format());
    }
  }

  /** Call before the node's voter starts, or that would vote with another's database. */
  public static void checkOwner(Path dataDir, String node) throws IOException, JoinRefused {
    String owner = of(dataDir).map(Identity::nodeId).orElse(node);
    if (!owner.equals(node)) {
      throw new JoinRefused(dataDir + " holds the data of " + owner);
    }
  }

  /** A damaged file counts as none, or a flipped bit would lock a node out of its own cluster. */
  public static Optional<Identity> of(Path dataDir) throws IOException {
    String line = new String(DurableFiles.readUnlessLost(dataDir.resolve(FILE)), UTF_8);
    Matcher parts = LINE.matcher(line);
    if (!parts.matches() || !checksumOf(parts.group(1)).equals(parts.group(5))) {
      return Optional.empty();
    }
    // The first format had no mark. Its folder must be refused too, and not taken for a new one.
    int format = parts.group(4) == null ? 1 : Integer.parseInt(parts.group(4));
    return Optional.of(new Identity(parts.group(2), parts.group(3), format));
  }

  static KeptFile fileIn(Path dataDir) {
    return new KeptFile(dataDir.resolve(FILE));
  }

  void writeTo(KeptFile file) throws IOException {
    file.write(line().getBytes(UTF_8));
  }

  private String line() {
    String names = clusterId + " " + nodeId + FORMAT_MARK + format;
    return names + " " + checksumOf(names) + "\n";
  }

  private static String checksumOf(String names) {
    CRC32C checksum = new CRC32C();
    checksum.update(names.getBytes(UTF_8));
    return Long.toHexString(checksum.getValue());
  }
}
