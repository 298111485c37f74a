package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.config.Settings;
import io.keyflow.server.config.KeyflowConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Keeps the properties that journal/credentials-and-kubernetes.md checked with an API server. */
class KubernetesManifestTest {
  private static final Path MANIFEST = Path.of("../keyflow-dist/src/deploy/kubernetes.yaml");

  private final List<JsonNode> objects =
      new YAMLMapper().readerFor(JsonNode.class).<JsonNode>readValues(MANIFEST).readAll();

  @ParameterizedTest
  @ValueSource(strings = {"coordinator", "worker"})
  void podsMeetTheRestrictedLevel(String role) {
    JsonNode pod = findPodSpec(role);

    assertThat(pod.at("/securityContext/runAsNonRoot").asBoolean()).isTrue();
    assertThat(pod.at("/securityContext/runAsUser").asInt()).isPositive();
    assertThat(pod.at("/securityContext/seccompProfile/type").asString())
        .isEqualTo("RuntimeDefault");
    assertThat(pod.propertyNames())
        .doesNotContain("hostNetwork", "hostPID", "hostIPC", "initContainers");
    assertThat(pod.findValues("hostPort")).isEmpty();
    assertThat(pod.path("volumes"))
        .allMatch(volume -> volume.has("secret") || volume.has("emptyDir"));
    assertThat(
            pod.path("containers")
                .valueStream()
                .map(container -> container.path("securityContext").toString()))
        .containsExactly(
            "{\"allowPrivilegeEscalation\":false,\"readOnlyRootFilesystem\":true,\"capabilities\":{\"drop\":[\"ALL\"]}}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator", "worker"})
  void disruptsOnePodAtATimeAndRestartsNoneForAnotherNodesFault(String role) {
    JsonNode budget = findObject("PodDisruptionBudget", role).path("spec");
    JsonNode container = findPodSpec(role).at("/containers/0");

    assertThat(budget.path("maxUnavailable").asInt()).isOne();
    assertThat(budget.path("selector"))
        .isEqualTo(findObject("StatefulSet", role).at("/spec/selector"));
    assertThat(container.at("/readinessProbe/httpGet/path").asString()).isEqualTo("/readyz");
    assertThat(container.at("/livenessProbe/httpGet/path").asString()).isEqualTo("/healthz");
    assertThat(container.at("/startupProbe/httpGet/path").asString()).isEqualTo("/healthz");
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator", "worker"})
  void setsOnlyKnownKeysAndMountsCredentialsSoThatTheyAreUpdated(String role) {
    List<String> knownVariables =
        Settings.listKeys(KeyflowConfig.class).stream()
            .map(key -> "KEYFLOW_" + key.name().toUpperCase(Locale.ROOT).replaceAll("[.-]", "_"))
            .toList();
    JsonNode container = findPodSpec(role).at("/containers/0");

    assertThat(container.path("env").findValuesAsString("name"))
        .isNotEmpty()
        .isSubsetOf(knownVariables);
    assertThat(container.findValues("subPath")).isEmpty();
  }

  @Test
  void guardsTheRolloutOfFiveCoordinatorsWithTheirBudget() {
    JsonNode coordinators = findObject("StatefulSet", "coordinator").path("spec");
    String name = "keyflow-coordinator-majority";
    JsonNode binding = findObject("ValidatingAdmissionPolicyBinding", name).path("spec");

    assertThat(coordinators.path("replicas").asInt()).isEqualTo(5);
    assertThat(coordinators.path("podManagementPolicy").asString()).isEqualTo("Parallel");
    assertThat(
            findObject("ValidatingAdmissionPolicy", binding.path("policyName").asString())
                .at("/spec/matchConstraints/objectSelector"))
        .isEqualTo(
            findObject("PodDisruptionBudget", binding.at("/paramRef/name").asString())
                .at("/spec/selector"));
  }

  private JsonNode findPodSpec(String role) {
    return findObject("StatefulSet", role).at("/spec/template/spec");
  }

  private JsonNode findObject(String kind, String name) {
    return objects.stream()
        .filter(
            object ->
                object.path("kind").asString().equals(kind)
                    && object.at("/metadata/name").asString().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
