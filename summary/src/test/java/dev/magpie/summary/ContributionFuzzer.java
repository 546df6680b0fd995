package dev.magpie.summary;

import dev.magpie.summary.wire.DamagedBytesException;
import dev.magpie.summary.wire.Forgery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Any bytes are refused as damaged, or give a contribution that answers, folds and travels. */
public final class ContributionFuzzer {
  private ContributionFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    Contribution read;
    try {
      read = Contribution.fromBytes(Forgery.withValidChecksum(input));
    } catch (DamagedBytesException expected) {
      return;
    }
    Answer answer = read.answer(100, 0.5, 0.99, 0.999);
    byte[] written = read.toBytes();
    Contribution again = Contribution.fromBytes(written);
    if (!Arrays.equals(again.toBytes(), written)
        || !again.answer(100, 0.5, 0.99, 0.999).equals(answer)) {
      throw new AssertionError("a round trip changed " + read);
    }
    FoldSettings settings = read.settings();
    for (int shard : read.shards().missing(settings.shards()).stream().limit(1).toList()) {
      Contribution idle = new ShardRecorder(settings, shard).seal(read.window());
      Contribution.fromBytes(
          Contribution.fold(List.of(read, idle), settings, Stage.ROOT).toBytes());
    }
  }

  public static void main(String[] args) throws IOException {
    int number = 0;
    for (byte[] example : examples()) {
      Files.write(Path.of(args[0], "example-" + number++), example);
    }
  }

  static List<byte[]> examples() {
    return LongStream.range(0, 12)
        .mapToObj(seed -> new RandomWindow(seed, seed < 10 ? 50 : 5000))
        .map(window -> window.foldInStages(window.leaves().stream().limit(3).toList()).toBytes())
        .toList();
  }
}
