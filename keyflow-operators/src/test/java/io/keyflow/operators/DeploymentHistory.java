package io.keyflow.operators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.evolution.JobComparison;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.Removals;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.evolution.StateSchema;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.RandomJob.State;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.StateSnapshot;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Takes the part of the leader, the checkpoint store and the backup for one key group. */
final class DeploymentHistory implements AutoCloseable {
  private static final List<String> KEYS =
      IntStream.range(0, 12).mapToObj("key-%d"::formatted).toList();

  private final Random random;
  private final TestOperator output = new TestOperator((_, _) -> {}, _ -> {});

  /** The model at each barrier from the durable checkpoint on. */
  private final TreeMap<Long, Map<String, WrittenValues>> barriers = new TreeMap<>();

  private final List<byte[]> durableBlocks = new ArrayList<>();
  private Map<String, WrittenValues> model = new HashMap<>();
  private RandomJob job = RandomJob.EMPTY;
  private StageNode<String> stage = createStage(job);
  private JobSchema schema = new JobSchema(List.of(StageSchema.of(stage)));
  private KeyedOperatorFactory<String> factory = new KeyedOperatorFactory<>(stage, 1);
  private KeyedOperator operator = factory.createOperator(output);
  private CopyLoader loader = factory.createCopyLoader();
  private DetachedKeyGroup backup = loader.createCopy(0);
  private boolean needsSeed = true;
  private long lastCheckpointId;
  private long nowMillis;

  DeploymentHistory(Random random) {
    this.random = random;
    barriers.put(0L, Map.of());
    operator.rollBack(0);
    operator.adoptKeyGroup(factory.createDetachedKeyGroup(0));
  }

  void runStep() {
    switch (random.nextInt(16)) {
      case 0, 1 -> deployJob();
      case 2, 3 -> passBarrier(false, SnapshotMode.NONE);
      case 4 -> passBarrier(true, SnapshotMode.NONE);
      case 5 -> passBarrier(false, SnapshotMode.FULL);
      case 6 -> rollBack(List.copyOf(barriers.keySet()).get(random.nextInt(barriers.size())));
      case 7 -> promoteBackup();
      case 8 -> restoreOnNewWorker();
      case 9 -> runMaintenance();
      default -> IntStream.range(0, 1 << random.nextInt(5)).forEach(_ -> applyEvent());
    }
    verifyViews();
  }

  void warmUpRecovery() {
    factory.warmUpRecovery();
  }

  @Override
  public void close() {
    output.close();
    operator.close();
    backup.close();
    loader.releaseDeltasUpTo(Long.MAX_VALUE);
  }

  private void deployJob() {
    RandomJob next = job.applyRandomChanges(random);
    Set<String> droppedPaths =
        job.states().stream()
            .filter(state -> next.states().stream().noneMatch(other -> other.id() == state.id()))
            .map(state -> "stage/" + state.name())
            .collect(toSet());
    job = next;
    stage = createStage(job);
    JobSchema declared = new JobSchema(List.of(StageSchema.of(stage)));
    schema =
        JobSchema.fromBytes(
            JobComparison.compare(schema, declared, new Removals(Set.of(), droppedPaths), Set.of())
                .requireSchema()
                .toBytes());
    KeyedOperatorFactory<String> successor =
        factory.createSuccessor(stage, schema.stages().getFirst());
    assertThat(successor.canTakeOver(factory)).isTrue();
    factory = successor;
    ViewReader oldReader = operator.createViewReader();
    long stateBytes = operator.getStatistics().stateBytes();
    long dirtyBytes = operator.getStatistics().dirtyBytes();
    try (KeyedOperator previous = operator) {
      operator = factory.takeOver(previous, output, new CallGuard(), "");
    }
    loader = factory.takeOver(loader);
    assertThat(operator.getStatistics().stateBytes()).isEqualTo(stateBytes);
    assertThat(operator.getStatistics().dirtyBytes()).isEqualTo(dirtyBytes);
    assertThat(readView(oldReader, 0, KEYS.getFirst())).isEqualTo("NOT_OWNED");
  }

  private void passBarrier(boolean isLogged, SnapshotMode mode) {
    var seeds = new BitSet();
    seeds.set(0, needsSeed);
    var request =
        new SnapshotRequest(
            ++lastCheckpointId, barriers.firstKey(), isLogged, 0, mode, true, seeds);
    operator.startSnapshot(request, this::receiveSnapshot);
    barriers.put(lastCheckpointId, Map.copyOf(model));
    IntStream.range(0, random.nextInt(4)).forEach(_ -> applyEvent());
    operator.finishSnapshot();
    if (request.isUploaded()) {
      barriers.headMap(lastCheckpointId).clear();
      operator.commit(lastCheckpointId);
      loader.releaseDeltasUpTo(lastCheckpointId);
    }
  }

  private void receiveSnapshot(BarrierSnapshot snapshot) {
    try (StateSnapshot changes = snapshot.changes();
        StateSnapshot logged = snapshot.logged();
        StateSnapshot stored = snapshot.stored()) {
      for (SnapshotBlock block : changes.getBlocks()) {
        if (block.isSelfContained() == needsSeed) {
          loader.applyBlocks(
              lastCheckpointId,
              List.of(backup),
              new ByteArrayInputStream(block.toByteArray()),
              new int[] {block.getSizeBytes()});
        }
      }
      needsSeed = false;
      logged.getBlocks().forEach(block -> durableBlocks.add(block.toByteArray()));
      stored.getBlocks().forEach(block -> durableBlocks.add(block.toByteArray()));
    }
  }

