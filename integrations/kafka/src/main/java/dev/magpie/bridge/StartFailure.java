package dev.magpie.bridge;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Says why Kafka's client did not start. Its own message names only the step that failed. */
final class StartFailure {
  private static final String HIDDEN = "[hidden]";
  private static final Pattern SECRET_NAME =
      Pattern.compile(".*(password|secret|passphrase|jaas\\.config|\\.key)");
  private static final Pattern QUOTED = Pattern.compile("'(.+)'", Pattern.DOTALL);
  private static final Pattern USER_IN_URL = Pattern.compile("(?<=://)[^/\\s]+(?=@)");

  private StartFailure() {}

  /** The messages of all causes, the deepest last, without the secrets among these properties. */
  static String explain(Throwable failure, Map<String, String> properties) {
    List<String> secrets =
        properties.entrySet().stream()
            .filter(property -> SECRET_NAME.matcher(property.getKey()).matches())
            .map(property -> property.getValue().strip())
            .filter(value -> !value.isEmpty())
            .toList();
    List<String> messages = new ArrayList<>();
    for (Throwable step = failure; step != null; step = step.getCause()) {
      Throwable cause = step.getCause();
      String message = step.getMessage();
      if (cause == null) {
        String kind = step.getClass().getSimpleName();
        messages.add(message == null ? kind : hide(message, secrets) + " (" + kind + ")");
      } else if (message != null && !message.equals(cause.toString())) {
        messages.add(hide(message, secrets));
      }
    }
    return String.join(": ", messages);
  }

  /** The parser of {@code sasl.jaas.config} quotes the word at which it fails, whatever that is. */
  private static String hide(String message, List<String> secrets) {
    String safe = USER_IN_URL.matcher(message).replaceAll(HIDDEN);
    for (String secret : secrets) {
      String lower = secret.toLowerCase(Locale.ROOT);
      safe =
          QUOTED
              .matcher(safe.replace(secret, HIDDEN))
              .replaceAll(
                  quote ->
                      lower.contains(quote.group(1).toLowerCase(Locale.ROOT))
                          ? HIDDEN
                          : Matcher.quoteReplacement(quote.group()));
    }
    return safe;
  }
}
