package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Prints the last log lines and the threads of a failed test's nodes, since CI keeps no files. */
final class NodeReports implements AfterEachCallback {
  private static final int LOG_LINES = 40;
  private static final ThreadLocal<Map<Path, String>> FOLDERS =
      ThreadLocal.withInitial(LinkedHashMap::new);

  /**
   * Notes that a cluster of this thread's test leaves its logs here.
   *
   * @param setUp what it takes to repeat the run, with its seed if it has one
   */
  static void expectIn(Path folder, String setUp) {
    FOLDERS.get().put(folder, setUp);
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    if (context.getExecutionException().isPresent()) {
      System.out.println("The nodes of " + context.getUniqueId() + ":\n" + report());
    }
    FOLDERS.remove();
  }

  static String report() throws IOException {
    StringBuilder text = new StringBuilder();
    for (Map.Entry<Path, String> folder : FOLDERS.get().entrySet()) {
      text.append(folder.getValue()).append('\n');
      try (Stream<Path> files = Files.list(Files.createDirectories(folder.getKey()))) {
        for (Path file : files.sorted().toList()) {
          if (file.toString().endsWith(".log")) {
            appendEnd(text, file, LOG_LINES);
          } else if (file.toString().endsWith(".threads")) {
            appendEnd(text, file, Integer.MAX_VALUE);
          }
        }
      }
    }
    return text.toString();
  }

  private static void appendEnd(StringBuilder text, Path file, int most) throws IOException {
    List<String> lines = new String(Files.readAllBytes(file), UTF_8).lines().toList();
    text.append("--- ").append(file).append('\n');
    lines.stream()
        .skip(Math.max(0, lines.size() - most))
        .forEach(line -> text.append(line).append('\n'));
  }
}
