package io.keyflow.worker.task.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.task.SplitCatalog;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class UnassignedSplitsTest implements Clock, Source {
  private long nowNanos;
  private int listingCount;

  @Test
  void listsAgainAtOnceAfterOneListingWasDelayed() {
    var splits = new UnassignedSplits(createDefinition());
    var catalog = new SplitCatalog(Assignment.getDefaultInstance());
    splits.pollWatermark(catalog);
    splits.pollWatermark(catalog);

    assertThat(listingCount).isEqualTo(2);
  }

  /** Each listing takes 5 s. */
  @Override
  public SplitEnumerator createEnumerator() {
    return () -> {
      listingCount++;
      nowNanos += 5_000_000_000L;
      return List.of();
    };
  }

  @Override
  public SourceReader createReader() {
    throw new UnsupportedOperationException("The test reads no records");
  }

  @Override
  public long getElapsedNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  @SuppressWarnings("NullAway") // A listing without event time uses neither settings nor tables.
  private SourceTask.Definition<?> createDefinition() {
    SourceNode<?> node =
        JobBuilder.buildGraph(
                job ->
                    job.readJson("input", String.class)
                        .writeJson("output", String.class, text -> text))
            .sources()
            .getFirst();
    return new SourceTask.Definition<>(
        node,
        true,
        this,
        null,
        "",
        this,
        Runnable::run,
        1,
        new AtomicInteger(),
        new AtomicLong(),
        null);
  }
}
