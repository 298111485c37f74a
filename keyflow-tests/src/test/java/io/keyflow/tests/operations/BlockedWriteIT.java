package io.keyflow.tests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A debugger suspends the only worker's task inside a write, while the written key is read. */
@Tag("long")
class BlockedWriteIT {
  private static final Pattern DEBUGGER_PORT = Pattern.compile("dt_socket at address: (\\d+)");

  @Test
  void reportsTheBlockedWriteAndNotTheView(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Map<String, String> settings =
        Map.of(
            "job.jar",
                CounterCluster.writeJobJar(directory, JobRecordIT.WeightJob.class).toString(),
            "job.class-name", JobRecordIT.WeightJob.class.getName());
    var debugOptions =
        new NodeCustomizer() {
          @Override
          public List<String> getJvmOptions(LocalNode node) {
            return node.role() == NodeRole.WORKER
                ? List.of(
                    "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0")
                : List.of();
          }
        };
    try (var cluster =
            new CounterCluster(directory.resolve("cluster"), 1, 1, settings, debugOptions);
        KeyflowClient client = cluster.createClient();
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
      var event =
          new ProducerRecord<byte[], byte[]>(
              cluster.getProcesses().getClusterFile().topic(),
              "{\"key\":\"parcel\",\"weight\":5}".getBytes(UTF_8));
      var view = client.getRawView("weight");
      producer.send(event).get();
      await().atMost(CounterCluster.TIMEOUT).until(() -> view.get("parcel").getValue().isPresent());
      VirtualMachine machine =
          attachDebugger(cluster.getProcesses().getNodes(NodeRole.WORKER).getFirst());
      addBreakpointInWrite(machine);

      producer.send(event).get();
      while (machine.eventQueue().remove().stream().noneMatch(BreakpointEvent.class::isInstance)) {}
      var answer = view.getAsync("parcel");

      assertThat(cluster.awaitWaitReason("UNHEALTHY_WORKER")).doesNotContain("SLOW_VIEW");
      await()
          .atMost(CounterCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(cluster.awaitWaitReason("UNHEALTHY_WORKER"))
                      .contains("inside a write"));
      assertThat(answer).isNotDone();
      machine.dispose();
      assertThat(answer.join().getValue()).contains("{\"weight\":5}");
    }
  }

  private static void addBreakpointInWrite(VirtualMachine machine) {
    BreakpointRequest request =
        machine
            .eventRequestManager()
            .createBreakpointRequest(
                machine
                    .classesByName("io.keyflow.state.store.KeyTransaction")
                    .getFirst()
                    .methodsByName("writeState")
                    .getFirst()
                    .location());
    request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
    request.enable();
  }

  private static VirtualMachine attachDebugger(LocalNode worker) throws Exception {
    Matcher port = DEBUGGER_PORT.matcher(Files.readString(worker.getLogFile()));
    assertThat(port.find()).as("the log names the debugger's port").isTrue();
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(candidate -> candidate.name().equals("com.sun.jdi.SocketAttach"))
            .findFirst()
            .orElseThrow();
    var arguments = connector.defaultArguments();
    arguments.get("hostname").setValue("127.0.0.1");
    arguments.get("port").setValue(port.group(1));
    return connector.attach(arguments);
  }
}
