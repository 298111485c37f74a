package io.keyflow.connectors.kafka;

import java.io.IOException;
import java.util.Objects;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.protocol.Errors;

/** Converts the exceptions of Kafka clients to errors that are safe to log and to show. */
public final class KafkaFailures {
  private KafkaFailures() {}

  /** Returns an exception that names the topic, the brokers, the root cause and the usual fix. */
  public static IOException convertFailure(
      String operation, String topicName, String bootstrapServers, Throwable failure) {
    Throwable rootCause = failure;
    while (rootCause.getCause() != null) {
      rootCause = rootCause.getCause();
    }
    String prefix =
        "Cannot %s Kafka topic '%s' at %s: ".formatted(operation, topicName, bootstrapServers);
    String cause =
        switch (rootCause) {
          case TimeoutException _ ->
              "no broker replied in time. Check that Kafka is running, and kafka.bootstrap.servers and kafka.security.protocol";
          case UnknownTopicOrPartitionException _ -> "the topic does not exist. Create it";
          default -> Objects.requireNonNullElse(rootCause.getMessage(), rootCause.toString());
        };
    if (rootCause instanceof IllegalArgumentException && cause.endsWith(" JAAS config")) {
      // Kafka's parser quotes the unexpected token, which can be the password. Omit the exception.
      return new IOException(
          prefix
              + "kafka.sasl.jaas.config is not valid JAAS syntax, expected MODULE required NAME=\"VALUE\" ...;");
    }
    return new IOException(prefix + cause, failure);
  }

  /** Returns whether a broker gives {@code error} to a fetch that its tiered storage fails. */
  static boolean mayBeRemoteReadError(Errors error) {
    return error == Errors.UNKNOWN_SERVER_ERROR || error == Errors.REPLICA_NOT_AVAILABLE;
  }
}
