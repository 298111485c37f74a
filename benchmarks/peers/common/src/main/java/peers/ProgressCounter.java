package peers;

import java.io.FileWriter;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts scans applied in this JVM and appends the total to the file peers.progressFile every 50
 * ms.
 */
public final class ProgressCounter {
  public static final LongAdder APPLIED_SCANS = new LongAdder();

  static {
    Thread thread = new Thread(ProgressCounter::writeProgress, "progress-writer");
    thread.setDaemon(true);
    thread.start();
  }

  private ProgressCounter() {}

  private static void writeProgress() {
    try (FileWriter writer = new FileWriter(System.getProperty("peers.progressFile"))) {
      while (true) {
        writer.write(APPLIED_SCANS.sum() + "\n");
        writer.flush();
        Thread.sleep(50);
      }
    } catch (IOException | InterruptedException exception) {
      throw new IllegalStateException("Cannot write peers.progressFile", exception);
    }
  }
}
