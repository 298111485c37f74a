package peers;

import com.hazelcast.config.Config;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.jet.Util;
import com.hazelcast.jet.config.JobConfig;
import com.hazelcast.jet.config.ProcessingGuarantee;
import com.hazelcast.jet.impl.JobRepository;
import com.hazelcast.jet.kafka.KafkaSources;
import com.hazelcast.jet.pipeline.Pipeline;
import com.hazelcast.jet.pipeline.Sinks;
import java.util.Arrays;
import java.util.Map;
import java.util.Properties;

/**
 * Hazelcast member; worker 0 submits the job. Arguments: workerIndex, "default" or "tuned", then
 * KEY=VALUE properties. mapStateful state is not queryable, so each summary is written to an IMap.
 */
public final class JetWorker {
  private static final int STATE_BYTES =
      Parcels.SUMMARY_BYTES + Parcels.HISTORY_LENGTH * Parcels.SCAN_BYTES;

  private static Map.Entry<String, byte[]> applyScan(
      byte[] state, String parcelId, Map.Entry<String, byte[]> entry) {
    byte[] scan = entry.getValue();
    if (Parcels.getLong(state, 0) == 0) {
      byte[] history = Parcels.preloadHistory(scan);
      System.arraycopy(history, 0, state, Parcels.SUMMARY_BYTES, history.length);
    }
    byte[] summary = Parcels.updateSummary(Arrays.copyOf(state, Parcels.SUMMARY_BYTES), scan);
    System.arraycopy(summary, 0, state, 0, Parcels.SUMMARY_BYTES);
    System.arraycopy(
        scan,
        0,
        state,
        Parcels.SUMMARY_BYTES + Parcels.getHistoryIndex(summary) * Parcels.SCAN_BYTES,
        Parcels.SCAN_BYTES);
    ProgressCounter.APPLIED_SCANS.increment();
    return Util.entry(parcelId, summary);
  }

  private static Pipeline buildPipeline() {
    Properties consumer = new Properties();
    consumer.put("bootstrap.servers", Parcels.BOOTSTRAP_SERVERS);
    consumer.put("enable.metrics.push", "false");
    consumer.put("auto.offset.reset", "earliest");
    consumer.put("max.poll.records", "2000");
    consumer.put("key.deserializer", "org.apache.kafka.common.serialization.ByteArrayDeserializer");
    consumer.put(
        "value.deserializer", "org.apache.kafka.common.serialization.ByteArrayDeserializer");
    Pipeline pipeline = Pipeline.create();
    pipeline
        .readFrom(
            KafkaSources.<byte[], byte[], Map.Entry<String, byte[]>>kafka(
                consumer,
                record -> {
                  byte[] scan = new byte[Parcels.SCAN_BYTES];
                  return Util.entry(Parcels.parseScan(record.value(), scan), scan);
                },
                Parcels.TOPIC))
        .withoutTimestamps()
        .setLocalParallelism(1)
        .groupingKey(Map.Entry::getKey)
        .mapStateful(() -> new byte[STATE_BYTES], JetWorker::applyScan)
        // The sink runs 16 / localParallelism batches concurrently; 9 allows one, which keeps
        // per-key order.
        .writeTo(Sinks.map("summary"))
        .setLocalParallelism(9);
    return pipeline;
  }

  public static void main(String[] args) throws Exception {
    int workerIndex = Integer.parseInt(args[0]);
    Config config = new Config().setClusterName("peers");
    config.setProperty("hazelcast.phone.home.enabled", "false");
    config.setProperty("hazelcast.socket.bind.any", "false");
    config.setProperty("hazelcast.logging.type", "slf4j");
    // Thread counts match the two cores available per worker.
    config.setProperty("hazelcast.operation.thread.count", "2");
    config.setProperty("hazelcast.io.thread.count", "1");
    config.getJetConfig().setEnabled(true).setCooperativeThreadCount(2);
    if (args[1].equals("tuned")) {
      config.setProperty("hazelcast.heartbeat.interval.seconds", "1");
      config.setProperty("hazelcast.max.no.heartbeat.seconds", "3");
    }
    for (int i = 2; i < args.length; i++)
      config.setProperty(args[i].split("=")[0], args[i].split("=")[1]);
    var network =
        config.getNetworkConfig().setPort(19500 + workerIndex).setPortAutoIncrement(false);
    network.getInterfaces().setEnabled(true).addInterface("127.0.0.1");
    network.getJoin().getAutoDetectionConfig().setEnabled(false);
    network.getJoin().getMulticastConfig().setEnabled(false);
    network.getJoin().getTcpIpConfig().setEnabled(true).setMembers(JetQueryClient.MEMBER_ADDRESSES);
    HazelcastInstance instance = Hazelcast.newHazelcastInstance(config);
    if (workerIndex != 0) return;
    while (instance.getCluster().getMembers().size() < 4) Thread.sleep(100);
    long jobId =
        instance
            .getJet()
            .newJob(
                buildPipeline(),
                new JobConfig()
                    .setProcessingGuarantee(ProcessingGuarantee.EXACTLY_ONCE)
                    .setSnapshotIntervalMillis(10_000))
            .getId();
    JobRepository repository = new JobRepository(instance);
    for (long reportedEndTime = 0; instance.getLifecycleService().isRunning(); Thread.sleep(500)) {
      var execution = repository.getJobExecutionRecord(jobId);
      var statistics = execution == null ? null : execution.snapshotStats();
      if (statistics == null || statistics.endTime() == reportedEndTime) continue;
      reportedEndTime = statistics.endTime();
      System.out.printf(
          "{\"type\":\"snapshot\",\"time_ms\":%d,\"bytes\":%d,\"duration_ms\":%d}%n",
          reportedEndTime, statistics.numBytes(), statistics.duration());
    }
  }
}
