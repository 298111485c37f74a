package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.worker.task.TaskListener;
import io.keyflow.worker.task.TaskSnapshot;
import io.keyflow.worker.task.source.SourceTask;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Counts the reports of a worker's tasks in one epoch, and tells the listener when all tasks have
 * reached a phase.
 *
 * <p>Thread ownership: the control thread, to which the {@link TaskListener} methods hand over.
 */
final class EpochTracker implements TaskListener {
  private final AttemptId attempt;
  private final Executor controlExecutor;
  private final DataflowListener listener;
  private final SnapshotCollector snapshots;
  private final List<SourceTask<?>> sourceTasks;
  private final List<BitSet> missingKeyGroups;
  private final Phase rollback;
  private final Phase restore;
  private final Phase seek;
  private final Phase catchUp;
  private Consumer<TaskSnapshot> snapshotObserver = _ -> {};
  private boolean isAbandoned;
  private boolean hasFailed;

  EpochTracker(
      AttemptId attempt,
      Tasks tasks,
      SnapshotCollector snapshots,
      Executor controlExecutor,
      DataflowListener listener) {
    this.attempt = attempt;
    this.controlExecutor = controlExecutor;
    this.listener = listener;
    this.snapshots = snapshots;
    int keyedTaskCount = tasks.listKeyedTasks().size();
    sourceTasks = tasks.listSourceTasks();
    int sourceTaskCount = sourceTasks.size();
    missingKeyGroups = Stream.generate(BitSet::new).limit(tasks.stages().size()).toList();
    rollback = new Phase(keyedTaskCount, () -> listener.onRolledBack(attempt, missingKeyGroups));
    restore = new Phase(keyedTaskCount, () -> listener.onRestored(attempt));
    seek = new Phase(sourceTaskCount, () -> listener.onSourcesPositioned(attempt));
    catchUp = new Phase(keyedTaskCount + sourceTaskCount, () -> listener.onCaughtUp(attempt));
  }

  /** Ignores all further reports, except snapshots, which belong to the whole attempt. */
  void ignoreProgress() {
    isAbandoned = true;
  }

  /** Sets a callback that sees each task's snapshot before the collector. */
  void setSnapshotObserver(Consumer<TaskSnapshot> observer) {
    snapshotObserver = observer;
  }

  @Override
  public void onRolledBack(int stageIndex, BitSet keyGroups) {
    controlExecutor.execute(
        () -> {
          missingKeyGroups.get(stageIndex).or(keyGroups);
          rollback.countTask();
        });
  }

  @Override
  public void onRestored() {
    controlExecutor.execute(restore::countTask);
  }

  @Override
  public void onPositioned() {
    controlExecutor.execute(seek::countTask);
  }

  @Override
  public void onCaughtUp() {
    controlExecutor.execute(catchUp::countTask);
  }

  @Override
  public void onReplayMarker() {
    for (SourceTask<?> task : sourceTasks) {
      task.resumeInput();
    }
  }

  @Override
  public void onLagDropped() {
    controlExecutor.execute(
        () -> {
          if (!isAbandoned) {
            listener.onLagDropped(attempt);
          }
        });
  }

  @Override
  public void onSnapshot(TaskSnapshot snapshot) {
    controlExecutor.execute(
        () -> {
          snapshotObserver.accept(snapshot);
          snapshots.addSnapshot(snapshot).ifPresent(listener::onSnapshot);
        });
  }

  @Override
  public void onFailure(AttemptFailure failure) {
    controlExecutor.execute(
        () -> {
          if (!isAbandoned && !hasFailed) {
            hasFailed = true;
            listener.onFailure(attempt, failure);
          }
        });
  }

  /** A phase that ends when each of its tasks has reported once. */
  private final class Phase {
    private final Runnable completionHandler;
    private int remainingTaskCount;

    Phase(int taskCount, Runnable completionHandler) {
      this.completionHandler = completionHandler;
      this.remainingTaskCount = taskCount;
      if (taskCount == 0) {
        controlExecutor.execute(this::countTask);
      }
    }

    void countTask() {
      if (--remainingTaskCount <= 0 && !isAbandoned) {
        completionHandler.run();
      }
    }
  }
}
