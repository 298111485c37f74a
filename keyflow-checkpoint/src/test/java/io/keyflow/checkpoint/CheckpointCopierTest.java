package io.keyflow.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckpointCopierTest {
  private final SimulatedStore source = new SimulatedStore();
  private final SimulatedStore target = new SimulatedStore();
  private CheckpointCopier copier;

  @BeforeEach
  void writeCheckpoint() throws IOException {
    SampleCheckpoint.writeCheckpoint(source);
    copier =
        new CheckpointCopier(
            source,
            new ManifestStore(source).readManifest(SampleCheckpoint.MANIFEST_NAME),
            Runnable::run,
            _ -> {});
  }

  @Test
  void copyHasTheStateAndPositionsButNoOutput() throws IOException {
    Manifest copy = copier.copyObjects(target, index -> "copy-" + index);
    new ManifestStore(target).writeManifest(SampleCheckpoint.MANIFEST_NAME, copy);

    assertThat(SampleCheckpoint.readContent(target))
        .isEqualTo(
            SampleCheckpoint.EXPECTED_CONTENT.stream()
                .filter(line -> !line.startsWith("alerts"))
                .toList());
  }

  @Test
  void keepsTheOrderOfObjectsThatAreCopiedConcurrently() throws IOException {
    Manifest manifest = new ManifestStore(source).readManifest(SampleCheckpoint.MANIFEST_NAME);
    var secondStart = new CompletableFuture<Boolean>().orTimeout(30, TimeUnit.SECONDS);

    Manifest copy =
        new CheckpointCopier(source, manifest, Thread.ofPlatform()::start, _ -> {})
            .copyObjects(
                target,
                index -> {
                  var _ = index == 0 ? secondStart.join() : secondStart.complete(true);
                  return "copy-" + index;
                });

    assertThat(copy).isEqualTo(copier.copyObjects(target, index -> "copy-" + index));
  }

  @Test
  void doesNotCommitACopyOfACorruptBlock() throws IOException {
    byte[] content = source.readObject(SampleCheckpoint.BASE_OBJECT_NAME);
    content[5] ^= 1;
    source.writeObject(SampleCheckpoint.BASE_OBJECT_NAME, content);

    assertThatThrownBy(() -> copier.copyObjects(target, index -> "copy-" + index))
        .hasMessageContainingAll("key group 7", "fails its checksum");
    assertThat(target.listAllObjects("")).isEmpty();
  }
}
