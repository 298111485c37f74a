package io.keyflow.coordinator.config;

import io.keyflow.protocol.manifest.FormerSettings;
import io.keyflow.protocol.manifest.JobCode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Compares the class, the parameters and the bindings of a deployed job with a configuration. A
 * cluster's configuration keeps the values that its deployments have replaced, and a new cluster
 * with a copy of it would take them back. All functions are pure.
 */
public final class DeployedSettings {
  private static final String PARAMETER_PREFIX = "job.parameters.";
  private static final int MAX_FORMER_COUNT = 256;

  private DeployedSettings() {}

  /** Returns the settings of {@code code} by their configuration keys. */
  public static Map<String, String> listSettings(JobCode code) {
    Map<String, String> settings = new TreeMap<>();
    settings.put("job.class-name", code.getClassName());
    code.getParametersMap().forEach((name, value) -> settings.put(PARAMETER_PREFIX + name, value));
    code.getSourceUrisMap().forEach((name, uri) -> settings.put("sources." + name, uri));
    code.getSinkUrisMap().forEach((name, uri) -> settings.put("sinks." + name, uri));
    return settings;
  }

  /** Returns {@code next} with the values that it and the deployments before it have replaced. */
  public static JobCode addFormerSettings(JobCode next, JobCode running) {
    if (!running.getJarName().isEmpty() && !running.hasFormerSettings()) {
      return next;
    }
    Set<Integer> hashes = new TreeSet<>(running.getFormerSettings().getHashesList());
    Map<String, String> settings = listSettings(next);
    listSettings(running)
        .forEach(
            (key, value) -> {
              if (!value.equals(settings.get(key))) {
                hashes.add(hashSetting(key, value));
              }
            });
    return hashes.size() > MAX_FORMER_COUNT
        ? next
        : next.toBuilder()
            .setFormerSettings(FormerSettings.newBuilder().addAllHashes(hashes))
            .build();
  }

  /**
   * Returns the keys for which {@code configured} lacks a parameter of {@code deployed}, or may
   * have a replaced value. A value that the cluster has never had, such as the topic of a staging
   * copy, is an operator's choice.
   */
  public static List<String> listRevertedKeys(JobCode deployed, JobCode configured) {
    Map<String, String> expected = listSettings(deployed);
    Map<String, String> actual = listSettings(configured);
    Set<String> keys = new TreeSet<>(expected.keySet());
    keys.addAll(actual.keySet());
    return keys.stream()
        .filter(key -> !Objects.equals(expected.get(key), actual.get(key)))
        // A connector that only one job has is a change of the graph, which has its own checks.
        .filter(
            key ->
                key.startsWith(PARAMETER_PREFIX)
                    || (expected.containsKey(key) && actual.containsKey(key)))
        .filter(
            key -> {
              String value = actual.get(key);
              return value == null
                  || !deployed.hasFormerSettings()
                  || isDefaultBinding(key, value)
                  || deployed.getFormerSettings().getHashesList().contains(hashSetting(key, value));
            })
        .toList();
  }

  /** A configuration has this value also if it omits the key. */
  private static boolean isDefaultBinding(String key, String value) {
    return !key.startsWith("job.") && value.equals("kafka:" + key.substring(key.indexOf('.') + 1));
  }

  /** A collision causes only a refusal. */
  private static int hashSetting(String key, String value) {
    return (key + "=" + value).hashCode();
  }
}
