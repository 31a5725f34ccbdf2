package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.bordermine.client.Receipt;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request that its client has abandoned arrives after a later command. */
final class LateRequestTest extends CommandFixture {
  private static final String EXPIRE = "expire --site=a --date=2024-03-01";
  private static final String OVERWRITE = " --replace-dates --date=2024-03-01";

  private InterceptingProxy proxy;

  @BeforeEach
  void startProxy() throws IOException {
    proxy = new InterceptingProxy(sites.getUrl());
    connectTo(proxy.getUrl());
    for (String item : List.of("tea", "jam", "oil")) {
      writeFile(item + ".csv", HEADER + "a,2024-03-01,1," + item + "\n");
    }
    writeFile("second.csv", HEADER + "a,2024-03-01,2,egg\n");
    writeFile("next.csv", HEADER + "a,2024-03-02,1,egg\n");
    writeFile("tea.dat", "tea\n");
  }

  @AfterEach
  void stopProxy() {
    proxy.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ingest tea.csv | " + EXPIRE + " | ingest jam.csv --replace | jam",
        "ingest tea.csv | " + EXPIRE + " | ingest tea.csv | tea",
        "ingest tea.csv | " + EXPIRE + " | ingest second.csv | egg",
        "ingest tea.dat" + DATED + " | " + EXPIRE + " | ingest tea.dat" + DATED + " | tea",
        "ingest tea.csv --source=s | expire --site=a --source=s | ingest tea.csv --source=s | tea",
        "ingest tea.csv --site=a --batch-id=b | expire --site=a b --force | ingest tea.csv | tea",
        "ingest tea.csv | ingest oil.csv --replace | ingest jam.csv --replace | jam",
        "ingest tea.csv | ingest oil.csv --replace | ingest tea.csv --replace | tea",
        "ingest tea.csv | ingest oil.csv --replace | " + EXPIRE + " | ''",
        "ingest tea.csv | ingest oil.csv" + OVERWRITE + " | ingest jam.csv --replace | jam",
        "ingest tea.csv | ingest oil.csv" + OVERWRITE + " | ingest second.csv | egg tea",
        "ingest tea.csv | ingest oil.csv" + OVERWRITE + " | ingest tea.csv | tea",
        "ingest next.csv | ingest tea.csv | " + EXPIRE + " | egg",
        "ingest next.csv | ingest second.csv | ingest jam.csv" + OVERWRITE + " | egg jam",
        "ingest second.csv | erase --site=a --receipt=1 | ingest tea.csv | egg tea"
      })
  void requestOfAFailedCommandUndoesNoLaterOne(
      String first, String failed, String later, String expectedItems) throws IOException {
    runCommand(first);
    proxy.setDelayedRequests(LateRequestTest::changesBaskets);
    assertFails("UNAVAILABLE", failed + " --retry-seconds=0");
    proxy.setDelayedRequests(_ -> false);
    runCommand(later);
    assertFalse(proxy.deliverDelayedRequests().isEmpty());
    assertBaskets(expectedItems.replace(' ', '\n'));
  }

  @Test
  void repeatedExpiryLeavesTheReloadAndTheWritesOfTills() throws IOException {
    runCommand("ingest tea.csv");
    var isFirst = new AtomicBoolean(true);
    proxy.setDelayedRequests(request -> changesBaskets(request) && isFirst.getAndSet(false));
    assertOutput("1 baskets in 1 batches expired", EXPIRE);
    runCommand("ingest jam.csv");
    insertReceipts("till", DATE, new Receipt("2", List.of("egg")));
    assertEquals(List.of(200), proxy.deliverDelayedRequests());
    assertBaskets("egg\njam");
  }

  @Test
  void refusedExpiryOfSeveralBatchesRemovesNone() throws IOException {
    var first = new Receipt("1", List.of("tea"));
    var second = new Receipt("2", List.of("jam"));
    insertReceipts("first", DATE, first);
    insertReceipts("second", DATE, first, second);
    insertReceipts("third", DATE, second);
    assertFails("BATCH_CONFLICT", "expire --site=a first second");
    assertBaskets("jam\ntea");
  }

  @Test
  void refusalAfterTheCheckReportsTheExpiredBatches() throws IOException {
    var receipt = new Receipt("1", List.of("tea"));
    insertReceipts("unshared", DATE, receipt);
    insertReceipts("shared", DATE.plusDays(1), receipt);
    proxy.setDelayedRequests(request -> {
      if (changesBaskets(request)) {
        insertReceipts("later", DATE.plusDays(1), receipt);
      }
      return false;
    });
    assertFails("later", "expire --site=a unshared shared");
    assertEquals("a: failed after 1 baskets in 1 batches expired\n", lastOutput);
    assertOutput("1 baskets in 2 batches", "expire --site=a unshared shared later");
    assertBaskets("");
  }

  @Test
  void repeatOfAnExecutedExpiryReportsItsBaskets() {
    runCommand("ingest tea.csv");
    var requestCount = new AtomicInteger();
    proxy.setDelayedRequests(request -> {
      proxy.deliverDelayedRequests();
      return changesBaskets(request) && requestCount.getAndIncrement() == 0;
    });
    assertOutput("1 baskets in 1 batches expired", EXPIRE);
    assertEquals(2, requestCount.get());
  }

  @Test
  void writesOfATillBeforeEachRequestDelayNoCorrectionOrExpiry() throws IOException {
    runCommand("ingest tea.csv");
    var receiptCount = new AtomicInteger();
    proxy.setDelayedRequests(request -> {
      if (changesBaskets(request)) {
        String id = "till-" + receiptCount.incrementAndGet();
        insertReceipts(id, DATE, new Receipt(id, List.of(id)));
      }
      return false;
    });
    runCommand("ingest jam.csv --replace");
    assertBaskets("jam\ntill-1");
    runCommand(EXPIRE);
    assertBaskets("till-2");
  }

  @Test
  void overwriteIsRepeatedAfterAConcurrentWrite() throws IOException {
    runWithInterveningWrite("ingest oil.csv" + OVERWRITE, 1, () -> runCommand("ingest second.csv"));
    assertBaskets("oil");
  }

  private static boolean changesBaskets(String request) {
    return request.matches("(PUT|DELETE) .*|POST .*/erasures.*")
        && !request.contains("dryRun=true");
  }
}
