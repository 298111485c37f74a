package io.keyflow.tests.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.network.VirtualMachines;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.cli.init.ClusterCredentials;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeProcesses;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.routing.KeyGroups;
import io.keyflow.tests.process.ClusterFixture;
import io.keyflow.tests.query.SnippetReader.Read;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Takes every {@link SnippetReader} through a drain and a join, the loss of a machine, and the loss
 * of a zone with the leader, on a secured cluster. It checks every answer, and prints each client's
 * longest wait. {@link StockClientFaultsIT} starts it in new network namespaces.
 */
final class StockClientFaultRun implements AutoCloseable {
  private static final int ZONE_COUNT = 3;
  private static final int MACHINE_COUNT = Integer.getInteger("keyflow.stock.machines", 3);
  private static final int WORKERS_PER_MACHINE = Integer.getInteger("keyflow.stock.workers", 1);
  private static final int KEY_COUNT = Integer.getInteger("keyflow.stock.keys", 15);
  private static final int ROUND_COUNT = Integer.getInteger("keyflow.stock.rounds", 1);

  /** The number of key groups divided by the golden ratio. */
  private static final int KEY_GROUP_STRIDE = 10_125;

  private final VirtualMachines machines = new VirtualMachines(WORKERS_PER_MACHINE, ZONE_COUNT);
  private final List<String> workers =
      IntStream.range(0, MACHINE_COUNT * WORKERS_PER_MACHINE)
          .mapToObj(index -> "worker-" + index)
          .toList();
  private final List<String> keys = createKeys();
  private final List<SnippetReader> readers = new ArrayList<>();
  private final ClusterFixture cluster;
  private int scanCount;

  private StockClientFaultRun(Path directory) throws IOException {
    Path credentials = directory.resolve("security");
    cluster =
        new ClusterFixture(
            directory,
            workers.size(),
            ClusterCredentials.provideLoopbackSettings(credentials),
            new SecuredMachines(machines, credentials));
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    try (var run = new StockClientFaultRun(directory)) {
      run.startReaders(directory);
      for (int round = 0; round < ROUND_COUNT; round++) {
        run.runRound(round);
      }
      run.verifyAnswers();
    }
  }

  @Override
  public void close() {
    readers.forEach(SnippetReader::close);
    cluster.close();
  }

  private void startReaders(Path directory) throws Exception {
    ClusterAccess access = cluster.getProcesses().getClusterFile().createAccess();
    String caFile = access.caFile().orElseThrow().toString();
    NodeProcesses.runProgram(
        List.of(
            System.getProperty("java.home") + "/bin/keytool",
            "-importcert",
            "-noprompt",
            "-file",
            caFile,
            "-keystore",
            caFile + ".p12",
            "-storepass",
            "keyflow"));
    cluster.startLoad();
    readers.add(new SnippetReader("Lettuce", "java", access, keys, directory));
    readers.add(new SnippetReader("Jedis", "java", access, keys, directory));
    readers.add(new SnippetReader("ioredis", "js", access, keys, directory));
    readers.add(new SnippetReader("node-redis", "js", access, keys, directory));
    readers.add(new SnippetReader("redis-py", "python", access, keys, directory));
    readers.add(new SnippetReader("HTTP", "js", access, keys, directory));
    readers.add(new SnippetReader(SnippetReader.REFERENCE_NAME, "java", access, keys, directory));
    for (SnippetReader reader : readers) {
      await(reader.getName() + " reads; its log is in " + directory)
          .atMost(AdminView.WAIT_TIMEOUT)
          .until(
              () -> {
                reader.ensureStarted();
                return !reader.listReads().isEmpty();
              });
    }
    produceAndReadScans(1);
  }

  private void runRound(int round) throws Exception {
    String drained = workers.get(round % workers.size());
    long startMillis = waitUntilStable();
    cluster.getProcesses().sendSignal(drained, "TERM");
    await(drained + " exits")
        .atMost(AdminView.WAIT_TIMEOUT)
        .until(() -> cluster.getProcesses().getNode(drained).findProcess().isEmpty());
    cluster.getProcesses().restartNode(drained);
    waitUntilStable();
    reportFault("handoff", startMillis, 1);

    loseMachines(
        "machine", List.of(workers.get((round + 1) % MACHINE_COUNT * WORKERS_PER_MACHINE)));

    String leader = cluster.getAdmin().waitForLeader().leader();
    loseMachines("zone", machines.listZoneRepresentatives(leader));
  }

