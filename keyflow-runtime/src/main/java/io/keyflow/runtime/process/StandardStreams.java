package io.keyflow.runtime.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;

/**
 * Keeps a stalled reader of a node's output from blocking any thread (S1). Code that halts the
 * process calls {@code System.err.close()} first, which waits briefly for the queued lines.
 */
public final class StandardStreams {
  private static final NonBlockingOutputStream OUTPUT =
      new NonBlockingOutputStream("stdout", new FileOutputStream(FileDescriptor.out));
  private static final NonBlockingOutputStream ERROR =
      new NonBlockingOutputStream("stderr", new FileOutputStream(FileDescriptor.err));

  private StandardStreams() {}

  /** Replaces {@code System.out} and {@code System.err}, which loggers and jobs write to. */
  public static void installNonBlockingStreams() {
    System.setOut(new PrintStream(OUTPUT, false, UTF_8));
    System.setErr(new PrintStream(ERROR, false, UTF_8));
  }

  /** Waits briefly for the queued output. A shutdown hook calls it after its last line. */
  public static void waitUntilWritten() {
    ERROR.close();
    OUTPUT.close();
  }
}
