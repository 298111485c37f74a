package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import org.junit.jupiter.api.Test;

class FailingCodecTest {
  record Unencodable(String first, String second) {
    @Override
    public String second() {
      throw new AssertionError(second);
    }
  }

  @Test
  void caughtErrorOfCodecLeavesNoPartialElement() {
    try (var test = new TestStore(1)) {
      KeyTransaction transaction = test.beginTransaction("key");
      transaction.addElement(TestStore.LIST, Codecs.STRING, "before");
      var value = new Unencodable("x".repeat(1000), "invalid value");
      assertThatThrownBy(
              () -> transaction.addElement(TestStore.LIST, Codecs.of(Unencodable.class), value))
          .hasMessage("invalid value");
      transaction.addElement(TestStore.LIST, Codecs.STRING, "after");
      transaction.commit(0);

      assertThat(TestStore.decodeStrings(test.beginTransaction("key").readElements(TestStore.LIST)))
          .containsExactly("before", "after");
    }
  }
}
