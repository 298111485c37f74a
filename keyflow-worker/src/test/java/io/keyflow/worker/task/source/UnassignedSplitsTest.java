package io.keyflow.worker.task.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.task.JobClock;
import io.keyflow.worker.task.SplitCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class UnassignedSplitsTest implements Clock, Source {
  private long nowNanos;
  private int listingCount;
  private final List<SplitPosition> listedSplits = new ArrayList<>();
  private boolean isPrefix;

  @Test
  void listsAgainAtOnceAfterOneListingWasDelayed() {
    var splits = new UnassignedSplits(createDefinition());
    var catalog = new SplitCatalog(Assignment.getDefaultInstance());
    splits.pollWatermark(catalog);
    splits.pollWatermark(catalog);

    assertThat(listingCount).isEqualTo(2);
  }

  @Test
  void advancesToTheOldestUnassignedSplitAlthoughOneIsAlwaysUnassigned() {
    var splits = new UnassignedSplits(createDefinition());
    long beforeFirstMillis = pollSourceTime(splits, 0);
    addSplit();
    assertThat(pollSourceTime(splits, 0)).isEqualTo(beforeFirstMillis);
    addSplit();
    assertThat(pollSourceTime(splits, 0)).isEqualTo(beforeFirstMillis);
    assertThat(pollSourceTime(splits, 1)).isEqualTo(beforeFirstMillis + 10_000);
  }

  @Test
  void waitsForAPrefixFromTheLastListingBeforeItGrew() {
    var splits = new UnassignedSplits(createDefinition());
    addSplit();
    addSplit();
    isPrefix = true;
    long firstMillis = pollSourceTime(splits, 1);
    assertThat(pollSourceTime(splits, 1)).isEqualTo(firstMillis + 10_000);
    isPrefix = false;
    assertThat(pollSourceTime(splits, 1)).isEqualTo(firstMillis + 10_000);
  }

  private void addSplit() {
    listedSplits.add(new SplitPosition(Integer.toString(listedSplits.size()), "header", 0));
  }

  /** Runs a listing 10 s after the start of the previous one. */
  private long pollSourceTime(UnassignedSplits splits, int assignedCount) {
    Assignment.Builder assignment = Assignment.newBuilder();
    var worker = assignment.addWorkersBuilder();
    for (SplitPosition split : listedSplits.subList(0, assignedCount)) {
      worker.addSplitsBuilder().setSource("input").setSplit(split.splitId());
    }
    nowNanos += 5_000_000_000L;
    splits.pollWatermark(new SplitCatalog(assignment.build()));
    var jobClock = new JobClock();
    jobClock.startOnce(0, 0);
    return splits.getSourceTimeMillis(jobClock);
  }

  /** Each listing takes 5 s. */
  @Override
  public SplitEnumerator createEnumerator() {
    return new SplitEnumerator() {
      @Override
      public List<SplitPosition> discoverSplits() {
        listingCount++;
        nowNanos += 5_000_000_000L;
        return List.copyOf(listedSplits);
      }

      @Override
      public boolean isPrefixOf(SplitPosition split, SplitPosition other) {
        return isPrefix;
      }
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
        1,
        new AtomicInteger(),
        new AtomicLong(),
        null);
  }
}
