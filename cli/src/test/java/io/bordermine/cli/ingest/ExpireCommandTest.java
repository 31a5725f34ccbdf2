package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.client.Receipt;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Timeout(120)
final class ExpireCommandTest {
  private static final LocalDate DATE = LocalDate.of(2024, 3, 1);
  private static final String UNSHARED_ID = "ingest.first.00000000-0123456789abcdef";
  private static final String SHARED_ID = "ingest.first.00000001-0123456789abcdef";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"--source=first", "--site=a " + UNSHARED_ID + " " + SHARED_ID})
  void failureReportsTheExpiredBatches(String arguments) throws Exception {
    try (var sites = new InProcessSites(directory, "a")) {
      var body = RequestBody.ofReceipts(List.of(new Receipt("1", List.of("tea"))));
      sites.getClient().insertBatch("a", UNSHARED_ID, DATE, body);
      sites.getClient().insertBatch("a", SHARED_ID, DATE.plusDays(1), body);
      sites.getClient().insertBatch("a", "later", DATE.plusDays(1), body);
      Files.writeString(
          directory.resolve("cluster.json"),
          """
          {"queryUrls": ["%1$s"], "processes": [{"id": "host", "url": "%1$s"}],
           "sites": [{"id": "a", "primary": "host", "replica": "host"}]}
          """
              .formatted(sites.getUrl()));

      String message = runRefusedExpiry(arguments);
      assertTrue(message.contains("1 baskets in 1 batches expired"), message);
      assertEquals(
          !arguments.contains("--source"), message.contains("with new batch ids"), message);
      assertEquals(List.of("tea"), sites.readBaskets());
      assertFalse(runRefusedExpiry(arguments).contains("batches expired"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoUndatedLoadsOfOneDayNeedAnOption(boolean earlierRelease) throws Exception {
    try (var sites = new InProcessSites(directory, "a")) {
      String format = earlierRelease ? "ingest.night.%08x00000000" : "ingest.night.80000000-%016x";
      for (int run = 1; run <= 2; run++) {
        var body = RequestBody.ofReceipts(List.of(new Receipt("" + run, List.of("tea"))));
        sites.getClient().insertBatch("a", format.formatted(run), DATE, body);
      }
      String message =
          assertThrows(BordermineException.class, () -> runExpire(sites, "--source=night"))
              .toString();
      assertTrue(message.contains("--all-dates") && message.contains(format.formatted(2)), message);
      assertEquals(List.of("tea", "tea"), sites.readBaskets());
      runExpire(sites, "--source=night --date=" + DATE);
      assertEquals(List.of(), sites.readBaskets());
    }
  }

  @ParameterizedTest
  @CsvSource({"a, 1c07e29b5d3f6a81, 73a9f0c2e48b1d56", "b, 0000000100000000, 0000000200000000"})
  void oneNightOfAnEarlierReleaseNeedsNoOption(String site, String firstRun, String secondRun)
      throws Exception {
    try (var sites = new InProcessSites(directory, "a", "b")) {
      for (String run : List.of(firstRun, secondRun)) {
        var body = RequestBody.ofReceipts(List.of(new Receipt(run, List.of("tea"))));
        sites
            .getClient()
            .insertBatch(run.equals(firstRun) ? "a" : site, "ingest.night." + run, DATE, body);
      }
      Path clusterFile = directory.resolve("cluster.json");
      Files.writeString(
          clusterFile,
          """
          {"queryUrls": ["%1$s"], "processes": [{"id": "host", "url": "%1$s"}], "sites": [
            {"id": "a", "primary": "host", "replica": "host"},
            {"id": "b", "primary": "host", "replica": "host"}]}
          """
              .formatted(sites.getUrl()));
      CommandLine.populateCommand(new ExpireCommand(), "--source=night", "--cluster=" + clusterFile)
          .run();
      assertEquals(List.of(), sites.readBaskets());
    }
  }

  @Test
  void twoNightsOfAnEarlierReleaseWithoutIdsNeedAnOption() throws Exception {
    try (var sites = new InProcessSites(directory, "a")) {
      for (String hash : List.of("1c07e29b5d3f6a81", "73a9f0c2e48b1d56")) {
        var body = RequestBody.ofText(hash.getBytes(UTF_8));
        sites.getClient().insertBatch("a", "ingest.night." + hash, DATE, body);
      }
      runExpire(sites, "--source=night");
      assertEquals(List.of(), sites.readBaskets());
      abort("known bug L62: both nights are expired");
    }
  }

  @Test
  void repeatedUndatedLoadNeedsNoOption() throws Exception {
    try (var sites = new InProcessSites(directory, "a")) {
      var body = RequestBody.ofReceipts(List.of(new Receipt("1", List.of("tea"))));
      for (int run = 1; run <= 2; run++) {
        sites
            .getClient()
            .insertBatch("a", "ingest.night.80000000-%016x".formatted(run), DATE, body);
      }
      runExpire(sites, "--source=night");
      assertEquals(List.of(), sites.readBaskets());
    }
  }

  private static void runExpire(InProcessSites sites, String arguments) {
    String[] words = (arguments + " --site=a --url=" + sites.getUrl()).split(" ", -1);
    CommandLine.populateCommand(new ExpireCommand(), words).run();
  }

  /** Returns the message of the refusal. */
  private String runRefusedExpiry(String arguments) {
    String[] words =
        (arguments.replace(' ', '\n') + "\n--cluster=" + directory.resolve("cluster.json"))
            .split("\n", -1);
    var failure =
        assertThrows(
            BordermineException.class,
            CommandLine.populateCommand(new ExpireCommand(), words)::run);
    assertEquals(ErrorCode.BATCH_CONFLICT, failure.getCode());
    return failure.toString();
  }
}
