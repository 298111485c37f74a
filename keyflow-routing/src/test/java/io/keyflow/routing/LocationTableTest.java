package io.keyflow.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocationTableTest {
  private final LocationTable table =
      new LocationTable(
          "cluster",
          7,
          List.of(
              createWorker("middle", new KeyGroupRange(1, 9_000)),
              createWorker("empty"),
              createWorker(
                  "ends", new KeyGroupRange(9_000, KeyGroups.COUNT), new KeyGroupRange(0, 1))));

  @ParameterizedTest
  @CsvSource({"0, ends", "1, middle", "8999, middle", "9000, ends", "16383, ends"})
  void findsOwnerAtRangeBoundaries(int keyGroup, String expectedOwner) {
    assertThat(table.getOwner(keyGroup).name()).isEqualTo(expectedOwner);
  }

  @Test
  void decodesItsEncoding() {
    assertThat(LocationTable.decode(table.encode())).isEqualTo(table);
  }

  @Test
  void rejectsEveryTruncatedEncoding() {
    byte[] encoded = table.encode();
    for (int length = 0; length < encoded.length; length++) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> LocationTable.decode(truncated)).hasMessageContaining("truncated");
    }
  }

  @ParameterizedTest
  @CsvSource({"11, key group 10 has no owner", "9, key group 9 has several owners"})
  void rejectsGapsAndOverlaps(int secondStart, String expectedMessage) {
    var workers =
        List.of(
            createWorker("first", new KeyGroupRange(0, 10)),
            createWorker("second", new KeyGroupRange(secondStart, KeyGroups.COUNT)));

    assertThatThrownBy(() -> new LocationTable("cluster", 1, workers))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void mergesAdjacentRanges() {
    var ranges = List.of(new KeyGroupRange(8, 9), new KeyGroupRange(0, 2), new KeyGroupRange(2, 5));

    assertThat(KeyGroupRange.fromBitSet(KeyGroupRange.toBitSet(ranges)))
        .containsExactly(new KeyGroupRange(0, 5), new KeyGroupRange(8, 9));
  }

  private static WorkerLocation createWorker(String name, KeyGroupRange... ranges) {
    return new WorkerLocation(
        name,
        new Endpoint(name, 65_000),
        Endpoint.parse("[::1]:80"),
        List.of(ranges),
        ranges.length > 0);
  }
}
