package io.keyflow.runtime.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;

/** Calls sched_getaffinity(2) and sched_setaffinity(2). */
final class LinuxCoreAffinity implements CoreAffinity {
  /** The size of {@code cpu_set_t}. With over 1,024 cores, both calls fail. */
  private static final int MASK_WORD_COUNT = 16;

  private static final int CURRENT_THREAD = 0;

  private final MethodHandle getAffinity = findFunction("sched_getaffinity");
  private final MethodHandle setAffinity = findFunction("sched_setaffinity");
  private final int processId = (int) ProcessHandle.current().pid();

  @Override
  public BitSet getProcessCores() {
    return callFunction(getAffinity, processId, new BitSet());
  }

  @Override
  public void setThreadCores(BitSet cores) {
    var _ = callFunction(setAffinity, CURRENT_THREAD, cores);
  }

  /** Returns the mask after the call, or no cores if the call has failed. */
  private static BitSet callFunction(MethodHandle function, int threadId, BitSet cores) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cores.toLongArray(), MASK_WORD_COUNT));
      long result =
          NativeFunctions.executeCall(
              () -> (int) function.invokeExact(threadId, mask.byteSize(), mask));
      return result == 0 ? BitSet.valueOf(mask.toArray(JAVA_LONG)) : new BitSet();
    }
  }

  private static MethodHandle findFunction(String name) {
    return NativeFunctions.linkFunction(name, JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
  }
}
