package dev.magpie.server.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/** Loads Magpie afresh, with some classes compiled from edited copies of their sources. */
final class PatchedClasses extends ClassLoader {
  /** The text must occur once in the file. How it is spaced and wrapped does not matter. */
  record Edit(String file, String text, String replacement) {}

  private final Path folder;

  PatchedClasses(List<Edit> edits, Path folder) throws IOException {
    super(PatchedClasses.class.getClassLoader());
    this.folder = folder;
    Map<Path, String> sources = new LinkedHashMap<>();
    for (Edit edit : edits) {
      Path file = Path.of(edit.file());
      sources.put(file, apply(edit, sources.getOrDefault(file, Files.readString(file))));
    }
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-encoding", "UTF-8"));
    arguments.addAll(
        List.of("-cp", System.getProperty("java.class.path"), "-d", folder.toString()));
    for (Map.Entry<Path, String> source : sources.entrySet()) {
      Path copy = folder.resolve(source.getKey().getFileName());
      arguments.add(Files.writeString(copy, source.getValue()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new));
    assertThat(status).as(errors.toString(UTF_8)).isZero();
  }

  private static String apply(Edit edit, String source) {
    StringBuilder pattern = new StringBuilder();
    for (char c : edit.text().replace(" ", "").toCharArray()) {
      pattern.append(pattern.isEmpty() ? "" : "\\s*").append(Pattern.quote(String.valueOf(c)));
    }
    Matcher matcher = Pattern.compile(pattern.toString()).matcher(source);
    assertThat(matcher.results().count())
        .as("the code has changed, so plant this bug anew: %s", edit)
        .isOne();
    return matcher.replaceFirst(Matcher.quoteReplacement(edit.replacement()));
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("dev.magpie.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    String resource = name.replace('.', '/') + ".class";
    Path patched = folder.resolve(resource);
    try (InputStream in =
        Files.exists(patched) ? Files.newInputStream(patched) : getResourceAsStream(resource)) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = in.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
