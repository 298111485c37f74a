package io.keyflow.worker.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
class ProcessLocksTest {
  private static final long PARENT_INCARNATION = 1;
  private static final long CHILD_INCARNATION = 2;

  @Test
  void provesDeathOnlyAfterTheProcessHasEnded(@TempDir(factory = SharedMemory.class) Path directory)
      throws Exception {
    try (ProcessLocks locks = ProcessLocks.acquireLock(directory, PARENT_INCARNATION)) {
      assertThat(locks.isProvablyDead(CHILD_INCARNATION)).as("unknown").isFalse();
      assertThat(locks.isProvablyDead(PARENT_INCARNATION)).as("in this JVM").isFalse();
      Process child =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  Child.class.getName(),
                  directory.toString())
              .start();
      try {
        assertThat(child.inputReader().readLine())
            .as("after a probe from its own JVM")
            .isEqualTo("parent is dead: false");
        assertThat(locks.isProvablyDead(CHILD_INCARNATION)).as("running").isFalse();

        assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + child.pid()).start().waitFor())
            .isZero();
        assertThat(locks.isProvablyDead(CHILD_INCARNATION)).as("paused").isFalse();
      } finally {
        child.destroyForcibly().waitFor();
      }
      assertThat(locks.isProvablyDead(CHILD_INCARNATION)).as("killed").isTrue();
    }
  }

  @Test
  void rejectsADirectoryThatOtherUsersCanWrite(
      @TempDir(factory = SharedMemory.class) Path directory) throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThatThrownBy(() -> ProcessLocks.acquireLock(directory, PARENT_INCARNATION))
        .hasMessageContaining("rwxrwxrwx");
    assertThat(directory).isEmptyDirectory();
  }

  static final class SharedMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "keyflow-test");
    }
  }

  /** Holds a lock until it is killed or its standard input closes. */
  static final class Child {
    private Child() {}

    static void main(String[] arguments) throws IOException {
      try (ProcessLocks locks =
          ProcessLocks.acquireLock(Path.of(arguments[0]), CHILD_INCARNATION)) {
        System.out.println("parent is dead: " + locks.isProvablyDead(PARENT_INCARNATION));
        System.in.readAllBytes();
      }
    }
  }
}
