package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.Answer;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.runtime.MemoryAccount;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The heap for the answers whose request threads are busy, usually with a slow client. Beyond it
 * the oldest are dropped. Its lock guards the answers of all {@link AnswerQueue}s.
 */
public final class PendingAnswers {
  private final MemoryAccount.Budget memory;
  private final Map<AnswerQueue, MemoryAccount.Reservation> reservations = new LinkedHashMap<>();

  public PendingAnswers(MemoryAccount.Budget memory) {
    this.memory = memory;
  }

  synchronized void reserveAnswer(AnswerQueue queue, Answer answer) {
    CountSnapshot snapshot = answer.listing().snapshot();
    MemoryAccount.Reservation counts = reserveBytes(queue, snapshot, snapshot.getByteCount());
    // The answer keeps its plan even after the tier has been discarded.
    Plan plan = snapshot.getPlan();
    MemoryAccount.Reservation tree =
        reserveBytes(queue, plan, (long) Plan.BYTES_PER_ITEMSET * plan.size());
    reservations.put(
        queue,
        () -> {
          counts.close();
          tree.close();
        });
  }

  private MemoryAccount.Reservation reserveBytes(AnswerQueue queue, Object key, long byteCount) {
    MemoryAccount.Reservation reservation;
    while ((reservation = memory.tryReserveBytes(key, byteCount)) == null
        && dropOldestAnswer(queue.requestThread)) {}
    return reservation != null ? reservation : memory.reserveBytes(key, byteCount);
  }

  /** The two answers of one comparison do not displace each other, or no repeat would succeed. */
  private boolean dropOldestAnswer(Thread exemptThread) {
    Optional<AnswerQueue> oldest =
        reservations.keySet().stream()
            .filter(queue -> !queue.requestThread.equals(exemptThread))
            .findFirst();
    oldest.ifPresent(AnswerQueue::dropAnswer);
    return oldest.isPresent();
  }

  synchronized void releaseAnswer(AnswerQueue queue) {
    MemoryAccount.Reservation reservation = reservations.remove(queue);
    if (reservation != null) {
      reservation.close();
    }
  }
}
