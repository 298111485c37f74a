package io.keyflow.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.config.ClusterConfig;
import io.keyflow.runtime.security.NodeSecurity;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * One member's configuration, and its translation to Ratis settings. The reason for each setting
 * that differs from the Ratis default is in journal/consensus.md.
 *
 * @param members the advertised Raft endpoints, in the order of {@code cluster.coordinators}
 * @param snapshotEntryCount the maximum number of log entries between two snapshots
 */
public record RaftMemberConfig(
    List<Endpoint> members,
    int memberIndex,
    String listenHost,
    Path storageDirectory,
    NodeSecurity security,
    int snapshotEntryCount) {
  /** A few minutes of log writes. */
  public static final int DEFAULT_SNAPSHOT_ENTRY_COUNT = 4096;

  static final RaftGroupId GROUP_ID =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("keyflow".getBytes(UTF_8)));

  private static final int SEGMENT_BYTES_PER_SNAPSHOT_ENTRY = 256;

  boolean isReplicated() {
    return members.size() > 1;
  }

  List<Integer> listPeerIndexes() {
    return IntStream.range(0, members.size())
        .filter(index -> index != memberIndex)
        .boxed()
        .toList();
  }

  int getPort() {
    return members.get(memberIndex).port();
  }

  static RaftPeerId getPeerId(int index) {
    return RaftPeerId.valueOf(ClusterConfig.getCoordinatorName(index));
  }

  RaftGroup createGroup() {
    return RaftGroup.valueOf(
        GROUP_ID,
        IntStream.range(0, members.size())
            .mapToObj(
                index ->
                    RaftPeer.newBuilder()
                        .setId(getPeerId(index))
                        .setAddress(members.get(index).toString())
                        .build())
            .toList());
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

  RaftProperties createProperties() {
    var properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new GatedRpcType());
    GrpcConfigKeys.Server.setHost(properties, listenHost);
    GrpcConfigKeys.Server.setPort(properties, getPort());

    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, convertMillis(ElectionTimeouts.BASE_MILLIS));
    RaftServerConfigKeys.Rpc.setTimeoutMax(
        properties, convertMillis(2 * ElectionTimeouts.BASE_MILLIS));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, convertMillis(500));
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
    if (isReplicated()) {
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
