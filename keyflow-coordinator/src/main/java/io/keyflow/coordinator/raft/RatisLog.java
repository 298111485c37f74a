package io.keyflow.coordinator.raft;

import static io.keyflow.protocol.CoordinatorConfigurations.findMember;

import io.keyflow.coordinator.log.ClusterRecord;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.coordinator.log.LeadershipListener;
import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.coordinator.log.ReplicatedStateMachine;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ReplicatedLog} of one coordinator, on an embedded Ratis server.
 *
 * <p>Thread ownership: thread-safe. One monitor thread reports role changes, so they are ordered,
 * and makes the leader step down. It never takes the lock of Ratis, which a stalled disk can hold.
 */
public final class RatisLog implements ReplicatedLog, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);

  /** A leader whose disk stalls still sends heartbeats, so no follower would replace it. */
  private static final long MIN_STEP_DOWN_TIMEOUT_MILLIS = 500;

  /** A write can wait for an earlier one, a new segment and a snapshot. */
  private static final int FSYNCS_PER_STEP_DOWN_TIMEOUT = 10;

  /** A large command delays the later ones, and so does the snapshot that includes it. */
  private static final long STEP_DOWN_MILLIS_PER_COMMAND_MIB = 500;

  /** Ratis itself takes a snapshot only after a number of entries. */
  static final int SNAPSHOT_INTERVAL_BYTES = 32 << 20;

  private static final long SNAPSHOT_CHECK_INTERVAL_MILLIS = 1_000;

  private static final int STEP_DOWN_TIMEOUTS_PER_APPEND = 4;

  /** A term's first entry also waits for connections, and for a follower to catch up. */
  private static final int STEP_DOWN_TIMEOUTS_PER_FIRST_ENTRY = 2;

  /** A transfer itself times out after one. */
  private static final int STEP_DOWN_TIMEOUTS_PER_TRANSFER = 3;

  private static final int STEP_DOWN_TIMEOUTS_PER_FOLLOWER_STALL = 10;

  private static final long ROLE_CHECK_INTERVAL_MILLIS = 100;

  private static final long CHANNEL_CHECK_INTERVAL_MILLIS = 3_000;

  private final Consumer<Throwable> fatalErrorHandler;
  private final ScheduledExecutorService monitor =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("raft-monitor").factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong lastCallId = new AtomicLong();
  private final ProgressTimer newLeaderProgress = new ProgressTimer();
  private final ProgressTimer followerProgress = new ProgressTimer();
  private final ProgressTimer transferProgress = new ProgressTimer();
  private final RaftMember member;
  private final RatisGroup group;
  private volatile @Nullable LeadershipListener listener;

  /** The term last reported to the listener as acquired, or 0. Written by the monitor thread. */
  private volatile long leaderTerm;

  /** Confined to the monitor thread. */
  private CompletableFuture<?> snapshotRequest = CompletableFuture.allOf();

  /** Written by the monitor thread. */
  private volatile boolean isFollowerStalled;

  /** Whether Ratis refused the latest write because a transfer of the leadership is pending. */
  private volatile boolean isTransferPending;

  /** Starts a member that knows its cluster only from its disk and its peers. */
  public RatisLog(
      RaftMemberConfig config,
      ReplicatedStateMachine stateMachine,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this(config, stateMachine, ClusterRecord.NONE, fatalErrorHandler);
  }

  /**
   * Loads the latest snapshot into {@code stateMachine} and joins the group, without waiting for
   * the other members.
   *
   * @param fatalErrorHandler must stop the process: the log has failed and cannot continue
   */
  public RatisLog(
      RaftMemberConfig config,
      ReplicatedStateMachine stateMachine,
      ClusterRecord clusterRecord,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this.fatalErrorHandler = fatalErrorHandler;
    byte[] initialState = stateMachine.createSnapshot();
    this.member =
        new RaftMember(
            config,
            stateMachine,
            clusterRecord,
            logDirectory ->
                new RatisStateMachine(
                    stateMachine,
                    initialState,
                    logDirectory,
                    () -> monitor.execute(this::reportRole),
                    this::reportFatalError),
            this::reportFatalError);
    // Ratis refuses writes during a transfer, so a longer timeout would delay a recovery.
    this.group =
        new RatisGroup(
            config, member, peerId -> requestTransfer(peerId, getStepDownTimeoutMillis()));
  }

  public CoordinatorGroup getGroup() {
    return group;
  }

  /** Gives a starting node further addresses at which to look for its cluster. */
  public void setDiscoveredSeeds(List<NodeAddress> addresses) {
    member.getMembers().setDiscoveredSeeds(addresses);
  }

  /** Reports the current role and every later change to {@code newListener}. Call it once. */
  public void setLeadershipListener(LeadershipListener newListener) {
    listener = newListener;
    scheduleCheck(member::sampleLocalDisk, 0, ROLE_CHECK_INTERVAL_MILLIS);
    scheduleCheck(this::reportRole, 0, ROLE_CHECK_INTERVAL_MILLIS);
    scheduleCheck(
        group::openChannels, CHANNEL_CHECK_INTERVAL_MILLIS, CHANNEL_CHECK_INTERVAL_MILLIS);
    scheduleCheck(this::requestSnapshotIfDue, 0, SNAPSHOT_CHECK_INTERVAL_MILLIS);
    scheduleCheck(this::checkReplication, 0, ROLE_CHECK_INTERVAL_MILLIS);
  }

  @Override
  @SuppressWarnings("NullAway") // A Void future can only complete with null.
  public CompletableFuture<Void> appendCommand(byte[] command) {
    getCommandSizes().recordCommand(command.length);
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(getDivision().getId())
            .setGroupId(RaftMemberConfig.GROUP_ID)
            .setCallId(lastCallId.incrementAndGet())
            .setMessage(Message.valueOf(ByteString.copyFrom(command)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    CompletableFuture<Void> commit;
    try {
      commit =
          getDivision()
              .getRaftServer()
              .submitClientRequestAsync(request)
              .thenAccept(this::checkReply);
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (isReplicated()) {
      stepDownIfPending(commit, leaderTerm, 0);
    }
    return commit.orTimeout(getAppendTimeoutMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns the member that this one takes for the leader. */
  public Optional<CoordinatorMember> findLeader() {
    DivisionInfo info = getDivision().getInfo();
    // A member that may not start an election keeps the name of a leader that has fallen silent.
    return Optional.ofNullable(info.getLeaderId())
        .filter(_ -> !info.isCandidate())
        .flatMap(id -> findMember(member.getMembers().getConfiguration(), id.toString()));
  }

  @Override
  public boolean isCaughtUp() {
    // A sole member has no peer's position to compare with. It is ready once its log is applied.
    return (isReplicated() ? findLeader().isPresent() : getDivision().getInfo().isLeaderReady())
        && member.isMember()
        && member.hasAppliedStartupPosition()
        && !isFollowerStalled;
  }

  @Override
  public Optional<String> describeSlowDisks() {
    return member.getDisks().describeSlowDisks();
  }

  /** Explains to an operator why this member has no leader. */
  public String describeMissingLeader() {
    return member
        .describeWait()
        .or(() -> describeSlowDisks().map("No coordinator is the leader. "::concat))
        .orElse(
            "No coordinator is the leader. An election needs a majority that has the log. If it is lost for good, see docs/operations.md");
  }

  @Override
  public void close() throws IOException {
    monitor.shutdownNow();
    group.close();
    member.close();
  }

  private RaftServer.Division getDivision() {
    return member.getDivision();
  }

  private CommandSizes getCommandSizes() {
    return ((RatisStateMachine) getDivision().getStateMachine()).getCommandSizes();
  }

  private boolean isReplicated() {
    return getDivision().getRaftConf().getAllPeers().size() != 1;
  }

  private void checkReplication() {
    if (isReplicated()) {
      stepDownIfNeverReady();
      stepDownIfTransferStalls();
    }
    checkFollowerProgress();
  }

  private void checkReply(RaftClientReply reply) {
    isTransferPending = reply.getLeaderSteppingDownException() != null;
    if (!reply.isSuccess()) {
      throw new CompletionException(reply.getException());
    }
  }

  private void reportFatalError(Throwable cause) {
    monitor.execute(() -> fatalErrorHandler.accept(cause));
  }

  private void scheduleCheck(Runnable check, long delayMillis, long intervalMillis) {
    Runnable guardedCheck =
        () -> {
          try {
            check.run();
          } catch (Throwable cause) {
            reportFatalError(cause);
          }
        };
    var _ =
        monitor.scheduleWithFixedDelay(
            guardedCheck, delayMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /** A leader accepts no write that could time out before it has applied its term's first entry. */
  private void stepDownIfNeverReady() {
    DivisionInfo info = getDivision().getInfo();
    long stallMillis =
        newLeaderProgress.measureStallMillis(
            info.isLeader() && !info.isLeaderReady(), info.getLastAppliedIndex());
    if (stallMillis >= STEP_DOWN_TIMEOUTS_PER_FIRST_ENTRY * getStepDownTimeoutMillis()) {
      stepDown(info.getCurrentTerm(), stallMillis);
    }
  }

  /** A transfer that fails at once stays pending until the next election (RATIS-2834). */
  private void stepDownIfTransferStalls() {
    DivisionInfo info = getDivision().getInfo();
    long stallMillis =
        transferProgress.measureStallMillis(
            isTransferPending && info.isLeaderReady(), info.getLastAppliedIndex());
    if (stallMillis >= STEP_DOWN_TIMEOUTS_PER_TRANSFER * getStepDownTimeoutMillis()) {
      stepDown(info.getCurrentTerm(), stallMillis);
    }
  }

  /** If the request fails, the next check repeats it. */
  private void requestSnapshotIfDue() {
    if (getCommandSizes().getBytesSinceSnapshot() < SNAPSHOT_INTERVAL_BYTES
        || !snapshotRequest.isDone()) {
      return;
    }
    var request =
        SnapshotManagementRequest.newCreate(
            clientId,
            getDivision().getId(),
            RaftMemberConfig.GROUP_ID,
            lastCallId.incrementAndGet(),
            getAppendTimeoutMillis(),
            /* creationGap= */ 1);
    // This call takes the lock of Ratis.
    snapshotRequest =
        CompletableFuture.completedFuture(request)
            .thenComposeAsync(
                getDivision().getRaftServer()::snapshotManagementAsync,
                Thread.ofPlatform().daemon().name("raft-snapshot-request")::start);
  }

  private void checkFollowerProgress() {
    long appliedIndex = getDivision().getInfo().getLastAppliedIndex();
    long leaderIndex = member.getLeaderLastIndex();
    long stallMillis =
        followerProgress.measureStallMillis(appliedIndex < leaderIndex, appliedIndex);
    boolean isStalled =
        stallMillis >= STEP_DOWN_TIMEOUTS_PER_FOLLOWER_STALL * getStepDownTimeoutMillis();
    if (isStalled && !isFollowerStalled) {
      LOG.warn(
          "This coordinator is not ready: it has applied no log entry after index {} for {} ms, and the leader is at index {}. If its disk works and this lasts, start it with an empty node.data-directory while the others run.",
          appliedIndex,
          stallMillis,
          leaderIndex);
    }
    isFollowerStalled = isStalled;
  }

  private void reportRole() {
    LeadershipListener currentListener = listener;
    if (currentListener == null) {
      return;
    }
    DivisionInfo info = getDivision().getInfo();
    // Ratis ends a leadership before it raises the term, so an unchanged term is the leader's.
    long term = info.getCurrentTerm();
    long currentLeaderTerm =
        info.isAlive() && info.isLeaderReady() && info.getCurrentTerm() == term ? term : 0;
    if (currentLeaderTerm != leaderTerm) {
      if (leaderTerm != 0) {
        currentListener.onLeadershipLost();
      }
      leaderTerm = currentLeaderTerm;
      if (currentLeaderTerm != 0) {
        currentListener.onLeadershipAcquired(currentLeaderTerm);
      }
    }
    if (member.hasFailed() && !monitor.isShutdown()) {
      fatalErrorHandler.accept(new IOException("The Raft server has stopped after an error"));
    }
  }

  private long getStepDownTimeoutMillis() {
    return Math.max(
            MIN_STEP_DOWN_TIMEOUT_MILLIS,
            FSYNCS_PER_STEP_DOWN_TIMEOUT * member.getDisks().getMajorityLatencyMillis())
        + STEP_DOWN_MILLIS_PER_COMMAND_MIB * (getCommandSizes().getMaxRecentBytes() >> 20);
  }

  private long getAppendTimeoutMillis() {
    return STEP_DOWN_TIMEOUTS_PER_APPEND * getStepDownTimeoutMillis();
  }

  private void stepDownIfPending(CompletableFuture<?> commit, long term, long elapsedMillis) {
    if (commit.isDone() || term == 0 || term != leaderTerm) {
      return;
    }
    long timeoutMillis = getStepDownTimeoutMillis();
    if (elapsedMillis < timeoutMillis) {
      var _ =
          monitor.schedule(
              () -> stepDownIfPending(commit, term, timeoutMillis),
              timeoutMillis - elapsedMillis,
              TimeUnit.MILLISECONDS);
      return;
    }
    stepDown(term, elapsedMillis);
  }

  private void stepDown(long term, long elapsedMillis) {
    LOG.warn(
        "A log write has not committed within {} ms; stepping down in term {}",
        elapsedMillis,
        term);
    // If this request fails, the next write that stalls repeats it.
    requestTransfer(null, getAppendTimeoutMillis());
  }

  /** Without {@code successor}, the leader only steps down. */
  void requestTransfer(@Nullable RaftPeerId successor, long timeoutMillis) {
    var request =
        new TransferLeadershipRequest(
            clientId,
            getDivision().getId(),
            RaftMemberConfig.GROUP_ID,
            lastCallId.incrementAndGet(),
            successor,
            timeoutMillis);
    try {
      var _ = getDivision().getRaftServer().transferLeadershipAsync(request);
    } catch (IOException e) {
      LOG.warn("Cannot give up the leadership in term {}", leaderTerm, e);
    }
  }
}
