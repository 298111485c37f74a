package io.keyflow.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.runtime.security.NodeSecurity;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * One member's configuration, and its translation to Ratis settings. The reason for each setting
 * that differs from the Ratis default is in journal/consensus.md.
 *
 * @param seeds {@code cluster.coordinators}
 * @param address this node's advertised host and {@code node.port}
 * @param acceptsDisk whether an operator vouches that the directory is current (C6)
 * @param snapshotEntryCount the maximum number of log entries between two snapshots
 */
public record RaftMemberConfig(
    List<NodeAddress> seeds,
    NodeAddress address,
    String listenHost,
    Path storageDirectory,
    NodeSecurity security,
    boolean acceptsDisk,
    int snapshotEntryCount) {
  /** A few minutes of log writes. */
  public static final int DEFAULT_SNAPSHOT_ENTRY_COUNT = 4096;

  static final RaftGroupId GROUP_ID =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("keyflow".getBytes(UTF_8)));

  private static final int SEGMENT_BYTES_PER_SNAPSHOT_ENTRY = 256;

  int getPort() {
    return address.getRaftEndpoint().port();
  }

  /** Returns the name that releases before 0.3.0 gave this node. */
  String findConfiguredName() {
    ConfigException.checkSetting(
        seeds.contains(address),
        "cluster.coordinators",
        seeds,
        "a list that contains this coordinator's node.advertised-host and node.port, " + address);
    return CoordinatorConfigurations.getMemberName(seeds.indexOf(address));
  }

  Optional<GrpcTlsConfig> createTlsConfig() {
    return security.isEnabled()
        ? Optional.of(
            GrpcTlsConfig.newBuilder()
                .setKeyManager(new ReloadingKeyManager(security))
                .setTrustManager(new CoordinatorTrustManager(security))
                .setMutualTls(true)
                .build())
        : Optional.empty();
  }

  RaftProperties createProperties(boolean isReplicated) {
    var properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new GatedRpcType());
    GrpcConfigKeys.Server.setHost(properties, listenHost);
    GrpcConfigKeys.Server.setPort(properties, getPort());

    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, convertMillis(ElectionTimeouts.BASE_MILLIS));
    RaftServerConfigKeys.Rpc.setTimeoutMax(
        properties, convertMillis(2 * ElectionTimeouts.BASE_MILLIS));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, convertMillis(500));
    RaftServerConfigKeys.setStagingTimeout(properties, convertMillis(3_000));
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
    RaftServerConfigKeys.Log.Appender.setRetryPolicy(properties, "10ms,10, 100ms,2000000000");

    // A checkpoint's entry has the positions of all splits. The buffer adds a length and a
    // checksum.
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        properties, SizeInBytes.valueOf(ReplicatedLog.MAX_ENTRY_BYTES));
    RaftServerConfigKeys.Log.setWriteBufferSize(
        properties, SizeInBytes.valueOf(ReplicatedLog.MAX_ENTRY_BYTES + 8L));

    RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));
    RaftServerConfigKeys.Log.setUnsafeFlushEnabled(properties, false);
    RaftServerConfigKeys.Log.setAsyncFlushEnabled(properties, false);
    // Otherwise a follower queues entries outside its log, and votes without them.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, true);
    if (isReplicated) {
      // Keeps the entries before a torn write, which a power loss can leave on every member. To the
      // start-up gate, a shortened log is an old disk.
      RaftServerConfigKeys.Log.setCorruptionPolicy(
          properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
    }
    var segmentSize =
        SizeInBytes.valueOf((long) snapshotEntryCount * SEGMENT_BYTES_PER_SNAPSHOT_ENTRY);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, segmentSize);
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, segmentSize);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotEntryCount);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 3);
    return properties;
  }

  static TimeDuration convertMillis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
