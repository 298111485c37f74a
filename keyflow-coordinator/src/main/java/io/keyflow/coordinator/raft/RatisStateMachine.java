package io.keyflow.coordinator.raft;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.log.ReplicatedStateMachine;
import io.keyflow.runtime.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Adapts a {@link ReplicatedStateMachine} to Ratis.
 *
 * <p>Thread ownership: after initialization, the Ratis updater thread applies entries and takes and
 * loads snapshots. Notifications come from any thread.
 */
final class RatisStateMachine extends BaseStateMachine {
  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final CommandSizes commandSizes = new CommandSizes();
  private final ReplicatedStateMachine delegate;
  private final byte[] initialState;
  private final LogDirectory logDirectory;
  private final Runnable roleChangeAction;
  private final Consumer<Throwable> logFailureHandler;
  private volatile LifeCycle.State lifeCycleState = LifeCycle.State.NEW;

  RatisStateMachine(
      ReplicatedStateMachine delegate,
      byte[] initialState,
      LogDirectory logDirectory,
      Runnable roleChangeAction,
      Consumer<Throwable> logFailureHandler) {
    this.delegate = delegate;
    this.logDirectory = logDirectory;
    this.initialState = initialState;
    this.roleChangeAction = roleChangeAction;
    this.logFailureHandler = logFailureHandler;
  }

  CommandSizes getCommandSizes() {
    return commandSizes;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    // Ratis creates it only with a new log, and a restored backup may lack empty directories.
    Path snapshotDirectory =
        DurableFiles.createDirectories(raftStorage.getStorageDir().getStateMachineDir().toPath());
    SnapshotFile.repairDigests(snapshotDirectory);
    storage.init(raftStorage);
    logDirectory.forceParents();
    reinitialize();
    SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
    LogRecovery.alignWithSnapshot(
        raftStorage, snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex());
  }

  /** Called before Ratis installs the leader's snapshot. */
  @Override
  public void pause() {
    lifeCycleState = LifeCycle.State.PAUSED;
  }

  @Override
  public void reinitialize() throws IOException {
    lifeCycleState = LifeCycle.State.RUNNING;
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot == null) {
      // A start that failed on a corrupt log can have loaded a snapshot already.
      delegate.restoreSnapshot(initialState);
      return;
    }
    Path file = snapshot.getFile().getPath();
    SnapshotFile.loadSnapshot(file, delegate);
    setLastAppliedTermIndex(snapshot.getTermIndex());
    // Ratis installs a snapshot by renaming its directory, and forces neither.
    Path directory = requireNonNull(file.getParent());
    for (Path path : List.of(file, directory, requireNonNull(directory.getParent()))) {
      DurableFiles.forcePath(path);
    }
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return lifeCycleState;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    byte[] command = entry.getStateMachineLogEntry().getLogData().toByteArray();
    commandSizes.recordAppliedCommand(command.length);
    try {
      delegate.applyCommand(entry.getTerm(), command);
    } catch (RuntimeException e) {
      logFailureHandler.accept(e);
      throw e;
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /** Ratis calls this before each flush of the log, and so after it has created a segment. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      logDirectory.forceIfChanged();
      return super.flush(logIndex);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public long takeSnapshot() throws IOException {
    commandSizes.recordSnapshot();
    TermIndex lastApplied = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(lastApplied.getTerm(), lastApplied.getIndex());
    SnapshotFile.writeSnapshot(file.toPath(), delegate.createSnapshot());
    var fileInfo = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
    Path snapshotDirectory = requireNonNull(file.toPath().getParent());
    SnapshotFile.repairDigests(snapshotDirectory);
    // Ratis prefers an older snapshot to one without a digest file, and purges the log next.
    DurableFiles.forcePath(snapshotDirectory);
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(fileInfo, lastApplied));
    return lastApplied.getIndex();
  }

  @Override
  public void notifyLeaderReady() {
    roleChangeAction.run();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    roleChangeAction.run();
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    logFailureHandler.accept(cause);
  }
}
