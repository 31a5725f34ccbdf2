package io.bordermine.runtime.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Sets the scheduling parameters of single threads on Linux, where HotSpot ignores {@link
 * Thread#setPriority}. New threads inherit them. Refusals are ignored: they affect only latency.
 */
final class ThreadScheduling {
  static final int CURRENT_THREAD_ID = 0;

  private static final boolean SUPPORTED = System.getProperty("os.name").equals("Linux");
  private static final int PRIO_PROCESS = 0;

  // See sched_setattr(2), for which older C libraries have no function.
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);
  private static final int SCHED_ATTR_SIZE = 48;
  private static final int SCHED_NICE_OFFSET = 16;
  private static final int SCHED_RUNTIME_OFFSET = 24;

  /** Linked at the first use, which happens only on Linux. */
  private static final class Functions {
    static final MethodHandle GET_PRIORITY =
        findFunction("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    static final MethodHandle SET_PRIORITY =
        findFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  }

  private ThreadScheduling() {}

  /** Returns the kernel's ids of the threads whose name starts with one of {@code prefixes}. */
  static List<Integer> findThreads(String... prefixes) throws IOException {
    if (!SUPPORTED) {
      return List.of();
    }
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads
          .filter(thread -> Stream.of(prefixes).anyMatch(readName(thread)::startsWith))
          .map(thread -> Integer.valueOf(thread.getFileName().toString()))
          .toList();
    }
  }

  private static String readName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException e) {
      return ""; // The thread has ended.
    }
  }

  /**
   * Adds {@code increment} to the niceness of the process, whatever the thread has inherited. Each
   * unit leaves the thread 80% of its weight.
   */
  static void increaseNiceness(int threadId, int increment) {
    if (SUPPORTED) {
      int niceness = getNiceness((int) ProcessHandle.current().pid()) + increment;
      callFunction(Functions.SET_PRIORITY, PRIO_PROCESS, threadId, niceness);
    }
  }

  /** From Linux 6.12 on, a thread that wakes up preempts threads with a longer {@code slice}. */
  static void setTimeSlice(int threadId, Duration slice) {
    Long systemCall = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (systemCall == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_SIZE, Long.BYTES);
      attributes.set(JAVA_INT, 0, SCHED_ATTR_SIZE);
      attributes.set(JAVA_INT, SCHED_NICE_OFFSET, getNiceness(threadId));
      attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, slice.toNanos());
      var descriptor = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT);
      var function = findFunction("syscall", descriptor, Linker.Option.firstVariadicArg(1));
      callFunction(function, systemCall, threadId, attributes, 0);
    }
  }

  private static int getNiceness(int threadId) {
    return (int) callFunction(Functions.GET_PRIORITY, PRIO_PROCESS, threadId);
  }

  private static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }

  private static Object callFunction(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C function " + function, e);
    }
  }
}
