package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.bordermine.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Runs commands as child processes. */
public final class Commands {
  /** The checkout. */
  public static final Path ROOT = Path.of(System.getProperty("bordermine.root", "."));

  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private Commands() {}

  /** A finished command. */
  public record Result(int exitStatus, String stdout, String stderr) {
    /** Fails unless the exit status is 0, and returns stdout. */
    public String assertSuccess() {
      assertEquals(0, exitStatus, stdout + stderr);
      return stdout;
    }

    public void assertFailure(int expectedStatus, String expectedMessagePart) {
      assertEquals(expectedStatus, exitStatus, stderr);
      assertTrue(stderr.contains(expectedMessagePart), stderr);
    }
  }

  /**
   * Splits {@code arguments} at {@code |}, and connects every command but {@code mine} to a
   * deployment.
   */
  static Result runWithAdministratorToken(Path deploymentDirectory, String arguments)
      throws IOException, InterruptedException {
    String connection =
        "|--cluster=%s|--token-file=%<s/tokens/administrator.token".formatted(deploymentDirectory);
    return runBordermine(
        (Object[]) (arguments + (arguments.startsWith("mine") ? "" : connection)).split("\\|", -1));
  }

  /** Runs the command line of the classes under test. */
  public static Result runBordermine(Object... arguments) throws IOException, InterruptedException {
    List<String> command = LocalCluster.createJavaCommand("-XX:+UseSerialGC");
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    return runProcess(new ProcessBuilder(command));
  }

  public static Result runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Path stdout = Files.createTempFile("stdout", null);
    Path stderr = Files.createTempFile("stderr", null);
    Process process =
        builder.redirectOutput(stdout.toFile()).redirectError(stderr.toFile()).start();
    try {
      process.getOutputStream().close();
      if (!process.waitFor(TIMEOUT)) {
        String output = Files.readString(stderr) + Files.readString(stdout);
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        fail(builder.command() + " exceeded " + TIMEOUT + ": " + output);
      }
      return new Result(process.exitValue(), Files.readString(stdout), Files.readString(stderr));
    } finally {
      process.destroyForcibly();
      Files.delete(stdout);
      Files.delete(stderr);
    }
  }
}
