package io.keyflow.tests.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.keyflow.bench.nexmark.Digest;
import io.keyflow.bench.nexmark.NexmarkOracle;
import io.keyflow.bench.nexmark.ResultTable;
import io.keyflow.examples.nexmark.NexmarkJob;
import io.keyflow.testkit.JobHarness;
import io.keyflow.testkit.OutputRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares each Nexmark query with the oracle, on disordered input and across restores. */
class NexmarkJobTest {
  private static final int EVENT_COUNT = 6_000;
  private static final int RESTORE_INTERVAL = 1_500;
  private static final long EVENT_INTERVAL_MILLIS = 20;

  /** Shuffled blocks of 3 s stay within the job's allowed disorder. */
  private static final int SHUFFLED_BLOCK_SIZE = 150;

  /** A minute before the end of a day. */
  private static final long START_TIME = 1_704_153_540_000L;

  private static final List<String> EVENTS = generateEvents();
  private static final NexmarkOracle ORACLE = createOracle();

  static List<String> listQueries() {
    return List.of(
        "q0", "q1", "q2", "q3", "q4", "q5", "q7", "q8", "q11", "q12", "q17", "q18", "q19", "q20");
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void outputMatchesOracleOnlyWithEachRecordOnce(String query) {
    Digest expected = ORACLE.computeDigest(query);
    List<OutputRecord> output = runQuery(query);

    assertTrue(expected.rowCount() > 2, "expected several rows, found " + expected);
    assertEquals(expected, computeDigest(query, output));
    assertFalse(isAccepted(query, output.subList(0, output.size() - 1)), "the last record is lost");
    var duplicated = new ArrayList<>(output);
    duplicated.add(output.getLast());
    assertFalse(isAccepted(query, duplicated), "the last record is duplicated");
  }

  private static List<OutputRecord> runQuery(String query) {
    try (var harness = new JobHarness(new NexmarkJob(), Map.of("query", query))) {
      for (int index = 0; index < EVENTS.size(); index++) {
        harness.sendRecord("events", EVENTS.get(index));
        if ((index + 1) % RESTORE_INTERVAL == 0) {
          harness.restoreCheckpoint(harness.takeCheckpoint());
          harness.advanceTime(Duration.ofSeconds(10));
        }
      }
      assertEquals(List.of(), harness.getRejectedRecords());
      return harness.getOutput("results");
    }
  }

  private static boolean isAccepted(String query, List<OutputRecord> output) {
    try {
      return computeDigest(query, output).equals(ORACLE.computeDigest(query));
    } catch (IllegalStateException _) {
      return false;
    }
  }

  private static Digest computeDigest(String query, List<OutputRecord> output) {
    var table = new ResultTable(query);
    output.forEach(record -> table.applyRecord(record.value().getBytes(UTF_8)));
    return table.getDigest();
  }

  private static NexmarkOracle createOracle() {
    var partition = new NexmarkOracle.Partition();
    EVENTS.forEach(event -> partition.addRecord(event.getBytes(UTF_8)));
    return new NexmarkOracle(List.of(partition));
  }

  /** Of 20 events, the first is a person and the second an auction. Few prices cause many ties. */
  private static List<String> generateEvents() {
    var random = new Random(1);
    List<String> events = new ArrayList<>();
    for (int index = 0; index < EVENT_COUNT; index++) {
      long time = START_TIME + index * EVENT_INTERVAL_MILLIS;
      int latestId = index / 20;
      events.add(
          switch (index % 20) {
            case 0 ->
                """
                {"person":{"id":%d,"name":"name-%1$d","email_address":"","credit_card":"",
                "city":"city-%1$d","state":"%s","date_time":%d,"extra":""}}"""
                    .formatted(
                        latestId, List.of("OR", "ID", "CA", "WA").get(random.nextInt(4)), time);
            case 1 ->
                """
                {"auction":{"id":%d,"item_name":"item-%1$d","description":"","initial_bid":1,"reserve":2,
                "date_time":%d,"expires":%d,"seller":%d,"category":%d,"extra":""}}"""
                    .formatted(
                        latestId,
                        time,
                        time + 1 + random.nextInt(3_000),
                        latestId + random.nextInt(-9, 3),
                        random.nextInt(10, 13));
            default ->
                """
                {"bid":{"id":%d,"auction":%d,"bidder":%d,"price":%d,"date_time":%d,"extra":"bid-%1$d"}}"""
                    .formatted(
                        index,
                        latestId + random.nextInt(-9, 3),
                        random.nextInt(random.nextBoolean() ? 5 : 300),
                        (long) Math.pow(10, random.nextInt(8)) * random.nextInt(1, 4),
                        time);
          });
    }
    for (int start = 0; start < EVENT_COUNT; start += SHUFFLED_BLOCK_SIZE) {
      Collections.shuffle(events.subList(start, start + SHUFFLED_BLOCK_SIZE), random);
    }
    return events;
  }
}
