package io.keyflow.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryBatchTest {
  @ParameterizedTest
  @CsvSource({"200, 32000", "50000, 100"})
  void retainsLittleMemoryOfRemovedQueries(int queryCount, int keyLength) {
    var batch = new QueryBatch();
    ByteBuf key = Unpooled.wrappedBuffer(new byte[keyLength]);
    for (int index = 0; index < queryCount; index++) {
      batch.addQuery().setTarget(0, key, 0, keyLength);
    }

    batch.truncate(1);

    assertThat(batch.getQuery(0).getKeyLength()).isEqualTo(keyLength);
    long retainedBytes = 0;
    for (int index = 0; index < queryCount; index++) {
      retainedBytes += batch.addQuery().getKey().length;
    }
    assertThat(retainedBytes).isLessThan(1 << 20);
  }
}
