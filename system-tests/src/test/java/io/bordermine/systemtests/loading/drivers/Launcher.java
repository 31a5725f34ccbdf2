package io.bordermine.systemtests.loading.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.cli.Main;
import io.bordermine.systemtests.Commands;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs command lines concurrently in this JVM, which saves its start, or with the launcher that the
 * property {@code loading.launcher} names.
 */
public final class Launcher implements AutoCloseable {
  public static final @Nullable String SCRIPT = System.getProperty("loading.launcher");

  private final ThreadOutput stdout = new ThreadOutput(System.out);
  private final ThreadOutput stderr = new ThreadOutput(System.err);

  public Launcher() {
    System.setOut(new PrintStream(stdout, true, UTF_8));
    System.setErr(new PrintStream(stderr, true, UTF_8));
  }

  /** Runs a command line in its own process. */
  public static Commands.Result runProcess(List<String> arguments)
      throws IOException, InterruptedException {
    return SCRIPT == null
        ? Commands.runBordermine(arguments.toArray())
        : Commands.runProcess(
            new ProcessBuilder(Stream.concat(Stream.of(SCRIPT), arguments.stream()).toList()));
  }

  Commands.Result runCommand(List<String> arguments) throws IOException, InterruptedException {
    if (SCRIPT != null) {
      return runProcess(arguments);
    }
    var output = new ByteArrayOutputStream();
    var errors = new ByteArrayOutputStream();
    stdout.target.set(output);
    stderr.target.set(errors);
    try {
      int exitStatus = Main.runCommand(arguments.toArray(String[]::new));
      return new Commands.Result(exitStatus, output.toString(UTF_8), errors.toString(UTF_8));
    } finally {
      stdout.target.remove();
      stderr.target.remove();
    }
  }

  @Override
  public void close() {
    System.setOut(stdout.original);
    System.setErr(stderr.original);
  }

  /** Writes to the target of the current thread, or of the thread that has started it. */
  private static final class ThreadOutput extends OutputStream {
    private final PrintStream original;

    @SuppressWarnings("ThreadLocalUsage") // Each of the two streams has its own targets.
    private final InheritableThreadLocal<OutputStream> target = new InheritableThreadLocal<>();

    ThreadOutput(PrintStream original) {
      this.original = original;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      (target.get() == null ? original : target.get()).write(bytes, offset, length);
    }
  }
}
