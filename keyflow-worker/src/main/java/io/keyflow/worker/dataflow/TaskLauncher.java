package io.keyflow.worker.dataflow;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.worker.shuffle.ChannelReader;
import io.keyflow.worker.shuffle.ChannelWriter;
import io.keyflow.worker.shuffle.EpochChannels;
import io.keyflow.worker.shuffle.EpochChannels.StageEndpoints;
import io.keyflow.worker.shuffle.TaskPartitioner;
import io.keyflow.worker.task.MailboxTask;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.keyflow.worker.task.keyed.KeyedTaskPlan;
import io.keyflow.worker.task.resubmit.ResubmissionTask;
import io.keyflow.worker.task.source.SourceTask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects a worker's tasks to the channels of a new epoch, and gives each its part of the plan.
 */
final class TaskLauncher {

  private final Tasks tasks;
  private final @Nullable ResubmissionTask resubmissionTask;
  private final DataflowPlan plan;
  private final TaskEpoch epoch;
  private final BitSet ownedKeyGroups;
  private final List<List<ChannelReader>> inputsByStage = new ArrayList<>();
  private final Map<MailboxTask, Map<Integer, ChannelWriter>> outputsByTask = new HashMap<>();

  /** {@code resubmissionTask} is null unless this worker reads resubmissions. */
  TaskLauncher(
      Tasks tasks,
      @Nullable ResubmissionTask resubmissionTask,
      DataflowPlan plan,
      BitSet ownedKeyGroups,
      TaskEpoch epoch) {
    this.ownedKeyGroups = ownedKeyGroups;
    this.resubmissionTask = resubmissionTask;
    this.tasks = tasks;
    this.plan = plan;
    this.epoch = epoch;
  }

  BitSet getOwnedKeyGroups() {
    return ownedKeyGroups;
  }

  void connectTasks(EpochChannels channels) {
    for (int stageIndex = 0; stageIndex < tasks.stages().size(); stageIndex++) {
      inputsByStage.add(connectStage(channels, stageIndex));
    }
  }

  void launchSources(InputPosition input) {
    tasks.sources().forEach(sourceTasks -> launchSource(sourceTasks, input));
    if (resubmissionTask != null) {
      resubmissionTask.startAttempt(epoch, input.getResubmission(), getOutputs(resubmissionTask));
    }
  }

  /** Lets each source task prefetch the splits that {@link #launchSources} would add to its own. */
  static void prefetchSplits(Tasks tasks, List<SplitPosition> splits) {
    for (List<SourceTask<?>> sourceTasks : tasks.sources()) {
      List<List<SplitPosition>> splitsByTask = distributeSplits(splits, sourceTasks);
      for (int taskIndex = 0; taskIndex < sourceTasks.size(); taskIndex++) {
        sourceTasks.get(taskIndex).startPrefetch(splitsByTask.get(taskIndex));
      }
    }
  }

  /** Passes each keyed task with its plan to {@code launcher}. */
  void planStages(BiConsumer<KeyedTask<?>, KeyedTaskPlan> launcher) {
    for (int stageIndex = 0; stageIndex < tasks.stages().size(); stageIndex++) {
      planStage(tasks.stages().get(stageIndex), inputsByStage.get(stageIndex), launcher);
    }
  }

  private List<ChannelReader> connectStage(EpochChannels channels, int stageIndex) {
    List<MailboxTask> producers = new ArrayList<>();
    tasks.listSourceTasks().stream()
        .filter(
            task -> Tasks.findTargetStages(task.getDefinition().node().outputs()).get(stageIndex))
        .forEach(producers::add);
    tasks.listKeyedTasks().stream()
        .filter(
            task -> Tasks.findTargetStages(task.getDefinition().stage().outputs()).get(stageIndex))
        .forEach(producers::add);
    if (resubmissionTask != null) {
      producers.add(resubmissionTask);
    }
    List<KeyedTask<?>> consumers = tasks.stages().get(stageIndex);
    StageEndpoints endpoints =
        channels.addStage(
            listWakeUps(producers), listWakeUps(consumers), () -> sumCapacity(consumers));
    for (int index = 0; index < producers.size(); index++) {
      getOutputs(producers.get(index)).put(stageIndex, endpoints.writers().get(index));
    }
    return endpoints.readers();
  }

