package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.site.replication.wire.NodeReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteBackupTest {
  @Test
  void copyThatCallsItselfReplicatingDoesNotConfirmABackupAlone() {
    SiteEpoch epoch = SiteEpoch.newBuilder().setId(1).build();
    NodeReport primary =
        NodeReport.newBuilder()
            .setNode("primary")
            .setEpoch(epoch)
            .setServing(true)
            .setHealth(CopyHealth.REPLICATING)
            .build();
    NodeReport replica = primary.toBuilder().setNode("replica").build();
    assertFalse(SiteBackup.isConfirmed(List.of(primary), epoch, false));
    assertTrue(SiteBackup.isConfirmed(List.of(primary, replica), epoch, false));
    assertTrue(
        SiteBackup.isConfirmed(
            List.of(primary, replica.toBuilder().setServing(false).build()), epoch, true));
  }
}
