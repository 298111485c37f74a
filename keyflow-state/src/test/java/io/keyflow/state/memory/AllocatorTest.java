package io.keyflow.state.memory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AllocatorTest {
  @Test
  void chunksOfAllSizesNeverOverlap() {
    var random = new Random(1);
    var sizeByAddress = new TreeMap<Long, Long>();
    long allocatedBytes = Allocator.INSTANCE.getAllocatedBytes();

    for (int step = 0; step < 20_000; step++) {
      long size = 1 + random.nextLong(1L << random.nextInt(24));
      long address = Allocator.INSTANCE.allocateChunk(size);
      Map.Entry<Long, Long> previous = sizeByAddress.lowerEntry(address + size);
      assertThat(previous == null ? Memory.PAGE_BYTES : previous.getKey() + previous.getValue())
          .isLessThanOrEqualTo(address);
      sizeByAddress.put(address, size);
      if (sizeByAddress.size() > 200) {
        long freed = List.copyOf(sizeByAddress.keySet()).get(random.nextInt(200));
        Allocator.INSTANCE.freeChunk(freed, requireNonNull(sizeByAddress.remove(freed)));
      }
    }
    sizeByAddress.forEach(Allocator.INSTANCE::freeChunk);

    assertThat(Allocator.INSTANCE.getAllocatedBytes()).isEqualTo(allocatedBytes);
  }

  @Test
  void copyOutsideTheRangeOrTheArrayThrows() {
    assertThatThrownBy(() -> Memory.getBytes(-8, new byte[8], 0, 8))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(() -> Memory.getBytes(Memory.RANGE.byteSize() - 4, new byte[8], 0, 8))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(() -> Memory.getBytes(0, new byte[8], 4, 8))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }
}
