package io.bordermine.site.replication;

import static io.bordermine.site.SimulatedSite.SITE;
import static io.bordermine.site.SimulatedSite.SMALL_LOG;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.TestBatches;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.replication.wire.Transfer;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecordTransferTest {
  @Test
  void mutatedMessageNeverAppendsAnAlteredRecord() throws IOException {
    SimulatedSite site = SimulatedSite.startPair(0);
    site.insertBatch("a");
    site.expireBatch("a");
    LogStore source = new LogStore(site.primary.disk.mount(), SITE, SMALL_LOG);
    source.recoverIndex();
    byte[] message =
        new RecordTransfer(source, SMALL_LOG, source::appendRecords)
            .readTransfer(Transfer.getDefaultInstance(), 1)
            .toByteArray();

    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      LogStore target = new LogStore(new SimulatedDisk(random).mount(), SITE, SMALL_LOG);
      try {
        Transfer mutated = Transfer.parseFrom(TestBatches.mutateBytes(message, random));
        new RecordTransfer(target, SMALL_LOG, target::appendRecords).applyTransfer(mutated);
        assertTrue(source.getIndex().containsRecord(RecordId.of(target.getIndex().getTail())));
        assertTrue(target.getIndex().getTail().sequence() == 0 || target.getIndex().hasPayload(1));
      } catch (IOException e) {
        assertEquals(0, target.getDiskBytes());
      }
    }
  }
}
