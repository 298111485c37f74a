package io.keyflow.tests.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.Installation;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.tests.process.ClusterFixture;
import io.keyflow.tests.process.KeyflowProgram;
import io.keyflow.testsupport.connector.FakeSchemaRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Builds the shipments example from the distribution alone, and runs it while a worker is killed.
 */
@Tag("long")
class ShipmentExampleIT {
  private static final int PARCEL_COUNT = 100;
  private static final int FACILITY_COUNT = 2000;
  private static final int SCANS_PER_PHASE = 3000;
  private static final int SCAN_COUNT = 3 * SCANS_PER_PHASE;
  private static final String MANIFEST =
      "{\"service\":\"next-day\",\"promised_date\":\"2027-01-09\"}";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final long startMillis = System.currentTimeMillis() - 60_000;

  @Test
  void joinsThreeTopicsExactlyOnceAcrossTheLossOfAWorker() throws Exception {
    Path project = buildExample();
    Path jar = project.resolve("target/shipments-1.jar");
    addKafkaPlugin(jar);
    String firstSchema = Files.readString(project.resolve("scan.avsc"));
    String secondSchema =
        firstSchema.replace(
            "\"fields\": [",
            "\"fields\": [{\"name\":\"device\",\"type\":\"string\",\"default\":\"d\"},");
    try (var registry = new FakeSchemaRegistry();
        var cluster =
            new ClusterFixture(
                directory,
                3,
                Map.of(
                    "job.jar",
                    jar.toString(),
                    "job.class-name",
                    "com.example.ShipmentJob",
                    "job.parameters.registry-url",
                    registry.getUrl(),
                    "kafka.metric.reporters",
                    "Plugin"));
        var producer = cluster.createProducer();
        KeyflowClient client = cluster.createClient();
        var output =
            new CommittedOutput(
                cluster.getProcesses().getClusterFile().kafkaBootstrap(), "shipment-updates")) {
      compactTopics(cluster, "facilities", "manifests", "shipment-updates");
      // As in a rebuild, the table and the events are all there when the workers start.
      List<String> workers =
          cluster.getProcesses().getNodes(NodeRole.WORKER).stream().map(LocalNode::name).toList();
      workers.forEach(cluster.getProcesses()::killNode);
      sendScans(producer, registry, firstSchema, 0);
      IntStream.range(0, FACILITY_COUNT)
          .forEach(
              index ->
                  sendText(producer, "facilities", "F" + index, "{\"city\":\"C" + index + "\"}"));
      IntStream.range(0, PARCEL_COUNT)
          .forEach(index -> sendText(producer, "manifests", "P" + index, MANIFEST));
      producer.flush();
      workers.forEach(cluster.getProcesses()::restartNode);
      output.waitForValueCount(SCANS_PER_PHASE + PARCEL_COUNT);
      cluster.getProcesses().waitUntilReady(CommittedOutput.WAIT_TIMEOUT);

      sendScans(producer, registry, firstSchema, SCANS_PER_PHASE);
      cluster.getProcesses().killNode(workers.getFirst());
      registry.forceStatus(503);
      int secondId = sendScans(producer, registry, secondSchema, 2 * SCANS_PER_PHASE);
      await()
          .atMost(CommittedOutput.WAIT_TIMEOUT)
          .until(() -> registry.getRequests().contains("GET /schemas/ids/" + secondId));
      cluster.getAdmin().waitForNewCheckpoint();
      registry.forceStatus(0);
      output.waitForValueCount(SCAN_COUNT + PARCEL_COUNT);

      IntStream.range(0, PARCEL_COUNT / 2)
          .forEach(index -> sendText(producer, "manifests", "P" + index, null));
      output.waitForValueCount(SCAN_COUNT + PARCEL_COUNT + PARCEL_COUNT / 2);
      cluster.getAdmin().waitForNewCheckpoint();
      assertThat(cluster.getAdmin().waitForNewCheckpoint().rejectedRecordCount()).isZero();

      Map<String, List<ConsumerRecord<String, String>>> updates =
          output.readRecords().stream().collect(groupingBy(ConsumerRecord::key));
      assertThat(updates).hasSize(PARCEL_COUNT);
      for (int parcel = 0; parcel < PARCEL_COUNT; parcel++) {
        assertUpdates(parcel, updates.get("P" + parcel));
        assertThat(client.getRawView("shipment").get("P" + parcel).getValue().orElse(null))
            .isEqualTo(computeFinalShipment(parcel));
      }
    }
  }

  private void assertUpdates(int parcel, List<ConsumerRecord<String, String>> updates) {
    List<Integer> scanIndexes = new ArrayList<>();
    List<String> otherCauses = new ArrayList<>();
    for (ConsumerRecord<String, String> update : updates) {
      if (!getHeader(update, "cause").equals("scan")) {
        otherCauses.add(getHeader(update, "cause"));
        continue;
      }
      scanIndexes.add(Integer.valueOf(getHeader(update, "trace-id")));
      assertThat(update.timestamp()).isEqualTo(startMillis + scanIndexes.getLast());
      assertThat(update.value())
          .endsWith(formatScans(scanIndexes.size(), Collections.max(scanIndexes)));
    }
    assertThat(scanIndexes)
        .isEqualTo(
            IntStream.range(0, SCAN_COUNT / PARCEL_COUNT)
                .mapToObj(round -> round * PARCEL_COUNT + parcel)
                .toList());
    assertThat(otherCauses)
        .isEqualTo(
            parcel < PARCEL_COUNT / 2 ? List.of("manifest", "deletion") : List.of("manifest"));
    assertThat(updates.getLast().value()).isEqualTo(computeFinalShipment(parcel));
  }

