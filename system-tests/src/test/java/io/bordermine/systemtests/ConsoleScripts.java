package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Runs the web console's linters, and its browser tests against a cluster that requires tokens. */
final class ConsoleScripts {
  private static final Path CONSOLE_DIRECTORY = Commands.ROOT.resolve("console");

  private ConsoleScripts() {}

  /** In CI a missing tool fails the test instead. */
  private static void skipUnless(boolean installed, String remedy) {
    if (!installed) {
      System.err.println("The console tests cannot run: " + remedy);
    }
    assumeTrue(installed || System.getenv("CI") != null, remedy);
  }

  /** These pause or kill processes, and take as long as all other files together. */
  private static final Set<String> FAULT_TEST_FILES =
      Set.of("absent-sites.test.js", "outages.test.js");

  static ProcessBuilder createNpmCommand(String script) {
    skipUnless(Files.exists(CONSOLE_DIRECTORY.resolve("node_modules")), "run 'npm ci' in console/");
    return new ProcessBuilder("npm", "run", script, "--").directory(CONSOLE_DIRECTORY.toFile());
  }

  static void runBrowserTests(boolean withFaults, Path directory) throws Exception {
    ProcessBuilder command = createNpmCommand("test");
    try (Stream<Path> files = Files.list(CONSOLE_DIRECTORY.resolve("test"))) {
      files
          .map(file -> file.getFileName().toString())
          .filter(
              name -> name.endsWith(".test.js") && FAULT_TEST_FILES.contains(name) == withFaults)
          .sorted()
          .forEach(name -> command.command().add("test/" + name));
    }
    String executable = System.getenv().getOrDefault("CHROMIUM", "chromium");
    Optional<Path> chromium =
        Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
            .map(entry -> Path.of(entry).resolve(executable))
            .filter(Files::isExecutable)
            .findFirst();
    skipUnless(chromium.isPresent(), "install chromium, or set CHROMIUM to its path");
    String hostList =
        """
        coordinator 127.0.0.1 127.0.0.1 127.0.0.1
        site north 127.0.0.1 127.0.0.1 127.0.0.1
        site south 127.0.0.1 127.0.0.1
        """;
    try (var cluster = ClusterFixture.startDeployment(directory, hostList)) {
      command.environment().put("CHROMIUM", chromium.orElseThrow().toString());
      command.environment().put("CLUSTER_FILE", cluster.getClusterFile().toString());
      command.environment().put("TOKEN_DIRECTORY", directory.resolve("tokens").toString());
      command.environment().put("NODE_EXTRA_CA_CERTS", directory + "/credentials/ca.pem");
      Commands.runProcess(command).assertSuccess();
    }
  }
}
