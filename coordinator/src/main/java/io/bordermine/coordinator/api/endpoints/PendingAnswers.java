package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.Answer;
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
    MemoryAccount.Reservation reservation;
    while ((reservation = memory.tryReserveBytes(snapshot, snapshot.getByteCount())) == null
        && dropOldestAnswer(queue.requestThread)) {}
    reservations.put(
        queue,
        reservation != null ? reservation : memory.reserveBytes(snapshot, snapshot.getByteCount()));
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
