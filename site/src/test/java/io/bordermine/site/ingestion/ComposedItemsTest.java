package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.StoredItems;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.partitions.WriteResult;
import java.io.ByteArrayInputStream;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComposedItemsTest {
  private static final String DECOMPOSED = "cafe\u0301";
  private static final String COMPOSED = "caf\u00E9";
  private static final String RECEIPT = "{'id':1,'items':['" + DECOMPOSED + "']}";

  private final LoadingSite site = new LoadingSite(0);

  @Test
  void decomposedItemOfATillIsThatOfAFile() throws Exception {
    writeBatch("till", RECEIPT);
    assertEquals(List.of(COMPOSED), StoredItems.readWindow(site.site.primary));
    assertEquals("skipped 1", site.writeBatch("operation=insert&date=2026-03-02", "1=" + COMPOSED));
  }

  @Test
  void bothFormsInOneBasketAreOneItemWithTheSumOfTheAmounts() throws Exception {
    String line = "{'items':[%s],'values':[%s],'tags':{'till':'3'}}";
    assertEquals(
        readBatch(line.formatted("'" + COMPOSED + "'", "3")).summary(),
        readBatch(line.formatted("'" + COMPOSED + "','" + DECOMPOSED + "'", "1,2")).summary());
  }

  @Test
  void decomposedBatchOfAnEarlierReleaseIsStillRecognized() throws Exception {
    site.addEarlierBatch("earlier", "2026-03-02", "1=" + DECOMPOSED);
    assertTrue(writeBatch("earlier", RECEIPT).duplicate());
    assertEquals(1, writeBatch("again", RECEIPT).receipts().skippedCount());
  }

  private WriteResult writeBatch(String batchId, String line) throws InterruptedException {
    IngestionService service = site.getService();
    return site.site.waitFor(
        service.insertBatch(
            batchId, LocalDate.of(2026, 3, 2), service.selectSpelling(readBatch(line))));
  }

  private static EncodedBatch readBatch(String line) throws InterruptedException {
    var stream = new ByteArrayInputStream(line.replace('\'', '"').getBytes(UTF_8));
    return new BatchReader(1 << 28)
        .readBatch(new BatchReader.Body(stream, -1, "application/x-ndjson", ""), IdFields.UNSTATED);
  }
}
