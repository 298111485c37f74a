package io.keyflow.routing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyGroupsTest {
  @ParameterizedTest
  @CsvSource({"123456789, 12739", "foo, 12182", "bar, 5061", "'', 0"})
  void matchesKnownRedisSlots(String key, int expectedSlot) {
    assertThat(KeyGroups.getKeyGroup(key)).isEqualTo(expectedSlot);
  }

  @ParameterizedTest
  @CsvSource({
    "{user1000}.following, user1000",
    "foo{}{bar}, foo{}{bar}",
    "foo{{bar}}zap, {bar",
    "foo{bar}{zap}, bar",
    "a-long-prefix}{unclosed, a-long-prefix}{unclosed"
  })
  void hashesOnlyTheFirstNonEmptyTag(String key, String hashedPart) {
    assertThat(KeyGroups.getKeyGroup(key))
        .isEqualTo(computeSlotBitwise(hashedPart.getBytes(UTF_8)));
  }

  @Test
  void matchesBitwiseCrcAtEveryOffsetAndLength() {
    var random = new Random(1);
    byte[] bytes = new byte[200];
    for (int iteration = 0; iteration < 20_000; iteration++) {
      random.nextBytes(bytes);
      int offset = random.nextInt(20);
      int length = random.nextInt(160);
      String key = new String(bytes, offset, length, ISO_8859_1);
      int open = key.indexOf('{');
      int close = key.indexOf('}', open + 1);
      String hashedPart = (open >= 0 && close > open + 1) ? key.substring(open + 1, close) : key;

      assertThat(KeyGroups.getKeyGroup(bytes, offset, length))
          .isEqualTo(computeSlotBitwise(hashedPart.getBytes(ISO_8859_1)));
    }
  }

  private static int computeSlotBitwise(byte[] bytes) {
    int crc = 0;
    for (byte value : bytes) {
      crc ^= (value & 0xFF) << 8;
      for (int bit = 0; bit < 8; bit++) {
        crc = (crc << 1) ^ ((crc & 0x8000) == 0 ? 0 : 0x1021);
      }
    }
    return crc & 0x3FFF;
  }
}
