package io.keyflow.worker.task.keyed;

import static io.keyflow.worker.shuffle.InputOffsets.toIdCheckNumber;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.operators.held.HeldEventOrigin;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.worker.shuffle.InputOffsets;
import io.keyflow.worker.task.SplitCatalog;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Q5 for events whose split can have had another name when they were stored. */
class StoredEventOffsetsTest {
  private static final long EPOCH_START_MILLIS = 1000;
  private static final long OFFSET = 7;

  /** In the order of their numbers. */
  private static final List<String> SPLITS =
      List.of("files/a", "files/b", "topic/t-0", "topic/t-1");

  private static final InputOffsets INPUT =
      InputOffsets.of(
          new int[] {toIdCheckNumber(1), toIdCheckNumber(0), 0, 1, 2, 3},
          new long[] {1, 1, 100, 100, 100, 100});

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a partition,                 topic, t-1,  1000, topic/t-1",
    "a file in this epoch,        files, a,    1001, files/a",
    "a file that may be rotated,  files, a,    1000, files/a files/b",
    "a renamed file,              files, old,  1000, files/a files/b",
    "a renamed source,            old,   t-1,  1000, files/a files/b topic/t-1",
    "lost in an earlier stage,    ,      ,     1000, files/a files/b topic/t-0 topic/t-1"
  })
  void excludesAnEventFromEachSplitThatItCanBeFrom(
      String description, String source, String split, long jobMillis, String expectedSplits) {
    RecordOrigin origin = source == null ? null : new RecordOrigin(source, split);
    for (boolean isPending : new boolean[] {false, true}) {
      var events = new StoredEventOffsets(createCatalog(), EPOCH_START_MILLIS);
      events.addEvent(new HeldEventOrigin(origin, OFFSET, jobMillis, false, isPending));

      InputOffsets output = events.excludeEvents(INPUT);

      assertThat(listWaitingSplits(output, OFFSET - 1)).as(description).isEmpty();
      assertThat(listWaitingSplits(output, OFFSET)).isEqualTo(expectedSplits);
      assertThat(listWaitingSplits(output, OFFSET + 1)).isEqualTo(isPending ? expectedSplits : "");
    }
  }

  private static String listWaitingSplits(InputOffsets offsets, long offset) {
    return String.join(
        " ",
        IntStream.range(0, SPLITS.size())
            .filter(split -> !offsets.containsRecord(split, offset))
            .mapToObj(SPLITS::get)
            .toList());
  }

  private static SplitCatalog createCatalog() {
    WorkerAssignment.Builder worker = WorkerAssignment.newBuilder();
    for (String split : SPLITS) {
      String[] names = split.split("/", -1);
      worker.addSplits(SplitId.newBuilder().setSource(names[0]).setSplit(names[1]));
    }
    return new SplitCatalog(Assignment.newBuilder().addWorkers(worker).build());
  }
}
