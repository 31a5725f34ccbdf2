package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command either does what its arguments say, or names the one that is ambiguous. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
@Tag("slow")
final class CommandArgumentsTest {
  @AutoClose private final ClusterFixture cluster;
  private final Path file;

  CommandArgumentsTest(@TempDir Path directory) throws Exception {
    cluster =
        ClusterFixture.startCluster(
            directory, "--sites=2", "--site-processes=2", "--no-count-ahead");
    file = Files.writeString(directory.resolve("baskets.dat"), "tea jam\ntea\njam rye\n");
    String longBasket =
        IntStream.range(0, 17).mapToObj(item -> "x" + item).collect(Collectors.joining(" "));
    try (BordermineClient client = cluster.createClient()) {
      for (String site : List.of("site-000", "site-001")) {
        String text = "tea jam\ntea\njam rye\nrye,jam\n" + longBasket + "\n";
        client.insertBatch(
            site, "batch", null, RequestBody.ofText(text.getBytes(StandardCharsets.UTF_8)));
      }
    }
    runCommand("query --min-count 3 --save report").assertSuccess();
    runCommand("compare --min-count 3 --base-sites site-000 --save change").assertSuccess();
    runCommand("substitutes rye --save others").assertSuccess();
  }

  /** An underscore stands for a space within an argument. */
  private Commands.Result runCommand(String line) throws Exception {
    List<Object> arguments = new ArrayList<>();
    for (String argument : line.split(" ", -1)) {
      arguments.add(argument.replace('_', ' ').replace("FILE", file.toString()));
    }
    arguments.add(1, line.startsWith("mine") ? file : "--cluster=" + cluster.getClusterFile());
    return Commands.runBordermine(arguments.toArray());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count tea,jam                                                | not a known item
          count tea_jam                                                | not a known item
          count tea, jam                                               | not a known item
          count tea --sites site-000 site-001                          | is a site
          count --sites=site-000, site-001 tea                         | is a site
          count tea --timeout-seconds 5d                               | 5d
          query --min-count 2 --exclude tea,_jam                       | not a known item
          query --include  --min-count 2                               | an item is empty
          rules --min-count 2 --consequent tea,jam                     | not a known item
          watch --min-count 2 --include tea,jam                        | not a known item
          compare --min-count 2 --base-all-sites --base-sites site-000 | --base-all-sites
          query --saved report --exclude tea,jam                       | not a known item
          query --saved report --exclude tea,rye                       | not a known item
          query --include  --saved report                              | an item is empty
          rules --saved report --consequent tea,jam                    | not a known item
          compare --saved change --exclude tea,jam                     | not a known item
          substitutes --saved others --exclude tea,jam                 | not a known item
          mine --min-count 1 --exclude tea,jam                         | not a known item
          mine --min-count 1 --sites ,                                 | names no site
          """)
  void refusesAmbiguousArguments(String line, String expectedMessage) throws Exception {
    runCommand(line).assertFailure(2, expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count rye,jam                  | 2
          count green_tea                | 0
          count --sites site-000 tea jam | 1
          """)
  void countsTheItemsAsTyped(String line, int expectedCount) throws Exception {
    String total = runCommand(line).assertSuccess().lines().toList().getLast();
    assertTrue(total.matches("total +" + expectedCount + " .*"), total);
  }

  @Test
  void anAtSignReadsNoFile() throws Exception {
    assertTrue(runCommand("count --json @FILE").assertSuccess().contains("@" + file));
  }

  /** The 2^13 itemsets with these items have more subsets than the sites count for rules. */
  @Test
  void rulesTakeSeveralRequiredItems() throws Exception {
    String rules =
        runCommand(
                "rules --min-count 2 --format csv --limit 3 --max-consequent-length 1"
                    + " --antecedent x0 --antecedent x1 --antecedent x2 --consequent x3")
            .assertSuccess();
    assertEquals(4, rules.lines().count(), rules);
  }
}
