package io.keyflow.cli.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.checkpoint.ParallelCalls;
import io.keyflow.cli.data.LineReader;
import io.keyflow.operators.ImportedKey;
import io.keyflow.operators.KeyGroupBuilder;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.SafeText;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.state.StateLimitException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/**
 * The JSON Lines of an import. All are parsed and grouped before the first key group is written, so
 * they may come in any order, and an invalid line leaves nothing behind. Thread-safe.
 */
final class StateFiles implements SavepointImport.KeyGroupSource {
  /** The most that one call of the job can write to a key. */
  private static final int MAX_LINE_BYTES = 256 << 20;

  private static final int BATCH_BYTES = 256 << 10;

  /** A transaction buffers each map entry on the heap. */
  private static final int MAX_ELEMENTS_PER_COMMIT = 10_000;

  /** The number of lines of each kind. */
  record Counts(long keyCount, long timerCount) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Line(StateLine.Origin origin, byte[] text) {}

  private record StageKey(int stageIndex, ByteBuffer key) {}

  private final List<StageNode<?>> stages;
  private final List<String> fileNames;
  private final KeyGroupSpill spill;
  private final long nowMillis;
  private final NavigableMap<StateLine.Origin, String> problems = new ConcurrentSkipListMap<>();
  private final LongAdder keyCount = new LongAdder();
  private final LongAdder timerCount = new LongAdder();
  private final LongAdder expiredCount = new LongAdder();
  private final LongAccumulator maxJobMillis =
      new LongAccumulator(Math::max, StateLine.NO_JOB_TIME);

  /** The greatest timestamp of the keys whose lines have no job time. */
  private final LongAccumulator maxUpdateMillis = new LongAccumulator(Math::max, Long.MIN_VALUE);

  /** The file name {@code -} is standard input. */
  StateFiles(
      List<StageNode<?>> stages, List<String> fileNames, KeyGroupSpill spill, long nowMillis) {
    this.stages = stages;
    this.fileNames = fileNames;
    this.spill = spill;
    this.nowMillis = nowMillis;
  }

  /**
   * Reads all files.
   *
   * @throws ConfigException for the first invalid line
   */
  Counts readFiles(int threadCount) throws IOException {
    for (int index = 0; index < fileNames.size(); index++) {
      int fileIndex = index;
      try (InputStream input = openFile(fileNames.get(index))) {
        var lines = new LineReader(input, MAX_LINE_BYTES);
        ParallelCalls.runCalls(
            Thread.ofPlatform().name("import-", 0).daemon()::start,
            threadCount,
            threadCount,
            _ -> parseBatches(fileIndex, lines));
      }
      Map.Entry<StateLine.Origin, String> problem = problems.firstEntry();
      if (problem != null) {
        throw createLineFailure(problem.getKey(), problem.getValue());
      }
    }
    return new Counts(keyCount.sum(), timerCount.sum());
  }

  /** Returns the job time at which the savepoint continues (K6), once the files are read. */
  long getJobTimeMillis() {
    long jobMillis = maxJobMillis.get();
    return jobMillis == StateLine.NO_JOB_TIME ? getDefaultJobMillis() : jobMillis;
  }

  /** Returns the number of written keys whose TTL has passed at that time. */
  long getExpiredCount() {
    return expiredCount.sum();
  }

  @Override
  public void writeKeyGroup(int keyGroup, KeyGroupWriter writer) throws IOException {
    Map<StageKey, StateLine.Origin> originsByKey = new HashMap<>();
    spill.readRecords(
        keyGroup,
        input -> {
          StateLine line = StateLine.readFrom(input);
          if (line.timerDomain() == null) {
            checkUniqueKey(line, originsByKey);
          }
          try {
            writeLine(line, writer.getBuilder(stages.get(line.stageIndex()).name()));
          } catch (StateLimitException | IllegalArgumentException e) {
            throw createLineFailure(line.origin(), String.valueOf(e.getMessage()));
          }
        });
  }

  private static InputStream openFile(String name) {
    try {
      return name.equals("-") ? System.in : Files.newInputStream(Path.of(name));
    } catch (IOException e) {
      throw createReadFailure(name, e);
    }
  }

  private void parseBatches(int fileIndex, LineReader lines) throws IOException {
    var parser = new StateLineParser(stages, nowMillis);
    var record = new ByteWriter();
    for (List<Line> batch = readBatch(fileIndex, lines);
        !batch.isEmpty();
        batch = readBatch(fileIndex, lines)) {
      for (Line line : batch) {
        StateLine parsed;
        try {
          parsed = parser.parseLine(line.origin(), line.text()).orElse(null);
        } catch (DecodeException e) {
          problems.put(line.origin(), String.valueOf(e.getMessage()));
          return;
        }
        if (parsed != null) {
          countLine(parsed);
          record.reset();
          parsed.writeTo(record);
          spill.addRecord(KeyGroups.getKeyGroup(parsed.key()), record);
        }
      }
    }
  }

