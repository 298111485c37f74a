package io.keyflow.coordinator.deployment;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.coordinator.config.ConnectorUris;
import io.keyflow.coordinator.config.DeployedSettings;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.runtime.config.ConfigException;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request to replace the job. What it omits stays as the running job has it.
 *
 * @param id chosen by the client. A request whose ID is known starts no second deployment
 * @param uri where the leader reads the jar, or null if it was uploaded under {@code id}
 * @param sources by name, the URIs of sources and reference tables
 * @param dropStates each is a stage's name, a slash and a state's name
 * @param check only report the changes
 * @param skipWarmUp the workers only load the job
 * @param discardHeldEvents the stages of {@code dropStages} are dropped with their held events
 */
public record DeploymentRequest(
    String id,
    @Nullable String uri,
    @Nullable String className,
    Map<String, String> parameters,
    Set<String> removeParameters,
    Map<String, String> sources,
    Map<String, String> sinks,
    Set<String> dropStages,
    Set<String> dropStates,
    boolean check,
    boolean skipWarmUp,
    boolean discardHeldEvents) {
  private static final Pattern ID = Pattern.compile("[0-9A-Za-z-]{1,64}");

  /** Takes a null collection, which JSON has for an omitted field, as empty. */
  public DeploymentRequest {
    checkId(id);
    parameters = copyMap("parameters", parameters);
    removeParameters = copySet("remove_parameters", removeParameters);
    sources = copyMap("sources", sources);
    sinks = copyMap("sinks", sinks);
    dropStages = copySet("drop_stages", dropStages);
    dropStates = copySet("drop_states", dropStates);
  }

  /** Returns a request that changes only the jar and {@code parameters}. */
  public static DeploymentRequest of(String id, Map<String, String> parameters) {
    return new DeploymentRequest(
        id,
        null,
        null,
        parameters,
        Set.of(),
        Map.of(),
        Map.of(),
        Set.of(),
        Set.of(),
        false,
        false,
        false);
  }

  static void checkId(@Nullable String id) {
    if (id == null || !ID.matcher(id).matches()) {
      throw new IllegalArgumentException("id must have 1 to 64 letters, digits or hyphens");
    }
  }

  /** Returns the requested class and parameters, given those of the {@code running} job. */
  JobCode.Builder createCode(JobCode running) {
    for (String name : removeParameters) {
      if (!running.containsParameters(name)) {
        throw new ConfigException(
            "Cannot remove the parameter '%s': the running job has %s."
                .formatted(name, new TreeSet<>(running.getParametersMap().keySet())));
      }
    }
    var allParameters = new TreeMap<>(running.getParametersMap());
    allParameters.keySet().removeAll(removeParameters);
    allParameters.putAll(parameters);
    return JobCode.newBuilder()
        .setDeploymentId(id)
        .setClassName(requireNonNullElse(className, running.getClassName()))
        .putAllParameters(allParameters);
  }

  /** Returns {@code code} with a URI for each connector that {@code graph} does not supply. */
  JobCode bindConnectors(JobCode code, JobGraph graph, JobCode running) {
    JobCode bound =
        code.toBuilder()
            .putAllSourceUris(ConnectorUris.bindSources(graph, sources, running.getSourceUrisMap()))
            .putAllSinkUris(ConnectorUris.bindSinks(graph, sinks, running.getSinkUrisMap()))
            .build();
    return DeployedSettings.addFormerSettings(bound, running);
  }

  private static Map<String, String> copyMap(String field, @Nullable Map<String, String> values) {
    if (values == null) {
      return Map.of();
    }
    checkNoNull(field, values.values());
    return Collections.unmodifiableMap(new TreeMap<>(values));
  }

  private static Set<String> copySet(String field, @Nullable Set<String> values) {
    if (values == null) {
      return Set.of();
    }
    checkNoNull(field, values);
    return Collections.unmodifiableSet(new TreeSet<>(values));
  }

  private static void checkNoNull(String field, Collection<String> values) {
    if (values.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException(field + " contains null, expected strings");
    }
  }
}