  private void rollBack(long checkpointId) {
    needsSeed |= checkpointId != barriers.lastKey();
    barriers.tailMap(checkpointId, false).clear();
    model = new HashMap<>(barriers.lastEntry().getValue());
    assertThat(operator.rollBack(checkpointId, barriers.firstKey())).isTrue();
    if (!operator.hasKeyGroup(0)) {
      restoreOnNewWorker();
    }
  }

  private void promoteBackup() {
    if (!needsSeed) {
      rollBack(barriers.lastKey());
      operator.adoptCopy(backup, barriers.lastKey());
      backup = loader.createCopy(0);
      needsSeed = true;
    }
  }

  /** The worker has only the schema, and blocks of any earlier jobs. */
  private void restoreOnNewWorker() {
    close();
    barriers.tailMap(barriers.firstKey(), false).clear();
    model = new HashMap<>(barriers.firstEntry().getValue());
    factory = new KeyedOperatorFactory<>(stage, schema.stages().getFirst(), random.nextLong());
    operator = factory.createOperator(output);
    loader = factory.createCopyLoader();
    backup = loader.createCopy(0);
    needsSeed = true;
    DetachedKeyGroup restored = factory.createDetachedKeyGroup(0);
    durableBlocks.forEach(
        block -> restored.applyBlock(barriers.firstKey(), block, 0, block.length));
    operator.rollBack(barriers.firstKey());
    operator.adoptKeyGroup(restored);
  }

  /** Afterwards, the store has no key that consists of dropped states. */
  private void runMaintenance() {
    for (int step = 0; step < 5; step++) {
      nowMillis += 1000;
      operator.advanceProcessingTime(nowMillis);
      operator.runMaintenance();
    }
    assertThat(operator.getStatistics().keyCount())
        .isEqualTo(
            model.values().stream().filter(key -> !key.describeExpected(job).equals("{}")).count());
  }

  private void applyEvent() {
    byte[] batch =
        TestOperator.encodeBatch(
            KEYS.get(random.nextInt(1 + random.nextInt(KEYS.size()))), 0, List.of(""));
    operator.processBatch(batch, 0, batch.length);
    assertThat(output.failures).isEmpty();
  }

  private void writeStates(KeyedContext<String> key) {
    WrittenValues expected = model.getOrDefault(key.getKey(), WrittenValues.EMPTY);
    for (int count = job.states().isEmpty() ? 0 : random.nextInt(4); count > 0; count--) {
      expected =
          expected.applyRandomWrite(
              job.states().get(random.nextInt(job.states().size())), key, random);
    }
    assertThat(WrittenValues.describeState(job, key)).isEqualTo(expected.describeExpected(job));
    model.put(key.getKey(), expected);
  }

  private void verifyViews() {
    ViewReader reader = operator.createViewReader();
    for (String key : KEYS) {
      WrittenValues keyModel = model.getOrDefault(key, WrittenValues.EMPTY);
      String expected = keyModel.describeExpected(job);
      if (expected.equals("{}")) {
        assertThat(readView(reader, 0, key)).isEqualTo("ABSENT");
        continue;
      }
      assertThat(readView(reader, 0, key)).isEqualTo('"' + expected + '"');
      int viewIndex = 1;
      for (State state : job.states()) {
        if (state.kind() != StateSchema.Kind.VALUE) {
          String page = readView(reader, viewIndex++, key);
          List<WrittenValues.Element> elements = keyModel.listElements(state);
          assertThat(page).contains("\"size\":" + elements.size() + ",");
          elements.forEach(
              element -> assertThat(page).contains(element.mapKey(), element.value().toString()));
        }
      }
    }
  }

  private static String readView(ViewReader reader, int viewIndex, String key) {
    byte[] bytes = key.getBytes(UTF_8);
    ViewReader.Result result = reader.readView(viewIndex, 0, bytes, 0, bytes.length);
    return result == ViewReader.Result.FOUND
        ? new String(reader.getJsonArray(), 0, reader.getJsonLength(), UTF_8)
        : result.name();
  }

  @SuppressWarnings("unchecked")
  private StageNode<String> createStage(RandomJob declaredJob) {
    KeyedFunction<String, String> function = (_, key) -> writeStates(key);
    Job definition =
        builder -> {
          Stage<String> declared =
              builder
                  .readJson("input", String.class)
                  .keyBy(Codecs.STRING, event -> event)
                  .process("stage", function)
                  .withView(
                      "all",
                      Codecs.STRING,
                      state -> WrittenValues.describeState(declaredJob, state));
          for (State state : declaredJob.states()) {
            declared.withState(state.getDescriptor());
            switch (state.kind()) {
              case LIST -> declared.withPagedView(state.name(), state.asList(), 100);
              case MAP -> declared.withPagedView(state.name(), state.asMap(), 100);
              case SORTED_MAP -> declared.withPagedView(state.name(), state.asSortedMap(), 100);
              case VALUE -> {}
            }
          }
        };
    return (StageNode<String>) JobBuilder.buildGraph(definition).stages().getFirst();
  }
}
