package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.site.log.wire.Transition;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.Fence;
import io.bordermine.site.partitions.PartitionExpiry;
import java.time.LocalDate;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write takes effect once however often it is sent, and not at all if it is refused. */
final class SingleEffectTest {
  private static final String STALE = "repeat it with a new fence";
  private static final String DATE = "date=2026-03-02";
  private static final String NEXT_DATE = "date=2026-03-03";
  private static final String INSERT = "operation=insert&" + DATE;

  private final LoadingSite site = new LoadingSite(0);

  @Test
  void expiryThatIsRepeatedAfterAFailoverLeavesTheReload() {
    site.writeBatch(INSERT, "1=tea");
    Fence fence = site.issueFence(0);
    assertEquals(1, site.site.waitFor(expireAllDates(fence)).basketCount());
    site.replacePrimaryDisk();
    site.writeBatch(INSERT, "1=jam");
    assertEquals(0, site.site.waitFor(expireAllDates(fence)).basketCount());
    assertEquals(1, site.countBaskets());
  }

  @Test
  void expiryWithoutAnEffectYetNeedsANewFenceAfterAFailover() {
    site.writeBatch(INSERT, "1=tea");
    Fence fence = site.issueFence(0);
    site.replacePrimaryDisk();
    site.assertFails(STALE, expireAllDates(fence));
    assertEquals(1, site.countBaskets());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedErasureLeavesALaterReceiptWithItsId(boolean allowsSeveralDates) {
    site.writeBatch(DATE, "7=tea");
    var request =
        new ErasureRequests.Request(
            "7", DayRange.ALL, allowsSeveralDates, false, site.issueFence(0));
    site.site.waitFor(site.getService().getErasures().eraseReceipt(request));
    site.writeBatch(NEXT_DATE, "7=jam");
    site.replacePrimaryDisk();
    assertEquals(
        List.of(LocalDate.parse("2026-03-02")),
        site.site.waitFor(site.getService().getErasures().eraseReceipt(request)).dates());
    assertEquals(1, site.countBaskets());
  }

  @Test
  void attemptThatArrivesAfterTheRefusalOfAnotherIsRefused() {
    site.writeBatch("till?" + DATE, "1=tea");
    String load = "load?" + INSERT + site.formatFence(7);
    site.assertRefused("with other items", load, "1=jam", "2=rye");
    site.writeBatch(DATE + "&replace=true", "1=");
    site.assertRefused(STALE, load, "1=jam", "2=rye");
  }

  @Test
  void refusedExpiryOfSeveralGroupsRemovesNone() {
    for (int round = 0; round < 20; round++) {
      IntStream.range(0, 1000)
          .mapToObj(_ -> site.submitWrite(DATE, "tea"))
          .toList()
          .forEach(site.site::waitFor);
    }
    site.writeBatch("operation=insert&" + NEXT_DATE, "1=jam");
    Fence fence = site.issueFence(0);
    site.writeBatch("operation=insert&" + NEXT_DATE, "1=jam");
    site.assertFails(STALE, expireAllDates(fence));
    assertEquals(20_001, site.countBaskets());
  }

  @Test
  void refusedWriteLeavesItsDateRetained() {
    site.writeBatch(DATE, "1=tea");
    site.changeRetention(Transition.TRANSITION_RETAIN);
    site.assertFails("with other items", site.submitWrite(DATE, "1=jam"));
    assertEquals(
        1, site.countBaskets(), "O961 no longer shows: expect 0, and remove its known issue");
    abort("known bug O961: a refused write has reinserted its date");
  }

  @Test
  void lateExpiryUndoesNoReinsertion() {
    site.writeBatch(DATE, "1=tea");
    site.changeRetention(Transition.TRANSITION_RETAIN);
    Fence fence = site.issueFence(0);
    site.changeRetention(Transition.TRANSITION_REINSERT);
    site.assertFails(STALE, expireAllDates(fence));
    assertEquals(1, site.countBaskets());
  }

  private CompletableFuture<PartitionExpiry.Result> expireAllDates(Fence fence) {
    return site.getService()
        .expirePartitions(
            new PartitionExpiry(DayRange.ALL, Set.of(), false, false, fence, OptionalInt.empty()));
  }
}
