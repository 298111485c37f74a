package io.keyflow.worker.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.operators.record.HeldSplitNumbers;
import io.keyflow.operators.record.ResubmittedOffsets;
import io.keyflow.protocol.control.Assignment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejectedRecordTest {
  /** The coordinator adds the split's present identity to a line that starts with its source. */
  @ParameterizedTest
  @CsvSource({"false,false,source", "true,false,was_held", "false,true,from_replay"})
  void startsWithItsOriginUnlessItWasHeldOrResubmitted(
      boolean wasHeld, boolean isResubmitted, String expectedField) {
    Assignment.Builder assignment = Assignment.newBuilder();
    assignment.addWorkersBuilder().addSplitsBuilder().setSource("events").setSplit("0");

    var record =
        new RejectedRecord(
            new SplitCatalog(assignment.build()),
            wasHeld ? HeldSplitNumbers.addMark(0) : 0,
            isResubmitted ? ResubmittedOffsets.addMark(7) : 7,
            "cause");

    assertThat(record.finishJson().toByteArray())
        .asString(UTF_8)
        .startsWith("{\"" + expectedField)
        .contains("\"source\":\"events\",\"partition\":\"0\",\"offset\":7");
  }
}
