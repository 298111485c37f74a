package io.keyflow.server;

import java.util.List;
import java.util.Map;

/**
 * What coordinators tell {@code keyflow produce} and the dashboard about the job.
 *
 * @param topic the topic of the first Kafka source, or empty if there is none
 * @param viewsByStage the names of the views of each stage
 */
public record JobDescription(
    String fingerprint,
    String kafkaBootstrap,
    String topic,
    List<String> views,
    Map<String, List<String>> viewsByStage) {
  public static final String PATH = "/v1/job";
}
