package io.keyflow.cli.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.operators.ImportedKey;
import io.keyflow.operators.KeyGroupBuilder;
import io.keyflow.routing.KeyGroups;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Receives the keys of one key group of a {@link SavepointImport}. Confined to one thread. */
public final class KeyGroupWriter implements AutoCloseable {
  private final int keyGroup;
  private final Function<String, KeyGroupBuilder> builderFactory;
  private final Map<String, KeyGroupBuilder> buildersByStage = new TreeMap<>();

  KeyGroupWriter(int keyGroup, Function<String, KeyGroupBuilder> builderFactory) {
    this.keyGroup = keyGroup;
    this.builderFactory = builderFactory;
  }

  /** Begins a key of this key group, once for each stage. Commit it before the next one begins. */
  public ImportedKey beginKey(String stage, String key) throws IOException {
    byte[] keyBytes = key.getBytes(UTF_8);
    if (KeyGroups.getKeyGroup(keyBytes) != keyGroup) {
      throw new IllegalArgumentException(
          "Key '%s' is in key group %d, expected %d"
              .formatted(key, KeyGroups.getKeyGroup(keyBytes), keyGroup));
    }
    return getBuilder(stage).beginKey(keyBytes);
  }

  KeyGroupBuilder getBuilder(String stage) {
    return buildersByStage.computeIfAbsent(stage, builderFactory);
  }

  Map<String, KeyGroupBuilder> getBuildersByStage() {
    return buildersByStage;
  }

  @Override
  public void close() {
    buildersByStage.values().forEach(KeyGroupBuilder::close);
  }
}
