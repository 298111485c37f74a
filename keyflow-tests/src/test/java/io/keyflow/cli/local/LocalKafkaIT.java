package io.keyflow.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalKafkaIT {
  @Test
  @ExpectedFailure(bug = "240", message = "the log directory that Kafka reads")
  void givesKafkaANonAsciiLogDirectory(@TempDir Path directory) throws IOException {
    var broker =
        LocalNode.create("kafka", NodeRole.KAFKA, new NodeAddress("127.0.0.1", 9000), directory);
    // A formatted broker only gets its configuration.
    Files.createFile(
        Files.createDirectory(Path.of(broker.dataDirectory())).resolve("meta.properties"));
    String logDirectory = directory + "/dépôt";

    LocalKafka.prepareBroker(broker, List.of(broker), Map.of("log.dirs", logDirectory));

    assertThat(Utils.loadProps(broker.getConfigFile().toString()).getProperty("log.dirs"))
        .as("the log directory that Kafka reads")
        .isEqualTo(logDirectory);
  }
}