  private void loseMachines(String fault, List<String> nodes) throws Exception {
    long attempt = cluster.getAdmin().waitForLeader().attempt();
    long startMillis = System.currentTimeMillis();
    List<Runnable> reconnections = nodes.parallelStream().map(machines::disconnectMachine).toList();
    reportFault(fault, startMillis, attempt + 1);
    reconnections.forEach(Runnable::run);
    waitUntilStable();
  }

  /** Returns the wall time afterwards. */
  private long waitUntilStable() {
    cluster.getAdmin().waitUntilStable(workers, true);
    return System.currentTimeMillis();
  }

  private void reportFault(String fault, long startMillis, long minAttempt) throws Exception {
    produceAndReadScans(minAttempt);
    for (SnippetReader reader : readers) {
      List<Read> reads =
          reader.listReads().stream().filter(read -> read.endMillis() >= startMillis).toList();
      System.out.printf(
          "fault=%s client=%s longest_wait_ms=%d error_count=%d read_count=%d start_ms=%d%n",
          fault,
          reader.getName(),
          reads.stream()
              .mapToLong(read -> read.endMillis() - read.startMillis())
              .max()
              .orElseThrow(),
          reads.stream().mapToInt(Read::errorCount).sum(),
          reads.size(),
          startMillis);
    }
  }

  /** Adds a scan to every parcel, and waits until every client has read all of them. */
  private void produceAndReadScans(long minAttempt) throws Exception {
    StockClientsIT.produceScans(cluster, keys);
    scanCount++;
    for (SnippetReader reader : readers) {
      await(reader.getName() + " reads the scan count " + scanCount)
          .atMost(AdminView.WAIT_TIMEOUT)
          .until(
              () ->
                  reader.listReads().reversed().stream()
                          .takeWhile(
                              read ->
                                  getScanCount(read) == scanCount && getAttempt(read) >= minAttempt)
                          .count()
                      >= KEY_COUNT);
    }
  }

  /** No read returns an attempt that another had found superseded before it began (P5). */
  private void verifyAnswers() {
    var firstEndMillisByAttempt = new TreeMap<Long, Long>();
    readers.stream()
        .flatMap(reader -> reader.listReads().stream())
        .forEach(
            read -> firstEndMillisByAttempt.merge(getAttempt(read), read.endMillis(), Math::min));
    for (SnippetReader reader : readers) {
      List<Read> reads = reader.listReads();
      for (int index = 0; index < reads.size(); index++) {
        Read read = reads.get(index);
        JsonNode envelope = read.envelope();
        String description = reader.getName() + ": " + read;
        assertThat(envelope.required("key").asString())
            .as(description)
            .isEqualTo(keys.get(index % KEY_COUNT));
        assertThat(envelope.at("/value/scan_checksum").asInt(0))
            .as(description)
            .isEqualTo(getScanCount(read) * (index % KEY_COUNT));
        assertThat(firstEndMillisByAttempt.tailMap(getAttempt(read), false).values())
            .as(description)
            .allMatch(endMillis -> endMillis >= read.startMillis());
      }
    }
  }

  private static long getAttempt(Read read) {
    return read.envelope().required("attempt").asLong();
  }

  private static int getScanCount(Read read) {
    return read.envelope().at("/value/scan_count").asInt(0);
  }

  /** Any few consecutive keys are spread evenly over the key groups, and so over the workers. */
  private static List<String> createKeys() {
    Map<Integer, String> keysByKeyGroup = new HashMap<>();
    for (int index = 0; keysByKeyGroup.size() < KeyGroups.COUNT; index++) {
      keysByKeyGroup.putIfAbsent(KeyGroups.getKeyGroup("parcel-" + index), "parcel-" + index);
    }
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> keysByKeyGroup.get(index * KEY_GROUP_STRIDE % KeyGroups.COUNT))
        .toList();
  }

  /** Gives each machine its own certificate. */
  private record SecuredMachines(VirtualMachines machines, Path credentials)
      implements NodeCustomizer {
    @Override
    public String getHost(String nodeName) {
      return machines.getHost(nodeName);
    }

    @Override
    public List<String> getCommandPrefix(LocalNode node) {
      return machines.getCommandPrefix(node);
    }

    @Override
    public Map<String, String> getSettings(LocalNode node) {
      var settings = new HashMap<>(machines.getSettings(node));
      String host = getHost(node.name());
      if (node.role() != NodeRole.KAFKA) {
        settings.putAll(
            ClusterCredentials.provideHostSettings(credentials, host, credentials.resolve(host)));
      }
      return settings;
    }
  }
}
