package io.keyflow.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.log.ClusterRecord;
import io.keyflow.coordinator.log.LeadershipListener;
import io.keyflow.coordinator.log.ReplicatedStateMachine;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A member of a Raft group on loopback, whose replicated state is a set of strings. */
final class TestMember implements ReplicatedStateMachine, LeadershipListener {
  private static final String CONFIGURATION_PREFIX = "configuration-";

  private final Set<String> values = ConcurrentHashMap.newKeySet();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private RaftMemberConfig config;
  private ClusterRecord clusterRecord = ClusterRecord.NONE;
  private volatile CoordinatorConfiguration configuration =
      CoordinatorConfiguration.getDefaultInstance();
  private volatile RatisLog log;
  private volatile long leaderTerm;
  private volatile CompletableFuture<Boolean> applyPermit = CompletableFuture.completedFuture(true);

  TestMember(RaftMemberConfig config) {
    this.config = config;
  }

  /** Applies from the next start on. */
  void setClusterRecord(ClusterRecord clusterRecord) {
    this.clusterRecord = clusterRecord;
  }

  void startMember() throws IOException {
    startMember(config);
  }

  void startMember(RaftMemberConfig newConfig) throws IOException {
    config = newConfig;
    restoreSnapshot(new byte[0]);
    leaderTerm = 0;
    log = new RatisLog(config, this, clusterRecord, fatalErrors::add);
    log.setLeadershipListener(this);
  }

  void stopMember() throws IOException {
    RatisLog stoppedLog = log;
    log = null;
    applyPermit.complete(true);
    if (stoppedLog != null) {
      stoppedLog.close();
    }
    assertThat(fatalErrors).isEmpty();
  }

  /** Returns whether this member leads and has committed {@code value}. */
  boolean tryAppend(String value) {
    RatisLog currentLog = log;
    return currentLog != null
        && leaderTerm != 0
        && currentLog.appendCommand(value.getBytes(UTF_8)).handle((_, e) -> e == null).join();
  }

  /** Blocks every command except a cluster ID until the returned future is completed. */
  CompletableFuture<Boolean> stallCommands() {
    applyPermit = new CompletableFuture<>();
    return applyPermit;
  }

  /** Returns the errors that would have stopped the process. A test removes those it expects. */
  List<Throwable> getFatalErrors() {
    return fatalErrors;
  }

  long getLeaderTerm() {
    return log == null ? 0 : leaderTerm;
  }

  RatisLog getLog() {
    return log;
  }

  RaftMemberConfig getConfig() {
    return config;
  }

  Path getDirectory() {
    return config.storageDirectory();
  }

  Set<String> getValues() {
    return Set.copyOf(values);
  }

  @Override
  public void applyCommand(long entryTerm, byte[] command) {
    String value = new String(command, UTF_8);
    if (!value.startsWith("cluster-")) {
      applyPermit.join();
    }
    if (!value.isEmpty()) {
      addValue(value);
    }
  }

  @Override
  public byte[] createSnapshot() {
    return String.join("\n", values).getBytes(UTF_8);
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    values.clear();
    configuration = CoordinatorConfiguration.getDefaultInstance();
    new String(snapshot, UTF_8).lines().forEach(this::addValue);
  }

  @Override
  public void onLeadershipAcquired(long term) {
    leaderTerm = term;
  }

  @Override
  public void onLeadershipLost() {
    leaderTerm = 0;
  }

  /** Returns the value that stands for {@code configuration}. */
  static String encodeConfiguration(CoordinatorConfiguration configuration) {
    return CONFIGURATION_PREFIX + HexFormat.of().formatHex(configuration.toByteArray());
  }

  @Override
  public CoordinatorConfiguration getConfiguration() {
    return configuration;
  }

  private void addValue(String value) {
    values.add(value);
    if (value.startsWith(CONFIGURATION_PREFIX)) {
      try {
        var parsed =
            CoordinatorConfiguration.parseFrom(
                HexFormat.of().parseHex(value.substring(CONFIGURATION_PREFIX.length())));
        configuration = parsed.getVersion() > configuration.getVersion() ? parsed : configuration;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public String getClusterId() {
    return values.stream().filter(value -> value.startsWith("cluster-")).findFirst().orElse("");
  }
}
