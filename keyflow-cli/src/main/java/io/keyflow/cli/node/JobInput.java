package io.keyflow.cli.node;

/**
 * Where the job's first Kafka source reads. Coordinators serve it to {@code keyflow produce}.
 *
 * @param topic empty if the job has no Kafka source
 */
public record JobInput(String kafkaBootstrap, String topic) {
  public static final String PATH = "/v1/input";
}
