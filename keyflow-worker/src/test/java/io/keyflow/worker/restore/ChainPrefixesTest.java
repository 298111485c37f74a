package io.keyflow.worker.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.CheckpointReader.ChainLink;
import io.keyflow.protocol.manifest.CheckpointObject;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** K12. Each letter is an object with a block of key group 0. */
class ChainPrefixesTest {
  @ParameterizedTest
  @CsvSource({
    "abcd, ab, cd, false",
    "ab, ab, '', false",
    "ab, '', ab, false",
    "cd, ab, cd, true",
    "abc, ac, abc, true",
    "abc, bc, abc, true",
    "ab, abc, ab, true",
    "abd, abc, abd, true",
    "'', a, '', true"
  })
  void skipsTheAppliedBlocksOnlyIfTheChainStartsWithExactlyThose(
      String needed, String applied, String remaining, boolean isDiverged) {
    List<ChainLink> links = createChain(needed);

    BitSet diverged = ChainPrefixes.removePrefixes(links, createChain(applied));

    assertThat(diverged.get(0)).isEqualTo(isDiverged);
    assertThat(
            links.stream()
                .filter(link -> link.keyGroups().get(0))
                .map(link -> link.object().getName())
                .collect(Collectors.joining()))
        .isEqualTo(remaining);
  }

  private static List<ChainLink> createChain(String names) {
    return names
        .chars()
        .mapToObj(
            name ->
                new ChainLink(
                    CheckpointObject.newBuilder().setName(Character.toString(name)).build(),
                    BitSet.valueOf(new long[] {1})))
        .toList();
  }
}