  /**
   * Returns no lines at the end, and after a problem. Earlier lines are still being parsed then.
   */
  private synchronized List<Line> readBatch(int fileIndex, LineReader lines) {
    List<Line> batch = new ArrayList<>();
    try {
      for (long sizeBytes = 0; sizeBytes < BATCH_BYTES && problems.isEmpty(); ) {
        LineReader.Line line = lines.readLine();
        if (line == null) {
          break;
        }
        var origin = new StateLine.Origin(fileIndex, line.number());
        if (line.text() == null) {
          problems.put(origin, "It exceeds the limit of %d MiB".formatted(MAX_LINE_BYTES >> 20));
        } else {
          batch.add(new Line(origin, line.text()));
          sizeBytes += line.text().length;
        }
      }
    } catch (IOException e) {
      throw createReadFailure(fileNames.get(fileIndex), e);
    }
    return batch;
  }

  private void countLine(StateLine line) {
    if (line.timerDomain() != null) {
      timerCount.increment();
    } else if (line.elements().length > 0) {
      keyCount.increment();
      if (line.jobTimeMillis() == StateLine.NO_JOB_TIME) {
        maxUpdateMillis.accumulate(line.timestamp());
      } else {
        maxJobMillis.accumulate(line.jobTimeMillis());
      }
    }
  }

  /**
   * Returns the job time of the lines without one. An export of release 0.3.0 has none, and its
   * timestamps trail the wall clock by an unknown time, so only the latest change is known to have
   * been reached.
   */
  private long getDefaultJobMillis() {
    long updateMillis = maxUpdateMillis.get();
    return updateMillis < StateLineParser.MIN_UPDATE_MILLIS
        ? nowMillis
        : Math.min(updateMillis, nowMillis);
  }

  /** Returns the timestamp at which the key has the same age in the savepoint as in its line. */
  private long convertTimestamp(StateLine line) {
    if (line.timestamp() == StateLine.NO_TIMESTAMP) {
      return getJobTimeMillis();
    }
    long lineJobMillis =
        line.jobTimeMillis() == StateLine.NO_JOB_TIME
            ? getDefaultJobMillis()
            : line.jobTimeMillis();
    return line.timestamp() + (getJobTimeMillis() - lineJobMillis);
  }

  private void checkUniqueKey(StateLine line, Map<StageKey, StateLine.Origin> originsByKey) {
    StateLine.Origin other =
        originsByKey.put(
            new StageKey(line.stageIndex(), ByteBuffer.wrap(line.key())), line.origin());
    if (other != null) {
      boolean isLater = line.origin().compareTo(other) > 0;
      throw createLineFailure(
          isLater ? line.origin() : other,
          "Key %s of stage '%s' already has its states in line %s. Put all states of a key on one line"
              .formatted(
                  DecodeException.quoteText(new String(line.key(), UTF_8)),
                  stages.get(line.stageIndex()).name(),
                  describeOrigin(isLater ? other : line.origin())));
    }
  }

  private void writeLine(StateLine line, KeyGroupBuilder builder) throws IOException {
    ImportedKey key = builder.beginKey(line.key());
    if (line.timerDomain() != null) {
      key.registerTimer(line.timerDomain(), line.timestamp());
    }
    long timestamp = convertTimestamp(line);
    Duration timeToLive = stages.get(line.stageIndex()).timeToLive();
    if (line.elements().length > 0
        && timeToLive != null
        && Duration.ofMillis(getJobTimeMillis() - timestamp).compareTo(timeToLive) >= 0) {
      expiredCount.increment();
    }
    var elements = new ByteReader(line.elements());
    for (int count = 1; elements.hasRemaining(); count++) {
      StateDescriptor state = stages.get(line.stageIndex()).states().get(elements.readVarInt());
      int length = elements.readVarInt();
      if (state instanceof ValueStateDescriptor<?> || state instanceof ListStateDescriptor<?>) {
        key.addEncoded(state, line.elements(), elements.skipBytes(length), length);
      } else {
        key.putEncoded(
            state, elements.readBytes(length), elements.readBytes(elements.readVarInt()));
      }
      if (count % MAX_ELEMENTS_PER_COMMIT == 0) {
        key.commit(line.version(), timestamp);
        key = builder.continueKey(line.key());
      }
    }
    key.commit(line.version(), timestamp);
  }

  private ConfigException createLineFailure(StateLine.Origin origin, String problem) {
    return new ConfigException(
        "Line %s is invalid: %s".formatted(describeOrigin(origin), SafeText.escapeLine(problem)));
  }

  private static ConfigException createReadFailure(String fileName, IOException failure) {
    return new ConfigException(
        "Cannot read --state %s: %s".formatted(fileName, Failures.describeFailure(failure)),
        failure);
  }

  private String describeOrigin(StateLine.Origin origin) {
    return "%d of --state %s".formatted(origin.lineNumber(), fileNames.get(origin.fileIndex()));
  }
}
