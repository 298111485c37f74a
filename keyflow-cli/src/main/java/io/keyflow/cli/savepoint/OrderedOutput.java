package io.keyflow.cli.savepoint;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;

/**
 * Writes numbered parts in order, while several threads produce them. A part is buffered up to a
 * limit, and then waits for the earlier ones. Thread-safe.
 */
final class OrderedOutput {
  private static final int MAX_BUFFERED_BYTES = 32 << 20;

  private final OutputStream output;
  private int currentIndex;

  OrderedOutput(OutputStream output) {
    this.output = output;
  }

  /** Each index from 0 on must be opened and closed once, by one thread. */
  OutputStream openPart(int index) {
    return new OutputStream() {
      private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

      @Override
      public void write(int value) {
        buffer.write(value);
      }

      @Override
      public void write(byte[] array, int offset, int length) throws IOException {
        buffer.write(array, offset, length);
        if (buffer.size() >= MAX_BUFFERED_BYTES) {
          flush();
        }
      }

      @Override
      public void flush() throws IOException {
        waitForIndex(index);
        buffer.writeTo(output);
        buffer.reset();
      }

      @Override
      public void close() throws IOException {
        try {
          flush();
        } finally {
          advanceIndex();
        }
      }
    };
  }

  private synchronized void waitForIndex(int index) throws InterruptedIOException {
    try {
      while (currentIndex < index) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The export was interrupted");
    }
  }

  private synchronized void advanceIndex() {
    currentIndex++;
    notifyAll();
  }
}
