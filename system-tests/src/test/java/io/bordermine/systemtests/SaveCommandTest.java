package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A command that fails replaces neither a saved result nor its output file. */
@Timeout(300)
@Tag("slow")
final class SaveCommandTest {
  private final Path directory;
  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final BordermineClient client;
  private final JsonNode original;

  SaveCommandTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    // A save needs a site that takes writes, also while the first one is off.
    cluster = ClusterFixture.startCluster(directory, "--sites=2", "--no-count-ahead");
    client = cluster.createClient();
    // The 15 items have 14 million rules.
    String text = "tea\n".repeat(1000) + "a b c d e f g h i j k l m n o\n".repeat(2);
    client.insertBatch("site-000", "batch", null, RequestBody.ofText(text.getBytes(UTF_8)));
    runCommand("query --min-count 500 --save report").assertSuccess();
    original = getSavedResult("report");
  }

  private JsonNode getSavedResult(String name) {
    return client.getSavedResults().getEntry(name);
  }

  private Commands.Result runCommand(String line) throws Exception {
    return cluster.runCommand(line.split(" "));
  }

  @Test
  void outputFileAndSavedResultAreReplacedOnlyTogether() throws Exception {
    String command = "query --min-count 600 --save report --output ";
    runCommand(command + directory.resolve("absent/rows.csv") + " --replace")
        .assertFailure(2, "cannot write");
    runCommand(command + directory + " --replace").assertFailure(2, "cannot write");
    runCommand(command + directory.resolve("rows.xlsx") + " --replace")
        .assertFailure(2, "unsupported format");
    assertEquals(original, getSavedResult("report"));

    Path file = Files.writeString(directory.resolve("rows.ndjson"), "earlier");
    runCommand(command + file).assertFailure(2, "exists");
    assertEquals("earlier", Files.readString(file));

    runCommand(command + file + " --replace --metadata").assertSuccess();
    JsonNode replacement = getSavedResult("report");
    assertEquals(600, replacement.path("minCount").asInt());
    assertTrue(Files.readString(file).contains(replacement.path("resultId").asString()));
  }

  @Test
  void refusedRulesReplaceNothing() throws Exception {
    runCommand("rules --min-count 2 --min-confidence 0 --save report --replace")
        .assertFailure(3, "rules");
    assertEquals(original, getSavedResult("report"));
  }

  @Test
  void boundsOfAFailedQueryAreSavedOnlyUnderAnUnusedName() throws Exception {
    cluster.killProcess("site-000-primary");
    cluster.killProcess("site-000-replica");
    String command =
        "query --min-count 600 --allow-lag none --timeout-seconds 5 --allow-approximate --replace --save ";
    Commands.Result result = runCommand(command + "report");
    assertEquals(original, getSavedResult("report"));
    result.assertFailure(3, "not saved");
    assertTrue(result.stdout().contains("tea"), result.stdout());

    runCommand(command + "bounds").assertFailure(3, "saved as 'bounds'");
    assertEquals("approximate", getSavedResult("bounds").path("status").asString());
  }
}
