package io.keyflow.connectors.kafka;

import java.util.List;
import java.util.Map;

/**
 * Kafka's client reads OAuth URLs and files only if a system property lists them, which protects
 * services that accept client settings from their users. Here the settings are the operator's own.
 */
final class OAuthAllowLists {
  private static final String SETTING_PREFIX = "sasl.oauthbearer.";
  private static final String PROPERTY_PREFIX = "org.apache.kafka.sasl.oauthbearer.allowed.";

  private OAuthAllowLists() {}

  /** Lists those of {@code clientProperties}, unless the system properties are already set. */
  static void allowConfiguredLocations(Map<String, String> clientProperties) {
    for (String kind : List.of("url", "file")) {
      List<String> locations =
          clientProperties.entrySet().stream()
              .filter(
                  entry ->
                      entry.getKey().startsWith(SETTING_PREFIX)
                          && entry.getKey().endsWith("." + kind))
              .map(Map.Entry::getValue)
              .toList();
      if (!locations.isEmpty()) {
        System.getProperties()
            .putIfAbsent(PROPERTY_PREFIX + kind + "s", String.join(",", locations));
      }
    }
  }
}
