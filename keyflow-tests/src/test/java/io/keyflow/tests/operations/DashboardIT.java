package io.keyflow.tests.operations;

import static io.keyflow.tests.process.KeyflowProgram.runKeyflow;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.local.LocalCluster;
import io.keyflow.tests.process.KeyflowProgram;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Runs the dashboard's browser tests against secured clusters, whose nodes they also stop. */
@Tag("external")
class DashboardIT {
  private static final String MARKUP_KEY = "\"><img src=x onerror=alert(1)> a/b?c#d+%41&e";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void dashboardWorksInChromium() throws Exception {
    Path scans =
        Files.write(
            directory.resolve("scans.jsonl"),
            List.of(formatScan("1Z001"), formatScan(".."), formatScan(MARKUP_KEY), MARKUP_KEY));
    runKeyflow("local", "start", "--dir", directory, "--workers=3", "--secure").assertSuccess();
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      runKeyflow("produce", "--dir", directory, scans).assertSuccess();
      runBrowserTests("dashboard.test.js", cluster.getDirectory());
    }
  }

  @Test
  void dashboardExplainsIncidents() throws Exception {
    runKeyflow(
            "local",
            "start",
            "--dir",
            directory,
            "--workers=3",
            "--secure",
            "--job-class=" + SlowStageJob.class.getName(),
            "--job-jar=" + CounterCluster.writeJobJar(directory, SlowStageJob.class))
        .assertSuccess();
    try {
      runBrowserTests("dashboard-incidents.test.js", directory);
    } finally {
      // A test restarts a worker, which a LocalCluster opened before that would not stop.
      runKeyflow("local", "stop", "--dir", directory).assertSuccess();
    }
  }

  private static void runBrowserTests(String fileName, Path clusterDirectory) throws Exception {
    var builder = new ProcessBuilder("node", "--test-reporter=tap", "src/test/node/" + fileName);
    Map<String, String> environment = builder.environment();
    environment.put("CLUSTER_DIRECTORY", clusterDirectory.toString());
    environment.put("KEYFLOW", KeyflowProgram.createProcessBuilder().command().getFirst());
    environment.put("MARKUP_KEY", MARKUP_KEY);

    assertThat(KeyflowProgram.runProcess(builder.redirectErrorStream(true)).assertSuccess())
        .contains("ok 1", "# fail 0");
  }

  private static String formatScan(String parcelId) {
    return """
        {"parcel_id":%s,"scan_id":1,"event_time":1,"facility":"YYC","status":"ARRIVED","lat":51.10,"lon":2}
        """
        .formatted(JsonMapper.shared().writeValueAsString(parcelId));
  }
}