  private String computeFinalShipment(int parcel) {
    return parcel < PARCEL_COUNT / 2
        ? null
        : "{\"manifest\":"
            + MANIFEST
            + ","
            + formatScans(SCAN_COUNT / PARCEL_COUNT, SCAN_COUNT - PARCEL_COUNT + parcel);
  }

  private String formatScans(int scanCount, int latestIndex) {
    return "'scan_count':%d,'latest':{'time':'%s','status':'ARRIVED','facility':'F%3$d','city':'C%3$d'}}"
        .formatted(
            scanCount,
            Instant.ofEpochMilli(startMillis + latestIndex),
            latestIndex % FACILITY_COUNT)
        .replace('\'', '"');
  }

  /** Sends scans that Avro's own library has encoded, and returns the ID of their schema. */
  private int sendScans(
      KafkaProducer<byte[], byte[]> producer,
      FakeSchemaRegistry registry,
      String schemaText,
      int firstIndex)
      throws IOException {
    Schema schema = new Schema.Parser().parse(schemaText);
    int id = registry.addSchema("scans-value", "AVRO", schemaText);
    for (int index = firstIndex; index < firstIndex + SCANS_PER_PHASE; index++) {
      var scan =
          new GenericRecordBuilder(schema)
              .set("parcelId", "P" + index % PARCEL_COUNT)
              .set("time", startMillis + index)
              .set("facility", "F" + index % FACILITY_COUNT)
              .set(
                  "status",
                  new GenericData.EnumSymbol(schema.getField("status").schema(), "ARRIVED"))
              .build();
      var bytes = new ByteArrayOutputStream();
      new GenericDatumWriter<>(schema)
          .write(scan, EncoderFactory.get().directBinaryEncoder(bytes, null));
      var record =
          new ProducerRecord<byte[], byte[]>(
              "scans",
              index % ClusterFixture.PARTITION_COUNT,
              startMillis + index,
              null,
              FakeSchemaRegistry.frameRecord(id, bytes.toByteArray()));
      record.headers().add("trace-id", Integer.toString(index).getBytes(UTF_8));
      var _ = producer.send(record);
    }
    producer.flush();
    return id;
  }

  private static void sendText(
      KafkaProducer<byte[], byte[]> producer, String topic, String key, String value) {
    var _ =
        producer.send(
            new ProducerRecord<>(
                topic, key.getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8)));
  }

  private static String getHeader(ConsumerRecord<?, ?> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }

  private static void compactTopics(ClusterFixture cluster, String... topics) throws Exception {
    try (Admin admin =
        Admin.create(
            Map.of(
                "bootstrap.servers", cluster.getProcesses().getClusterFile().kafkaBootstrap()))) {
      for (String topic : topics) {
        admin
            .incrementalAlterConfigs(
                Map.of(
                    new ConfigResource(ConfigResource.Type.TOPIC, topic),
                    List.of(
                        new AlterConfigOp(
                            new ConfigEntry("cleanup.policy", "compact"),
                            AlterConfigOp.OpType.SET))))
            .all()
            .get();
      }
    }
  }

  /**
   * Follows the example's README, with a Maven repository that shares all but Keyflow's artifacts.
   */
  private Path buildExample() throws Exception {
    var build =
        new ProcessBuilder(
                "bash",
                "-euc",
                """
        if [ "$SKIPS_ARCHIVE" = true ]; then ln -s "$DISTRIBUTION" .; else tar -xzf "$(dirname "$DISTRIBUTION").tar.gz"; fi
        mkdir -p repository/io && cp -r keyflow-*/maven*/io repository/
        find ~/.m2/repository/ -mindepth 1 -maxdepth 1 ! -name io -exec ln -s {} repository/ ';'
        find ~/.m2/repository/io/ -mindepth 1 -maxdepth 1 ! -name keyflow -exec ln -s {} repository/io/ ';'
        cp -r keyflow-*/examples/shipments .
        mvn -B -q -f shipments "-Dmaven.repo.local=$PWD/repository" package
        """)
            .directory(directory.toFile())
            .redirectErrorStream(true);
    build
        .environment()
        .putAll(
            Map.of(
                "JAVA_HOME",
                System.getProperty("java.home"),
                "DISTRIBUTION",
                Installation.getHome().toRealPath().toString(),
                "SKIPS_ARCHIVE",
                System.getProperty("keyflow.archive.skip"),
                "MAVEN_OPTS",
                "-XX:TieredStopAtLevel=1"));
    KeyflowProgram.runProcess(build).assertSuccess();
    return directory.resolve("shipments");
  }

  /** No Kafka client of a node starts unless it finds this class in the job's jar. */
  private void addKafkaPlugin(Path jar) throws IOException {
    Path source =
        Files.writeString(
            directory.resolve("Plugin.java"),
            "public class Plugin extends org.apache.kafka.common.metrics.JmxReporter {}");
    assertThat(
            ToolProvider.findFirst("javac")
                .orElseThrow()
                .run(System.out, System.err, source.toString()))
        .isZero();
    try (var contents = FileSystems.newFileSystem(jar)) {
      Files.copy(directory.resolve("Plugin.class"), contents.getPath("Plugin.class"));
    }
  }
}
