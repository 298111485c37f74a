package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.state.SnapshotMode;
import java.util.BitSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of an indexed value that the fill of its index has never written (Q6, Q7). */
class IndexReadTest {
  private static final Job JOB =
      job ->
          job.readJson("input", String.class)
              .keyBy(Codecs.STRING, event -> event)
              .process("stage", (_, _) -> {})
              .withIndex("index", Codecs.LONG, Codecs.LONG, _ -> null);

  private final TestOperator unusedOutput = new TestOperator((_, _) -> {}, _ -> {});

  @SuppressWarnings("unchecked")
  private final KeyedOperatorFactory<String> factory =
      new KeyedOperatorFactory<>(
          (StageNode<String>) JobBuilder.buildGraph(JOB).stages().getLast(), 1);

  private final KeyedOperator operator = factory.createOperator(unusedOutput);
  private final ViewReader reader = operator.createViewReader();

  @BeforeEach
  void saveUnfilledIndex() {
    operator.rollBack(0);
    operator.adoptKeyGroup(factory.createDetachedKeyGroup(0));
    saveCheckpoint(1);
  }

  @AfterEach
  void closeOperators() {
    operator.close();
    unusedOutput.close();
  }

  @Test
  void savedReadWaitsUntilTheFilledIndexIsSaved() {
    assertThat(readValue()).isEqualTo(ViewReader.Result.UNFILLED);

    operator.getIndexes().setReadable(true);

    assertThat(readValue()).isEqualTo(ViewReader.Result.ABSENT);
    assertThat(reader.findUnsavedChange()).isNotNull();
    saveCheckpoint(2);
    assertThat(readValue()).isEqualTo(ViewReader.Result.ABSENT);
    assertThat(reader.findUnsavedChange()).isNull();
  }

  @Test
  void rollbackKeepsIndexReadableOnlyIfItsFillIsSaved() {
    operator.getIndexes().setReadable(true);
    operator.rollBack(1);
    assertThat(readValue()).isEqualTo(ViewReader.Result.UNFILLED);

    operator.getIndexes().setReadable(true);
    saveCheckpoint(2);
    operator.rollBack(2);
    assertThat(readValue()).isEqualTo(ViewReader.Result.ABSENT);
  }

  @Test
  void keyGroupThatLeavesDuringTheFillStaysUnreadable() {
    operator.retireKeyGroup(0, 1);
    operator.getIndexes().startServedEpoch(new BitSet(), false);

    operator.getIndexes().setReadable(true);

    assertThat(readValue()).isEqualTo(ViewReader.Result.UNFILLED);
    operator.rollBack(1);
    operator.getIndexes().startServedEpoch(BitSet.valueOf(new long[] {1}), true);
    assertThat(readValue()).isNotEqualTo(ViewReader.Result.UNFILLED);
  }

  @Test
  void keyGroupThatLeavesAfterTheFillStaysReadable() {
    operator.getIndexes().setReadable(true);

    operator.retireKeyGroup(0, 1);
    operator.getIndexes().startServedEpoch(new BitSet(), true);

    assertThat(readValue()).isEqualTo(ViewReader.Result.ABSENT);
  }

  private ViewReader.Result readValue() {
    return reader.readView(0, 0, new byte[] {'A'}, 0, 1);
  }

  private void saveCheckpoint(long checkpointId) {
    operator.snapshot(checkpointId, checkpointId - 1, SnapshotMode.INCREMENTAL).close();
    operator.commit(checkpointId);
  }
}
