package dev.magpie.bridge;

import static java.util.stream.Collectors.toSet;

import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Kafka's clients ignore a property that they do not know, even if it was to switch TLS on. */
final class PropertyNames {
  private static final Logger LOG = LoggerFactory.getLogger(PropertyNames.class);
  private static final Set<String> KNOWN =
      Stream.of(
              ConsumerConfig.configNames(),
              ProducerConfig.configNames(),
              AdminClientConfig.configNames())
          .flatMap(Set::stream)
          .collect(toSet());

  private PropertyNames() {}

  /**
   * Refuses a damaged name, and a misspelling of the one that decides on TLS. Any other may be a
   * plugin's, and gets a warning.
   */
  static void check(String name) {
    if (KNOWN.contains(name)) {
      return;
    }
    if (!name.matches("[\\w.-]+")) {
      throw new IllegalArgumentException(
          ("the name of the property '%s' has a character that is not a letter, a digit, '.', '_' or"
                  + " '-'. Write name=value on each line, and save the file as UTF-8")
              .formatted(name.replaceAll("[^ -~]", "?")));
    }
    String usual =
        name.toLowerCase(Locale.ROOT)
            .replaceAll("[_-]", ".")
            .replaceFirst("^(spring\\.)?(kafka\\.)?(consumer\\.)?", "");
    if (usual.equals(AdminClientConfig.SECURITY_PROTOCOL_CONFIG)) {
      throw new IllegalArgumentException(
          "Kafka would ignore the property " + name + ". Name it " + usual);
    }
    LOG.warn("Kafka's clients have no property {}, and ignore it unless a plugin reads it", name);
  }
}
