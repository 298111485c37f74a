package io.keyflow.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.keyflow.query.StarvationDetector.SchedulerTimes;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the current thread's statistics. See Documentation/scheduler/sched-stats.rst of Linux. */
final class SchedulerStatistics {
  private static final int MAX_LINE_BYTES = 64;

  /** Opening the file costs several times as much as reading it, so it stays open. */
  private static final FastThreadLocal<@Nullable RandomAccessFile> FILE =
      new FastThreadLocal<@Nullable RandomAccessFile>() {
        @Override
        protected void onRemoval(@Nullable RandomAccessFile file) throws IOException {
          if (file != null) {
            file.close();
          }
        }
      };

  private SchedulerStatistics() {}

  /** Returns nothing on another system than Linux, or without a free file descriptor. */
  static Optional<SchedulerTimes> readTimes() {
    try {
      RandomAccessFile file = FILE.get();
      if (file == null) {
        file = new RandomAccessFile("/proc/thread-self/schedstat", "r");
        FILE.set(file);
      }
      byte[] bytes = new byte[MAX_LINE_BYTES];
      file.seek(0);
      String[] fields = new String(bytes, 0, file.read(bytes), ISO_8859_1).split(" ", -1);
      return Optional.of(new SchedulerTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
