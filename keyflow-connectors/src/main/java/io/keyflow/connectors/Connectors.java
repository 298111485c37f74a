package io.keyflow.connectors;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.Source;
import io.keyflow.connectors.file.JsonLinesSource;
import io.keyflow.connectors.kafka.KafkaSink;
import io.keyflow.connectors.kafka.KafkaSource;
import io.keyflow.connectors.store.FileSystemStore;
import io.keyflow.connectors.store.S3Store;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;

/** Creates connectors from the URIs and option maps of the configuration. */
public final class Connectors {
  private static final String KAFKA_PREFIX = "kafka:";
  private static final String FILE_PREFIX = "file:";
  private static final String S3_PREFIX = "s3://";

  private Connectors() {}

  /**
   * Creates the store at {@code s3://BUCKET/PREFIX}, {@code file:///DIRECTORY} or a plain path.
   *
   * @param s3Options the keys of the {@code s3} section, without that prefix
   * @throws IllegalArgumentException if the URI or an option is invalid
   */
  public static CheckpointStore createCheckpointStore(String uri, Map<String, String> s3Options) {
    if (uri.startsWith(S3_PREFIX)) {
      return S3Store.create(uri.substring(S3_PREFIX.length()), s3Options);
    }
    return new FileSystemStore(parsePath(uri, "s3://BUCKET/PREFIX, file:///DIRECTORY or a path"));
  }

  /**
   * Creates the source at {@code kafka:TOPIC}, or the JSON Lines source at {@code file:///PATH} or
   * a plain path.
   *
   * @param kafkaOptions Kafka client properties: the keys of the {@code kafka} section
   * @param followsRotation the value of {@code source.follow-rotation}
   * @throws IllegalArgumentException if the URI or an option is invalid
   */
  public static Source createSource(
      String uri, Map<String, String> kafkaOptions, boolean followsRotation) {
    if (uri.startsWith(KAFKA_PREFIX)) {
      return new KafkaSource(parseTopic(uri), kafkaOptions);
    }
    return new JsonLinesSource(
        parsePath(uri, "kafka:TOPIC, file:///PATH or a path"), followsRotation);
  }

  /**
   * Creates the sink at {@code kafka:TOPIC}.
   *
   * @param kafkaOptions Kafka client properties: the keys of the {@code kafka} section
   * @throws IllegalArgumentException if the URI or an option is invalid
   */
  public static Sink createSink(String uri, Map<String, String> kafkaOptions) {
    if (!uri.startsWith(KAFKA_PREFIX)) {
      throw new IllegalArgumentException(
          "Sink URI is '%s', expected kafka:TOPIC".formatted(maskCredentials(uri)));
    }
    return new KafkaSink(parseTopic(uri), kafkaOptions);
  }

  private static Path parsePath(String uri, String expectedForms) {
    String maskedUri = maskCredentials(uri);
    String message = "URI is '%s', expected %s".formatted(maskedUri, expectedForms);
    if (uri.startsWith(FILE_PREFIX)) {
      try {
        return Path.of(URI.create(uri));
      } catch (IllegalArgumentException e) {
        // The cause quotes the whole URI.
        throw maskedUri.equals(uri)
            ? new IllegalArgumentException(message + ": " + e.getMessage(), e)
            : new IllegalArgumentException(message);
      }
    }
    if (uri.isEmpty() || uri.matches("[A-Za-z][A-Za-z0-9+.-]+:.*")) {
      throw new IllegalArgumentException(message);
    }
    return Path.of(uri);
  }

  /** Masking changes only a name that is invalid, and that the error message then quotes. */
  private static String parseTopic(String uri) {
    return maskCredentials(uri).substring(KAFKA_PREFIX.length());
  }

  /** A URI such as {@code s3a://ID:SECRET@BUCKET} holds credentials, with any characters. */
  private static String maskCredentials(String uri) {
    return uri.replaceFirst("(?s)^([^:]*:/*).*@", "$1***@");
  }
}
