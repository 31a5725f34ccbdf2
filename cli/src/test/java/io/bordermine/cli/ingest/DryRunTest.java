package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class DryRunTest extends CommandFixture {
  private static final String RANGE =
      " --replace-dates --allow-empty-dates --from-date=2024-03-01 --to-date=2024-03-03";

  /** Each command is also repeated, except an overwrite: only its commit finds equal content. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "first.csv; second.csv --replace; first.csv; second.csv" + RANGE + "; first.csv" + RANGE,
        "first.csv" + RANGE + "; one.dat" + DATED + " --replace-dates",
        "one.dat"
            + DATED
            + "; two.dat"
            + DATED
            + " --source=more; two.dat"
            + DATED
            + " --batch-id=x --additional",
        "one.dat --spread" + FIMI + "; two.dat --spread --replace-dates" + FIMI,
      })
  void predictsTheCountsOfEachSiteAndDate(String commands) {
    writeFile(
        "first.csv",
        QUANTITY_HEADER
            + "a,2024-03-01,1,tea,1\na,2024-03-01,2,jam,1\na,2024-03-03,3,rye,1\nb,2024-03-01,1,tea,1\n");
    writeFile(
        "second.csv",
        QUANTITY_HEADER
            + "a,2024-03-01,1,oat,1\na,2024-03-01,2,jam,0\na,2024-03-02,4,tea,1\na,2024-03-02,5,tea,0\nb,2024-03-01,9,tea,-1\n");
    writeFile("one.dat", formatBaskets(0, 7));
    writeFile("two.dat", formatBaskets(10, 14));
    for (String command : commands.split("; ", -1)) {
      for (int round = 0; round < (command.contains("--replace-dates") ? 1 : 2); round++) {
        List<Integer> logSizes = readLogSizes();
        String predicted = runCommand("ingest " + command + " --dry-run --json");
        assertEquals(logSizes, readLogSizes(), command);
        assertEquals(
            runCommand("ingest " + command + " --json"),
            predicted.replace("\"dryRun\":true", "\"dryRun\":false"),
            command);
      }
    }
  }

  @Test
  void namesTheDatesThatAnOverwriteEmpties() {
    writeFile("first.csv", HEADER + "a,2024-03-01,1,tea\na,2024-03-02,2,jam\na,2024-03-02,3,jam\n");
    writeFile("second.csv", HEADER + "a,2024-03-01,1,oat\n");
    runCommand("ingest first.csv");
    assertUnchanged(
        "a, 2024-03-02: 0 baskets inserted, 0 already present, 2 removed",
        "ingest second.csv --dry-run" + RANGE);
    JsonNode report = JsonMapper.shared().readTree(runCommand("ingest second.csv --json" + RANGE));
    assertEquals(3, report.get("removedCount").asInt());
    assertEquals("2024-03-01", report.at("/sites/0/dates/0/date").asString());
    assertEquals(1, report.at("/sites/0/dates/0/insertedCount").asInt());
    assertEquals(2, report.at("/sites/0/dates/1/removedCount").asInt());
  }

  @Test
  void failsAsTheCommandWould() {
    writeFile("first.csv", HEADER + "a,2024-03-01,1,tea\n");
    writeFile("second.csv", HEADER + "a,2024-03-01,1,oat\n");
    runCommand("ingest first.csv");
    assertRefused("BATCH_CONFLICT", "ingest second.csv --dry-run");
  }
}
