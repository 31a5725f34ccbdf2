package io.bordermine.systemtests.console;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.Commands;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs files of {@code console/test} in Chromium, against one cluster that requires tokens. Each
 * file is one test, with its own timeout.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ConsoleFixture {
  private static final Path CONSOLE_DIRECTORY = Commands.ROOT.resolve("console");
  private static final String HOST_LIST =
      """
      coordinator 127.0.0.1 127.0.0.1 127.0.0.1
      site north 127.0.0.1 127.0.0.1 127.0.0.1
      site south 127.0.0.1 127.0.0.1
      """;

  private ClusterFixture cluster;
  private Path deploymentDirectory;
  private Path chromium;

  /** Returns the names of the files that this class runs, without {@code .test.js}. */
  abstract List<String> listTestFiles() throws IOException;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    requireNodeModules();
    chromium = findChromium();
    deploymentDirectory = directory;
    cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
  }

  @AfterAll
  void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest
  @MethodSource("listTestFiles")
  void passesInChromium(String name) throws Exception {
    ProcessBuilder command = createNpmCommand("test");
    command.command().add("test/" + name + ".test.js");
    command.environment().put("CHROMIUM", chromium.toString());
    command.environment().put("CLUSTER_FILE", cluster.getClusterFile().toString());
    command.environment().put("TOKEN_DIRECTORY", deploymentDirectory + "/tokens");
    command.environment().put("NODE_EXTRA_CA_CERTS", deploymentDirectory + "/credentials/ca.pem");
    Commands.runProcess(command).assertSuccess();
  }

  static List<String> listAllTestFiles() throws IOException {
    try (Stream<Path> files = Files.list(CONSOLE_DIRECTORY.resolve("test"))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(".test.js"))
          .map(name -> name.replace(".test.js", ""))
          .sorted()
          .toList();
    }
  }

  static ProcessBuilder createNpmCommand(String script) {
    requireNodeModules();
    return new ProcessBuilder("npm", "run", script, "--").directory(CONSOLE_DIRECTORY.toFile());
  }

  private static void requireNodeModules() {
    skipUnless(Files.exists(CONSOLE_DIRECTORY.resolve("node_modules")), "run 'npm ci' in console/");
  }

  private static Path findChromium() {
    String executable = System.getenv().getOrDefault("CHROMIUM", "chromium");
    Optional<Path> file =
        Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
            .map(entry -> Path.of(entry).resolve(executable))
            .filter(Files::isExecutable)
            .findFirst();
    skipUnless(file.isPresent(), "install chromium, or set CHROMIUM to its path");
    return file.orElseThrow();
  }

  /** In CI a missing tool fails the test instead. */
  private static void skipUnless(boolean installed, String remedy) {
    if (!installed) {
      System.err.println("The console tests cannot run: " + remedy);
    }
    assumeTrue(installed || System.getenv("CI") != null, remedy);
  }
}
