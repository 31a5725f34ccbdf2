package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The time zone and the day start that a site stores with its first load. */
final class DayRulesTest extends CommandFixture {
  private static final String TIME_HEADER = "site,timestamp,receipt,item\n";
  private static final String INGEST = "ingest x.csv --time-column=timestamp";

  /** W136. */
  @Test
  void exportWithAnotherTimeZoneIsRefused() throws IOException {
    writeFile("x.csv", TIME_HEADER + formatRows("a,2024-03-01T%1$02d:30:00Z,%1$d,%1$d\n", 0, 24));
    runCommand(INGEST + " --time-zone=America/New_York");
    assertRefused("--change-day-rule", INGEST + " --time-zone=UTC");
    assertRefused("--change-day-rule", INGEST + " --day-start=04:00");
    assertRefused("--time-column", "ingest x.csv");
    assertUnchanged("24 already present", INGEST);
    assertBaskets(formatBaskets(0, 24));
  }

  /** W136. */
  @Test
  void exportThatWasDatedAsWrittenIsRefusedWithAZone() {
    writeFile("x.csv", TIME_HEADER + "a,2024-03-01T00:30:00+01:00,1,tea\n");
    runCommand("ingest x.csv");
    assertUnchanged("1 already present", "ingest x.csv");
    assertRefused("--change-day-rule", INGEST + " --time-zone=UTC");
  }

  /** W148. */
  @ParameterizedTest
  @CsvSource({
    "--date-column=timestamp, --time-column=timestamp --day-start=04:00",
    "--time-column=timestamp --day-start=04:00, --date-column=timestamp",
    "--date-column=timestamp, --time-column=timestamp --time-zone=America/Chicago",
    "--time-column=timestamp --time-zone=America/Chicago, --date-column=timestamp"
  })
  void exportIsRefusedWithTheOtherColumnOption(String firstOptions, String secondOptions)
      throws IOException {
    String offset = (firstOptions + secondOptions).contains("zone") ? "Z" : "";
    writeFile("x.csv", TIME_HEADER + "a,2024-03-02T02:00:00" + offset + ",1,tea\n");
    runCommand("ingest x.csv " + firstOptions);
    assertRefused("--change-day-rule", "ingest x.csv " + secondOptions);
    assertUnchanged("1 already present", "ingest x.csv " + firstOptions);
    assertBaskets("tea");
  }

  @ParameterizedTest
  @CsvSource({
    "--site=a, --site=a --time-column=Sold --day-start=04:00",
    "--site=a --time-column=Sold --day-start=04:00, --site=a"
  })
  void detectedDateColumnConflictsWithATimeColumn(String firstOptions, String secondOptions) {
    String ingest = "ingest x.csv --basket-column=Receipt --item-column=Item ";
    writeFile("x.csv", "Date,Sold,Receipt,Item\n2024-03-02,2024-03-02 01:30:00,1,tea\n");
    runCommand(ingest + firstOptions);
    assertRefused("--change-day-rule", ingest + secondOptions);
  }

  /** W148. */
  @Test
  void namedDateColumnIsAcceptedBesideAnUnusedTimeColumn() throws IOException {
    String ingest =
        "ingest x.csv --date-column=Date --basket-column=Bill --item-column=SKU --site=a";
    writeFile("x.csv", "Date,Time,Bill,SKU\n2024-03-01,02:00,1,tea\n");
    runCommand(ingest);
    writeFile("x.csv", "Date,Time,Bill,SKU\n2024-03-02,02:00,1,jam\n");
    runCommand(ingest);
    assertRefused(
        "--change-day-rule",
        ingest.replace("--date-column=Date", "--time-column=Date,Time --day-start=04:00"));
    assertBaskets("tea\njam");
  }

  @Test
  void eachSiteOfAFileInheritsItsOwnRule() {
    writeFile("x.csv", TIME_HEADER + "a,2024-03-01 12:00,1,tea\n");
    runCommand(INGEST + " --day-start=04:00");
    writeFile("x.csv", TIME_HEADER + "a,2024-03-02 02:00,2,jam\nb,2024-03-02 02:00,2,jam\n");
    runCommand(INGEST);
    assertEquals(List.of("2024-03-01"), listDates("a"));
    assertEquals(List.of("2024-03-02"), listDates("b"));
    runCommand("ingest x.csv --date-column=timestamp --where=site=b");
    assertEquals(List.of("2024-03-02"), listDates("b"));
  }

  @Test
  void changedRuleAppliesToLaterLoads() {
    writeFile("x.csv", TIME_HEADER + "a,2024-03-01 12:00,1,tea\n");
    runCommand(INGEST + " --day-start=04:00");
    writeFile("x.csv", TIME_HEADER + "a,2024-03-03 12:00,1,tea\n");
    runCommand(INGEST + " --day-start=01:00 --change-day-rule");
    writeFile("x.csv", TIME_HEADER + "a,2024-03-03 02:00,2,tea\n");
    runCommand(INGEST);
    assertEquals(List.of("2024-03-01", "2024-03-03"), listDates("a"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void siteThatIsDownWhileTheInputIsReadGetsNoDateByAnotherRule(boolean hasOwnRule)
      throws IOException {
    writeFile("x.csv", TIME_HEADER + "a,2024-03-01 12:00,1,tea\n");
    runCommand(INGEST + (hasOwnRule ? " --day-start=04:00" : ""));
    writeFile("x.csv", TIME_HEADER + "a,2024-03-02 02:00,2,egg\nb,2024-03-02 02:00,2,jam\n");
    try (var proxy = new InterceptingProxy(sites.getUrl())) {
      proxy.setFailingRequests(
          ErrorCode.UNAVAILABLE,
          request -> request.contains("/a/") && sites.getClient().readLog("b", 1).isEmpty());
      connectTo(proxy.getUrl());
      if (hasOwnRule) {
        assertFails("repeat the command", INGEST + " --retry-seconds=60");
        assertBaskets("tea\njam");
      }
      runCommand(INGEST + " --retry-seconds=60");
    }
    assertBaskets("tea\negg\njam");
    assertEquals(hasOwnRule ? 1 : 2, listDates("a").size());
  }

  private List<String> listDates(String site) {
    return sites.getClient().getLoader(site).listPartitions(null, null).stream()
        .map(partition -> String.valueOf(partition.date()))
        .toList();
  }
}
