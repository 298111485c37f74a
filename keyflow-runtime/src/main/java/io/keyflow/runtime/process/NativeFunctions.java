package io.keyflow.runtime.process;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Links and calls functions of the C library. */
final class NativeFunctions {
  interface SystemCall {
    long execute() throws Throwable;
  }

  private NativeFunctions() {}

  static boolean isLinux() {
    return "Linux".equals(System.getProperty("os.name"));
  }

  static long executeOrThrow(String name, SystemCall call) {
    long result = executeCall(call);
    if (result < 0) {
      throw new IllegalStateException("The system call " + name + " failed");
    }
    return result;
  }

  static long executeCall(SystemCall call) {
    try {
      return call.execute();
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError("A native function threw a checked exception", e);
    }
  }

  @SuppressWarnings("restricted")
  static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }
}
