package io.keyflow.tests.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.format.Formats;
import io.keyflow.api.graph.TableNode;
import io.keyflow.runtime.config.Settings;
import io.keyflow.runtime.process.ProcessEnvironment;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.worker.table.ReferenceTables;
import io.keyflow.worker.task.SourceConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A table's decoder blocks a real thread. */
@Timeout(60)
class TableDecoderTimeoutTest implements Source {
  private static final List<String> ROWS = List.of("first", "blocking", "last");
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private final Semaphore decoderPermits = new Semaphore(0);

  @Test
  void continuesWithoutABlockedRowAndUsesItsLateResult() throws Exception {
    var environment =
        new ProcessEnvironment(
            "127.0.0.1", NodeSecurity.DISABLED, (_, _) -> {}, new SimpleMeterRegistry());
    var table = new TableNode<>("table", Formats.text(), Formats.text().map(this::decodeValue));
    var tables =
        new ReferenceTables(
            environment,
            List.of(table),
            Map.of("table", this),
            Settings.bind(SourceConfig.class, Map.of()));
    try {
      waitUntil(decoderPermits::hasQueuedThreads);
      tables.superviseThreads(environment, CALL_TIMEOUT, CALL_TIMEOUT);
      tables.superviseThreads(environment, CALL_TIMEOUT, CALL_TIMEOUT);

      waitUntil(() -> tables.areCurrent() && !tables.listWaitConditions().isEmpty());
      assertThat(table.get("first")).isEqualTo("first");
      assertThat(table.get("last")).isEqualTo("last");
      assertThatThrownBy(() -> table.get("blocking")).hasMessageContaining("has not returned");
      assertThat(tables.listWaitConditions().getFirst().getMessage())
          .contains("'table'", "at offset 1", "worker.function-timeout");

      decoderPermits.release();
      waitUntil(() -> tables.listWaitConditions().isEmpty());
      assertThat(table.get("blocking")).isEqualTo("blocking");
    } finally {
      tables.stopThreads();
    }
  }

  private String decodeValue(String value) {
    if (value.equals("blocking")) {
      decoderPermits.acquireUninterruptibly();
    }
    return value;
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  @Override
  public SplitEnumerator createEnumerator() {
    return () -> List.of(new SplitPosition("0", "topic", 0));
  }

  @Override
  public SourceReader createReader() {
    return new SourceReader() {
      private int position;

      @Override
      public void assignSplits(List<SplitPosition> splits) {
        position = (int) splits.getFirst().offset();
      }

      @Override
      public int poll(Duration timeout, RecordHandler handler) {
        int recordCount = ROWS.size() - position;
        for (; position < ROWS.size(); position++) {
          byte[] row = ROWS.get(position).getBytes(UTF_8);
          handler.onRecord(0, position, 0, row, 0, row.length, RecordAttributes.of(row, List.of()));
        }
        return recordCount;
      }

      @Override
      public long getPosition(int splitIndex) {
        return position;
      }

      @Override
      public long[] fetchEndOffsets() {
        return new long[] {ROWS.size()};
      }

      @Override
      public long estimateLagRecords(int splitIndex) {
        return (long) ROWS.size() - position;
      }

      @Override
      public void wakeUp() {}

      @Override
      public void close() {}
    };
  }
}
