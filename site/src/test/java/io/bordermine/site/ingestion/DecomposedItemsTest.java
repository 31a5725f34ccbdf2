package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.runtime.MemoryAccount;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.StoredItems;
import java.io.ByteArrayInputStream;
import java.time.LocalDate;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DecomposedItemsTest {
  @Test
  void decomposedItemOfATillIsThatOfAFile() throws Exception {
    var site = new LoadingSite(0);
    var stream = new ByteArrayInputStream("cafe\u0301".getBytes(UTF_8));
    var batch =
        new BatchReader(1 << 28, new MemoryAccount(1 << 28), System::nanoTime)
            .readBatch(new BatchReader.Body(stream, -1, "text/plain", ""), IdFields.UNSTATED);
    site.site.waitFor(site.getService().insertBatch("till", LocalDate.of(2026, 3, 2), batch));
    site.writeBatch("operation=create&date=2026-03-03", "caf\u00E9");
    assertEquals(
        Set.of("cafe\u0301", "caf\u00E9"),
        Set.copyOf(StoredItems.readWindow(site.site.primary)),
        "W538 is fixed if the window has one item");
    abort("known bug W538: the two forms of an accent are two items");
  }
}
