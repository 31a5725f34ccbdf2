package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.cli.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell blocks of the tutorial, and compares standard output with its text blocks. */
@Tag("slow")
@Tag("large-data")
final class TutorialTest {
  @TempDir Path directory;

  @Test
  void commandsPrintTheDocumentedOutput() throws Exception {
    String page = Files.readString(Commands.ROOT.resolve("docs/tutorial.md"));
    try (PortRange ports = PortRange.reservePorts()) {
      // The launcher would rebuild the classes that other tests are running.
      String script =
          String.join("", findBlocks(page, "sh"))
              .replace("bin/bordermine", "\"$@\"")
              .replace("$(mktemp -d)", "\"$0\"")
              .replace("cluster start", "cluster start --base-port " + ports.getBasePort());
      List<String> command = new ArrayList<>(List.of("bash", "-euc", script, directory.toString()));
      command.addAll(LocalCluster.createJavaCommand("-XX:+UseSerialGC"));
      String output =
          Commands.runProcess(new ProcessBuilder(command).directory(Commands.ROOT.toFile()))
              .assertSuccess();
      assertFalse(findBlocks(page, "text").isEmpty());
      for (String expected : findBlocks(page, "text")) {
        assertTrue(output.contains(expected), "expected:\n" + expected + "in:\n" + output);
      }
    } finally {
      Commands.runBordermine("cluster", "stop", "--data-dir", directory);
    }
  }

  private static List<String> findBlocks(String page, String language) {
    return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
        .matcher(page)
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
