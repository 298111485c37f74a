package io.keyflow.worker.dataflow;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.KeyedOperatorFactory;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.segment.SegmentStore;
import io.keyflow.worker.shuffle.TaskPartitioner;
import io.keyflow.worker.table.ReferenceTables;
import io.keyflow.worker.task.CallSupervisor;
import io.keyflow.worker.task.MailboxTask;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.keyflow.worker.task.keyed.StageEventTime;
import io.keyflow.worker.task.resubmit.ResubmissionTask;
import io.keyflow.worker.task.source.SourceTask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** The tasks of one worker, by source index and by stage index. */
record Tasks(List<List<SourceTask<?>>> sources, List<List<KeyedTask<?>>> stages) {

  /** Creates the tasks and starts their threads. {@code operators} are by stage index. */
  static Tasks startTasks(
      NodeEnvironment environment,
      DataflowSettings settings,
      JobGraph graph,
      Map<String, Source> connectors,
      ReferenceTables tables,
      SegmentStore segments,
      List<KeyedOperatorFactory<?>> operators) {
    var tasks = new Tasks(new ArrayList<>(), new ArrayList<>());

    var replayBufferBytes = new AtomicLong();

    for (SourceNode<?> node : graph.sources()) {
      Source connector =
          requireNonNull(connectors.get(node.name()), "no connector for source " + node.name());
      var definition =
          new SourceTask.Definition<>(
              node,
              hasTimeToLive(graph, node.name()),
              connector,
              settings.source(),
              settings.failures().jobFingerprint(),
              environment.getClock(),
              environment.getBlockingExecutor(),
              settings.sourceTaskCount(),
              // A small worker has one task, which one busy partition can saturate.
              Math.max(settings.sourceTaskCount(), Math.min(2, environment.getProcessorCount())),
              new AtomicInteger(),
              replayBufferBytes,
              tables);
      tasks.sources.add(
          startThreads(
              environment,
              "source-" + node.name(),
              settings.sourceTaskCount(),
              () -> new SourceTask<>(definition)));
    }
    for (int stageIndex = 0; stageIndex < graph.stages().size(); stageIndex++) {
      StageNode<?> stage = graph.stages().get(stageIndex);
      var definition =
          defineStage(
              environment,
              settings,
              operators.get(stageIndex),
              stageIndex,
              StageEventTime.of(graph, stage),
              connectors,
              tables,
              segments);

      tasks.stages.add(
          startThreads(
              environment,
              "stage-" + stage.name(),
              settings.keyedTaskCount(),
              () -> new KeyedTask<>(definition)));
    }

    return tasks;
  }

  /** Starts the task that passes resubmitted records to these stages, and the supervisor of all. */
  ResubmissionTask startResubmissionTask(
      NodeEnvironment environment,
      DataflowSettings settings,
      JobGraph graph,
      Map<String, Source> connectors,
      Map<String, String> sinkUris) {
    List<Boolean> hasEventTimeByStage =
        stages.stream()
            .map(stage -> stage.getFirst().getDefinition().eventTime().isDeclared())
            .toList();
    var resubmissionTask =
        new ResubmissionTask(
            new ResubmissionTask.Definition(
                graph,
                settings.failures().jobFingerprint(),
                connectors,
                sinkUris,
                hasEventTimeByStage,
                settings.source(),
                environment,
                getTables()));
    resubmissionTask.startThread(environment, "replay");
    List<MailboxTask> supervised = new ArrayList<>(listSourceTasks());
    supervised.addAll(listKeyedTasks());
    supervised.add(resubmissionTask);
    new CallSupervisor(supervised, getTables(), environment, settings.failures().functionTimeout())
        .startThread();
    return resubmissionTask;
  }

  /** Returns the indexes of the stages to which {@code edges} lead. */
  static BitSet findTargetStages(List<? extends Edge<?, ?>> edges) {
    var stageIndexes = new BitSet();
    for (Edge<?, ?> edge : edges) {
      if (edge instanceof KeyedEdge<?, ?> keyed) {
        stageIndexes.set(keyed.stageIndex());
      }
    }
    return stageIndexes;
  }

  ReferenceTables getTables() {
    return sources.getFirst().getFirst().getDefinition().tables();
  }

  KeyedOperatorFactory<?> getOperatorFactory(int stageIndex) {
    return stages.get(stageIndex).getFirst().getDefinition().operators();
  }

  /** Passes each task of a stage its share of {@code keyGroups}, unless that is empty. */
  void distributeKeyGroups(
      int stageIndex,
      List<DetachedKeyGroup> keyGroups,
      BiConsumer<KeyedTask<?>, List<DetachedKeyGroup>> receiver) {
    List<KeyedTask<?>> stage = stages.get(stageIndex);
    List<List<DetachedKeyGroup>> shares = new ArrayList<>();
    for (int taskIndex = 0; taskIndex < stage.size(); taskIndex++) {
      shares.add(new ArrayList<>());
    }
    for (DetachedKeyGroup keyGroup : keyGroups) {
      shares.get(TaskPartitioner.getTaskIndex(keyGroup.getKeyGroup(), stage.size())).add(keyGroup);
    }
    for (int taskIndex = 0; taskIndex < stage.size(); taskIndex++) {
      if (!shares.get(taskIndex).isEmpty()) {
        receiver.accept(stage.get(taskIndex), shares.get(taskIndex));
      }
    }
  }

  List<SourceTask<?>> listSourceTasks() {
    return sources.stream().flatMap(List::stream).toList();
  }

  List<KeyedTask<?>> listKeyedTasks() {
    return stages.stream().flatMap(List::stream).toList();
  }

  private static boolean hasTimeToLive(JobGraph graph, String sourceName) {
    return graph.stages().stream()
        .filter(stage -> stage.timeToLive() != null)
        .flatMap(stage -> stage.inputs().stream())
        .anyMatch(input -> input.origins().sourceNames().contains(sourceName));
  }

  private static <O> KeyedTask.Definition<O> defineStage(
      NodeEnvironment environment,
      DataflowSettings settings,
      KeyedOperatorFactory<O> operators,
      int stageIndex,
      StageEventTime eventTime,
      Map<String, Source> connectors,
      ReferenceTables tables,
      SegmentStore segments) {
    return new KeyedTask.Definition<>(
        operators.getStage(),
        stageIndex,
        eventTime,
        operators,
        settings.keyedTaskCount(),
        settings.shuffle(),
        settings.failures(),
        settings.source().resolveMaxTimerDelay(),
        environment.getClock(),
        connectors,
        tables,
        segments,
        () -> environment.getRandom().nextLong(),
        environment.getBlockingExecutor());
  }

  private static <T extends MailboxTask> List<T> startThreads(
      NodeEnvironment environment, String name, int taskCount, Supplier<T> factory) {
    List<T> tasks = new ArrayList<>();
    for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
      T task = factory.get();
      task.startThread(environment, name + "-" + taskIndex);
      tasks.add(task);
    }
    return tasks;
  }
}