  private void launchSource(List<SourceTask<?>> sourceTasks, InputPosition input) {
    List<List<SplitPosition>> splitsByTask = distributeSplits(input.getSplitsList(), sourceTasks);
    for (int taskIndex = 0; taskIndex < sourceTasks.size(); taskIndex++) {
      SourceTask<?> task = sourceTasks.get(taskIndex);
      task.startAttempt(epoch, splitsByTask.get(taskIndex), getOutputs(task));
    }
  }

  /**
   * A task keeps its splits, up to an even share, because its replay buffer holds their records.
   */
  private static List<List<SplitPosition>> distributeSplits(
      List<SplitPosition> splits, List<SourceTask<?>> sourceTasks) {
    Map<SplitId, SplitPosition> unassigned = new LinkedHashMap<>();
    String sourceName = sourceTasks.getFirst().getDefinition().node().name();
    for (SplitPosition split : splits) {
      if (split.getId().getSource().equals(sourceName)) {
        unassigned.put(split.getId(), split);
      }
    }
    int maxSplitCount = Math.ceilDiv(unassigned.size(), sourceTasks.size());
    List<List<SplitPosition>> splitsByTask = new ArrayList<>();
    for (SourceTask<?> task : sourceTasks) {
      List<SplitPosition> kept = new ArrayList<>();
      for (SplitId split : task.getAssignedSplits()) {
        if (kept.size() < maxSplitCount && unassigned.containsKey(split)) {
          kept.add(unassigned.get(split));
          unassigned.remove(split);
        }
      }
      splitsByTask.add(kept);
    }
    for (SplitPosition split : unassigned.values()) {
      Collections.min(splitsByTask, Comparator.comparingInt(List::size)).add(split);
    }
    return splitsByTask;
  }

  private void planStage(
      List<KeyedTask<?>> stageTasks,
      List<ChannelReader> inputs,
      BiConsumer<KeyedTask<?>, KeyedTaskPlan> launcher) {
    String stageName = stageTasks.getFirst().getDefinition().stage().name();
    boolean isAdded = plan.jobChange().addedStages().contains(stageName);
    StageWatermark clocks = findClocks(stageName);
    List<BitSet> keyGroupsByTask = stageTasks.stream().map(_ -> new BitSet()).toList();
    for (int keyGroup = ownedKeyGroups.nextSetBit(0);
        keyGroup >= 0;
        keyGroup = ownedKeyGroups.nextSetBit(keyGroup + 1)) {
      keyGroupsByTask.get(TaskPartitioner.getTaskIndex(keyGroup, stageTasks.size())).set(keyGroup);
    }
    for (int taskIndex = 0; taskIndex < stageTasks.size(); taskIndex++) {
      KeyedTask<?> task = stageTasks.get(taskIndex);
      launcher.accept(
          task,
          new KeyedTaskPlan(
              epoch,
              plan.getRestoreCheckpointId(),
              plan.durableCheckpointId(),
              keyGroupsByTask.get(taskIndex),
              isAdded,
              clocks,
              inputs.get(taskIndex),
              getOutputs(task)));
    }
  }

  private StageWatermark findClocks(String stageName) {
    for (StageWatermark clocks : plan.input().getWatermarksList()) {
      if (clocks.getStage().equals(stageName)) {
        return clocks;
      }
    }
    return StageWatermark.newBuilder()
        .setStage(stageName)
        .setEventTimeMillis(Long.MIN_VALUE)
        .setSourceTimeMillis(Long.MIN_VALUE)
        .build();
  }

  private Map<Integer, ChannelWriter> getOutputs(MailboxTask task) {
    return outputsByTask.computeIfAbsent(task, _ -> new TreeMap<>());
  }

  private static List<Runnable> listWakeUps(List<? extends MailboxTask> tasks) {
    return tasks.stream().<Runnable>map(task -> task::wakeUp).toList();
  }

  private double sumCapacity(List<KeyedTask<?>> stageTasks) {
    double bytesPerNano = 0;
    for (KeyedTask<?> task : stageTasks) {
      bytesPerNano += task.getStatistics().getBytesPerNano();
    }
    return epoch
        .memoryQuota()
        .limitRate(bytesPerNano, stageTasks.getFirst().getDefinition().shuffle().bufferTime());
  }
}
