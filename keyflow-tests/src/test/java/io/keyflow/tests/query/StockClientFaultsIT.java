package io.keyflow.tests.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.bench.network.NetworkNamespaces;
import io.keyflow.tests.process.KeyflowProgram;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Asserts no time; {@code benchmarks/time_stock_clients.py} summarizes those in the output. */
@Tag("external")
@Tag("long")
class StockClientFaultsIT {
  @Test
  void documentedSnippetsReadCorrectlyAcrossHandoffsAndLosses(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    assumeTrue(NetworkNamespaces.isSupported(), "requires Linux user namespaces and iproute2");
    List<String> command = new ArrayList<>();
    command.add(System.getProperty("java.home") + "/bin/java");
    command.add("--class-path=" + System.getProperty("java.class.path"));
    System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith("keyflow."))
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    command.addAll(List.of(StockClientFaultRun.class.getName(), directory.toString()));

    String output =
        KeyflowProgram.runProcess(
                NetworkNamespaces.createProcessBuilder(command).redirectErrorStream(true))
            .assertSuccess();

    System.out.print(output);
    assertThat(output).contains("fault=zone");
  }
}
