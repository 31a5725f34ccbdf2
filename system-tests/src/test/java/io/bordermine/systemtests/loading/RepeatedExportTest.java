package io.bordermine.systemtests.loading;

import static io.bordermine.systemtests.loading.CommandGenerator.DATES;
import static io.bordermine.systemtests.loading.CommandGenerator.TILL_AND_RECEIPT;
import static io.bordermine.systemtests.loading.CommandGenerator.USUAL_ITEMS;

import io.bordermine.systemtests.loading.Scenario.Call;
import io.bordermine.systemtests.loading.drivers.CommandLineDriver;
import io.bordermine.systemtests.loading.drivers.HttpSiteApi;
import io.bordermine.systemtests.loading.drivers.Launcher;
import io.bordermine.systemtests.loading.drivers.Layout;
import io.bordermine.systemtests.loading.drivers.PythonWorkers;
import io.bordermine.systemtests.loading.drivers.RequestDriver;
import io.bordermine.systemtests.loading.model.Basket;
import io.bordermine.systemtests.loading.model.Command.Adoption;
import io.bordermine.systemtests.loading.model.Command.DateOption;
import io.bordermine.systemtests.loading.model.Command.Dating;
import io.bordermine.systemtests.loading.model.Command.Load;
import io.bordermine.systemtests.loading.model.Command.LoadKey;
import io.bordermine.systemtests.loading.model.Command.TillWrite;
import io.bordermine.systemtests.loading.model.DateRange;
import io.bordermine.systemtests.loading.model.DayRule;
import io.bordermine.systemtests.loading.model.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Fixed scenarios of the model, in which receipts were lost or doubled. */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class RepeatedExportTest {
  private static final Layout PLAIN = new Layout(0, false, false, false, false, false, Map.of());
  private static final String EARLIER_SITE = "site-018";
  private static final String FIRST_RELEASE_SITE = "site-000";
  private static final LocalDate DATE = DATES.get(1);

  private final Queue<String> unusedSites =
      new ArrayDeque<>(IntStream.range(100, 116).mapToObj(number -> "site-" + number).toList());
  private LoadingCluster cluster;
  private CommandLineDriver driver;
  private Scenario scenario;
  private String site;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    driver = new CommandLineDriver(new Launcher(), new PythonWorkers(0));
    cluster = new LoadingCluster(directory);
    cluster.startSites(
        Stream.concat(unusedSites.stream(), Stream.of(EARLIER_SITE, FIRST_RELEASE_SITE)).toList());
  }

  @BeforeEach
  void createScenario() throws IOException {
    site = unusedSites.remove();
    scenario = new Scenario(cluster, List.of(site, unusedSites.remove()), _ -> {});
  }

  @AfterAll
  void stopCluster() throws IOException {
    driver.launcher().close();
    cluster.close();
  }

  /** L60 */
  @Test
  void correctionWithReorderedIdColumnsReplacesItsOwnReceipt() throws Exception {
    List<Basket> receipts = createReceipts(DATE, TILL_AND_RECEIPT);
    runLoad(Operation.INSERT, receipts, TILL_AND_RECEIPT, null, Dating.BY_DATE_COLUMN, PLAIN);
    var correction = new Basket(site, DATE, receipts.get(1).id(), List.of("tea"));
    var reversed = new Layout(0, false, true, false, false, false, Map.of());
    runLoad(
        Operation.UPSERT,
        List.of(correction),
        TILL_AND_RECEIPT,
        null,
        Dating.BY_DATE_COLUMN,
        reversed);
  }

  /** L65 */
  @Test
  void lateReceiptInAnOverwriteKeepsThePreviousDate() throws Exception {
    List<Basket> previous = createReceipts(DATE.minusDays(1), TILL_AND_RECEIPT);
    runLoad(
        Operation.INSERT,
        previous.subList(0, 3),
        TILL_AND_RECEIPT,
        null,
        Dating.BY_DATE_COLUMN,
        PLAIN);
    var sale = new Basket(site, DATE, List.of("3", "1"), List.of("tea"));
    List<Basket> export = List.of(sale, previous.getLast());
    runLoad(Operation.OVERWRITE, export, TILL_AND_RECEIPT, null, Dating.BY_DATE_COLUMN, PLAIN);
    runLoad(
        Operation.OVERWRITE,
        export,
        TILL_AND_RECEIPT,
        new DateRange(DATE, DATE),
        Dating.BY_DATE_COLUMN,
        PLAIN);
  }

  /** W136 */
  @Test
  void exportWithAFurtherIdColumnCountsOnce() throws Exception {
    for (List<String> fields : List.of(List.of("receipt"), TILL_AND_RECEIPT)) {
      runLoad(
          Operation.INSERT,
          createReceipts(DATE, fields),
          fields,
          null,
          Dating.BY_DATE_COLUMN,
          PLAIN);
    }
  }

  /** W136 */
  @Test
  void exportWithPaddedIdsCountsOnce() throws Exception {
    List<String> fields = List.of("receipt");
    for (Layout layout :
        List.of(PLAIN, new Layout(0, false, false, true, false, false, Map.of()))) {
      runLoad(
          Operation.INSERT,
          createReceipts(DATE, fields),
          fields,
          null,
          Dating.BY_DATE_COLUMN,
          layout);
    }
  }

  /** W136. The zones are 24 hours apart, so the two files are equal. */
  @Test
  void exportWithAnotherTimeZoneCountsOnce() throws Exception {
    var withOffsets = new Layout(0, false, false, false, false, true, Map.of());
    for (int index = 0; index < 2; index++) {
      var rule =
          new DayRule(ZoneId.of(index == 0 ? "Etc/GMT+12" : "Etc/GMT-12"), LocalTime.MIDNIGHT);
      List<Basket> receipts = createReceipts(DATE.plusDays(index), TILL_AND_RECEIPT);
      runLoad(
          Operation.INSERT,
          receipts,
          TILL_AND_RECEIPT,
          null,
          new Dating(DateOption.TIME_COLUMN, rule, false),
          withOffsets);
    }
  }

  @Test
  void overwriteByATillEndsTheAdoptedIdFields() throws Exception {
    scenario = new Scenario(cluster, List.of(EARLIER_SITE, site), _ -> {});
    site = EARLIER_SITE;
    var http = new RequestDriver("HTTP", HttpSiteApi::new);
    scenario.runCall(
        new Call(new Adoption(List.of(site), DATE, TILL_AND_RECEIPT.reversed()), http, PLAIN));
    for (Operation operation : List.of(Operation.OVERWRITE, Operation.UPSERT)) {
      var write =
          new TillWrite(
              operation, site, DATE, createReceipts(DATE, List.of("id")), operation.name(), false);
      scenario.runCall(new Call(write, http, PLAIN));
    }
    runLoad(
        Operation.INSERT,
        createReceipts(DATE, TILL_AND_RECEIPT),
        TILL_AND_RECEIPT,
        null,
        Dating.BY_DATE_COLUMN,
        PLAIN);
  }

  /** W147 */
  @Test
  void adoptedFileCountsOnceUnderANewSource() throws Exception {
    site = FIRST_RELEASE_SITE;
    scenario = new Scenario(cluster, List.of(site, unusedSites.remove()), _ -> {});
    scenario.runCall(
        new Call(new Adoption(List.of(site), DATES.getFirst(), List.of()), driver, PLAIN));
    for (Load stored : ReleaseSites.listBatches(site)) {
      var key = new LoadKey("renamed", null, false);
      var load =
          new Load(
              Operation.APPEND,
              List.of(site),
              stored.baskets(),
              List.of(),
              key,
              null,
              Dating.BY_DATE,
              false);
      scenario.runCall(new Call(load, driver, PLAIN));
    }
  }

  private List<Basket> createReceipts(LocalDate date, List<String> fields) {
    return IntStream.range(0, 4)
        .mapToObj(index ->
            new Basket(
                site,
                date,
                CommandGenerator.createId(fields, index),
                USUAL_ITEMS.get(index % USUAL_ITEMS.size())))
        .toList();
  }

  private void runLoad(
      Operation operation,
      List<Basket> baskets,
      List<String> fields,
      @Nullable DateRange range,
      Dating dating,
      Layout layout)
      throws Exception {
    scenario.runCall(
        new Call(
            new Load(operation, List.of(site), baskets, fields, LoadKey.NONE, range, dating, false),
            driver,
            layout));
  }
}
