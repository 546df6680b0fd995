package dev.magpie.lab.torture.nemesis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs the system's own tools. */
final class Shell {
  private Shell() {}

  /** The arguments are the script's {@code $1}, {@code $2}... Throws at its first failure. */
  static void run(String script, Object... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-ec", "PATH=$PATH:/usr/sbin:/sbin\n" + script, "sh"));
    Stream.of(arguments).map(String::valueOf).forEach(command::add);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(output.isBlank() ? "failed: " + script : output.strip());
    }
  }
}
