package dev.magpie.server.config;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The environment variables that take the place of keys in a node's file. Not thread-safe. */
public final class Environment {
  private static final String PREFIX = "MAGPIE_";
  private static final Pattern OTHER_USES =
      Pattern.compile(
          "MAGPIE_(CA|TOKEN(_FILE)?|URL|LIB|(NODE_)?JAVA_OPTS|(LIBRARY_)?LOG|LOG_FORMAT)=.*",
          Pattern.DOTALL);
  // For a service named magpie, Kubernetes sets MAGPIE_PORT=tcp://10.0.0.1:7401 and more.
  private static final Pattern SERVICE_LINKS =
      Pattern.compile("\\w+_(PORT=(tcp|udp)://|PORT_\\d|SERVICE_).*");

  private final Map<String, String> variables = new TreeMap<>();
  private final Set<String> asked = new HashSet<>();

  public Environment(Map<String, String> all) {
    for (Map.Entry<String, String> variable : all.entrySet()) {
      String line = variable.getKey() + "=" + variable.getValue();
      if (line.startsWith(PREFIX)
          && !variable.getValue().isBlank()
          && !OTHER_USES.matcher(line).matches()
          && !SERVICE_LINKS.matcher(line).matches()) {
        variables.put(variable.getKey(), variable.getValue().strip());
      }
    }
  }

  /** Those that are settings, or were probably meant to be. */
  public List<String> names() {
    return List.copyOf(variables.keySet());
  }

  /** Once a configuration has been read, those that stand for no key. */
  public List<String> unknownNames() {
    return variables.keySet().stream().filter(name -> !asked.contains(name)).toList();
  }

  /** For a key like {@code cluster.retention}. */
  @Nullable String valueOf(String key) {
    asked.add(nameOf(key));
    return variables.get(nameOf(key));
  }

  static String nameOf(String key) {
    return PREFIX + key.replace('.', '_').toUpperCase(Locale.ROOT);
  }
}
