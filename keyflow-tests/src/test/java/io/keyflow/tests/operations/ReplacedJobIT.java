package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.testsupport.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What remains of a job after a deployment, and the way back to it. */
@Tag("long")
class ReplacedJobIT {
  /** The parameter {@code has-red} adds a constant to the state's enum. */
  public static final class ColorJob implements Job {
    private static final ThreadLocal<ColorJob> VIEW_OWNER = new ThreadLocal<>();

    public record Event(String key) {}

    public enum Color {
      BLUE
    }

    public enum ExtendedColor {
      BLUE,
      RED
    }

    @Override
    public void define(JobBuilder job) {
      if (job.getParameter("has-red", false, Boolean::parseBoolean)) {
        defineStage(job, ExtendedColor.class, ExtendedColor.BLUE);
      } else {
        defineStage(job, Color.class, Color.BLUE);
      }
    }

    private <C> void defineStage(JobBuilder job, Class<C> type, C color) {
      var state = new ValueStateDescriptor<>("color", Codecs.of(type));
      job.readJson("events", Event.class)
          .keyBy(Event.class, Event::key)
          .process("colors", (_, context) -> context.get(state).set(color))
          .withState(state)
          .withView(
              "color",
              Codecs.STRING,
              _ -> {
                VIEW_OWNER.set(this);
                return color.toString();
              });
    }
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private CounterCluster cluster;
  private Path jar;

  @BeforeEach
  void startCluster() throws Exception {
    jar =
        CounterCluster.writeJobJar(Files.createDirectory(directory.resolve("jar")), ColorJob.class);
    cluster =
        new CounterCluster(
            directory,
            1,
            1,
            Map.of("job.jar", jar.toString(), "job.class-name", ColorJob.class.getName()));
    Path events = Files.writeString(directory.resolve("events.jsonl"), "{\"key\":\"a\"}");
    cluster.runCommand("produce", events).assertSuccess();
    readView();
  }

  @Test
  @ExpectedFailure(bug = "209", message = "the loaded jobs")
  void unloadsAJobWhoseViewHasSetAThreadLocal() throws Exception {
    for (int count = 0; count < 2; count++) {
      cluster.runCommand("deploy", jar, "--skip-warm-up").assertSuccess();
      readView();
    }

    LocalNode worker = cluster.getProcesses().getNodes(NodeRole.WORKER).getFirst();
    await("the loaded jobs")
        .atMost(Duration.ofSeconds(10))
        .until(() -> NodeJvm.countInstances(worker).get("io.keyflow.server.JobClassLoader") == 1);
  }

  @Test
  @ExpectedFailure(bug = "237", message = "RED")
  void admitsThePreviousJobAfterTheRestoreOfItsSavepoint() throws Exception {
    Path savepoint = directory.resolve("savepoint");
    cluster.runCommand("savepoint", savepoint).assertSuccess();
    cluster.runCommand("deploy", jar, "--parameter=has-red=true", "--skip-warm-up").assertSuccess();
    cluster.runCommand("restore", savepoint).assertSuccess();

    var result = cluster.runCommand("deploy", jar, "--parameter=has-red=false", "--skip-warm-up");

    assertThat(result.assertSuccess()).contains("The new job serves");
  }

  private void readView() {
    try (KeyflowClient client = cluster.createClient()) {
      await()
          .atMost(CounterCluster.TIMEOUT)
          .until(() -> client.getRawView("color").get("a").getValue().isPresent());
    }
  }
}
