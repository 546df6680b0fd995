package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.cli.Magpie;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** A finished run of the packaged command. */
record Cli(int exit, String out, String err) {
  private static final long LIMIT_S = 180;

  /** Reads both pipes to their ends, so it fails if the command leaves a process holding one. */
  static Cli run(Object... arguments) throws Exception {
    return finish(command(List.of(), arguments));
  }

  /** Any program, given no input. */
  static Cli finish(ProcessBuilder program) throws Exception {
    Process process = program.start();
    process.getOutputStream().close();
    try {
      Future<String> out = drain(process.getInputStream());
      String err = drain(process.getErrorStream()).get(LIMIT_S, TimeUnit.SECONDS);
      return new Cli(process.waitFor(), out.get(LIMIT_S, TimeUnit.SECONDS), err);
    } finally {
      process.destroyForcibly();
    }
  }

  static Cli ok(Object... arguments) throws Exception {
    return ok(command(List.of(), arguments));
  }

  static Cli ok(ProcessBuilder program) throws Exception {
    Cli run = finish(program);
    assertThat(run.exit()).as("%s%s", run.out(), run.err()).isZero();
    return run;
  }

  static boolean isInstalled(String program) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  static ProcessBuilder command(List<String> javaOptions, Object... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    Path lib = Path.of("target/lib").toRealPath();
    if (arguments.length > 0 && arguments[0].equals("node")) {
      command.add("env");
      command.add("JAVA_HOME=" + System.getProperty("java.home"));
      command.add("MAGPIE_LIB=" + lib);
      command.add("MAGPIE_JAVA_OPTS=" + String.join(" ", javaOptions));
      command.add(Path.of("src/release/magpie").toRealPath().toString());
    } else {
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.add("--enable-native-access=ALL-UNNAMED");
      command.addAll(javaOptions);
      String jars = lib + "/*:" + lib + "/experiments/*:" + lib + "/archive/*";
      command.addAll(List.of("-cp", jars, Magpie.class.getName()));
    }
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    ProcessBuilder builder = new ProcessBuilder(command);
    // The poorest locale, in which output must still be UTF-8.
    builder.environment().put("LC_ALL", "C");
    return builder;
  }

  private static Future<String> drain(InputStream stream) {
    FutureTask<String> text = new FutureTask<>(() -> new String(stream.readAllBytes(), UTF_8));
    Thread reader = new Thread(text);
    reader.setDaemon(true);
    reader.start();
    return text;
  }
}
