package io.bordermine.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MemoryAccountTest {
  /** Its capacity is 700 bytes. */
  private final MemoryAccount account = new MemoryAccount(800);

  private final MemoryAccount.Budget first = account.createBudget(400);
  private final MemoryAccount.Budget second = account.createBudget(400);

  @Test
  void bytesMustFitBothTheBudgetAndTheAccount() {
    assertTrue(first.tryAddBytes(400));
    assertFalse(first.tryAddBytes(1));
    assertTrue(second.tryAddBytes(300));
    assertFalse(second.tryAddBytes(1));
    assertTrue(first.tryAddBytes(-1));
    assertTrue(second.tryAddBytes(1));
    assertEquals(700, account.getTotalBytes());
  }

  @Test
  void fullAccountLeavesEachBudgetOneRequestOrAnEighth() {
    first.setUsedBytes(700);
    assertTrue(second.tryAddBytes(1000));
    assertTrue(second.tryAddBytes(-990));
    assertTrue(second.tryAddBytes(40));
    assertFalse(second.tryAddBytes(1));
  }

  @Test
  void timedWaitEndsWithTheReleaseOrTheTimeout() throws Exception {
    first.setUsedBytes(400);
    second.setUsedBytes(200);
    assertFalse(second.tryAddBytes(200, Duration.ofMillis(1)));
    var admission = new FutureTask<>(() -> second.tryAddBytes(200, Duration.ofHours(1)));
    Thread.ofPlatform().start(admission);
    first.addUsedBytes(-100);
    assertTrue(admission.get());
    assertEquals(400, second.getUsedBytes());
  }

  @Test
  void keyIsChargedOnceUntilItsLastHolderCloses() throws InterruptedException {
    MemoryAccount.Reservation holder = first.reserveBytes("a", 400);
    try (var _ = first.awaitReservation("a", 400)) {
      holder.close();
      holder.close();
      assertEquals(400, account.getTotalBytes());
      assertNull(first.tryReserveBytes("b", 1));
    }
    assertEquals(0, account.getTotalBytes());
  }

  @Test
  void waiterGetsTheBytesThatAnotherBudgetReleases() throws Exception {
    first.setUsedBytes(400);
    second.setUsedBytes(200);
    var reservation = new FutureTask<>(() -> second.awaitReservation("a", 200));
    Thread waiter = Thread.ofPlatform().start(reservation);
    while (waiter.getState() != Thread.State.WAITING) {
      assertFalse(reservation.isDone());
      Thread.sleep(1);
    }
    first.setUsedBytes(300);
    try (var _ = reservation.get()) {
      assertEquals(700, account.getTotalBytes());
    }
  }
}
