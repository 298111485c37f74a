package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which keys must wait for the replay (R4). */
class RolledBackKeysTest {
  private static final List<String> KEYS = List.of("a", "b", "c", "d", "absent");

  @AutoClose private final TestStore test = new TestStore(2);
  private final KeyReader reader = test.store.createReader();

  @BeforeEach
  void checkpointKeys() {
    KEYS.subList(0, 4).forEach(key -> test.addElement(key, TestStore.LIST, "first"));
    test.runCheckpoint();
    test.store.finishReplay();
  }

  @Test
  void includesChangedCreatedAndRemovedKeys() {
    test.addElement("a", TestStore.LIST, "second");
    test.updateKey("b", transaction -> transaction.clearElements(TestStore.LIST));
    test.passBarrier();
    test.updateKey(
        "c",
        transaction ->
            transaction.putMapEntry(
                TestStore.MAP, TestStore.encodeMapKey("k"), Codecs.STRING, "v"));
    test.addElement("absent", TestStore.LIST, "first");
    test.updateKey("d", transaction -> transaction.registerTimer(0, 7));

    test.recoverState();

    assertThat(listRolledBackKeys()).containsExactly("a", "b", "c", "absent");
  }

  @Test
  void keepsKeysAcrossRollbacksUntilTheReplayEnds() {
    test.addElement("a", TestStore.LIST, "second");
    test.recoverState();
    test.addElement("b", TestStore.LIST, "second");
    test.runCheckpoint();
    test.addElement("c", TestStore.LIST, "second");
    test.recoverState();
    assertThat(listRolledBackKeys()).containsExactly("a", "c");

    test.store.finishReplay();

    assertThat(listRolledBackKeys()).isEmpty();
  }

  @Test
  void includesKeysThatHadExpiredWithoutARemoval() {
    KeyTransaction transaction = test.beginTransaction("b");
    transaction.addElement(TestStore.LIST, Codecs.STRING, "second");
    transaction.commit(1);
    test.runCheckpoint();
    test.store.advanceSourceTime(TestStore.TTL_MILLIS);

    test.recoverState();
    test.recoverState();

    assertThat(listRolledBackKeys()).containsExactly("a", "c", "d");
  }

  @Test
  void includesKeysThatAreOrWereHeld() {
    test.store
        .getHeldEntries()
        .writeHeader(new GroupedKey(test.getKeyGroup("a"), "a"), new byte[1]);
    test.runCheckpoint();
    test.store
        .getHeldEntries()
        .writeHeader(new GroupedKey(test.getKeyGroup("b"), "b"), new byte[1]);

    test.recoverState();

    assertThat(listRolledBackKeys()).containsExactly("a", "b");
  }

  @Test
  void includesAllKeysOfAMissingOrAdoptedKeyGroup() {
    test.store.dropKeyGroup(0);
    assertThat(listRolledBackKeys()).isEqualTo(listKeysOfFirstGroup());

    test.recoverState();

    assertThat(listRolledBackKeys()).isEqualTo(listKeysOfFirstGroup());
  }

  @Test
  void includesAllKeysOfAKeyGroupThatReturnsFromAHandoff() {
    test.passBarrier();
    test.store.retireKeyGroup(0, 2);

    assertThat(test.store.rollBack(1, 1)).isTrue();

    assertThat(test.store.hasKeyGroup(0)).isTrue();
    assertThat(listRolledBackKeys()).isEqualTo(listKeysOfFirstGroup());
  }

  @Test
  void distinguishesManyKeys() {
    IntStream.range(0, 20_000)
        .forEach(index -> test.addElement("changed-" + index, TestStore.LIST, "x"));

    test.recoverState();

    assertThat(IntStream.range(0, 20_000)).allMatch(index -> isRolledBack("changed-" + index));
    assertThat(IntStream.range(0, 20_000).filter(index -> isRolledBack("other-" + index)))
        .hasSizeLessThan(20);
  }

  private List<String> listKeysOfFirstGroup() {
    return KEYS.stream().filter(key -> test.getKeyGroup(key) == 0).toList();
  }

  private List<String> listRolledBackKeys() {
    return KEYS.stream().filter(this::isRolledBack).toList();
  }

  private boolean isRolledBack(String key) {
    byte[] bytes = key.getBytes(UTF_8);
    return reader.isRolledBack(test.getKeyGroup(key), bytes, bytes.length);
  }
}
