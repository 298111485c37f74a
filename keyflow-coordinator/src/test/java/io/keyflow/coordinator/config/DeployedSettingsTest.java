package io.keyflow.coordinator.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.JobCode;
import org.junit.jupiter.api.Test;

/** The cluster was configured with the first values, and has had two deployments. */
class DeployedSettingsTest {
  private static final JobCode CONFIGURED = createCode("20", "kafka:first");
  private static final JobCode DEPLOYED =
      deployCode(
          createCode("3600", "kafka:third"),
          deployCode(createCode("60", "kafka:second"), CONFIGURED));

  @Test
  void listsReplacedValuesAndDefaults() {
    JobCode withDefaults = createCode("", "kafka:alerts").toBuilder().clearParameters().build();

    assertThat(new JobCode[] {CONFIGURED, createCode("60", "kafka:second"), withDefaults})
        .allSatisfy(
            configured ->
                assertThat(DeployedSettings.listRevertedKeys(DEPLOYED, configured))
                    .containsExactly("job.parameters.ttl", "sinks.alerts"));
  }

  @Test
  void acceptsTheDeployedValuesAndNewOnes() {
    assertThat(DeployedSettings.listRevertedKeys(DEPLOYED, createCode("3600", "kafka:staging")))
        .isEmpty();
  }

  @Test
  void listsEveryDifferenceIfTheReplacedValuesAreUnknown() {
    JobCode deployed =
        deployCode(
            createCode("3600", "kafka:fourth"), DEPLOYED.toBuilder().clearFormerSettings().build());

    assertThat(DeployedSettings.listRevertedKeys(deployed, createCode("3600", "kafka:staging")))
        .containsExactly("sinks.alerts");
  }

  private static JobCode deployCode(JobCode next, JobCode running) {
    return DeployedSettings.addFormerSettings(next.toBuilder().setJarName("jar").build(), running);
  }

  private static JobCode createCode(String timeToLive, String sinkUri) {
    return JobCode.newBuilder()
        .setClassName("Job")
        .putParameters("ttl", timeToLive)
        .putSinkUris("alerts", sinkUri)
        .build();
  }
}
