package io.bordermine.coordinator.api.admission;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.MemoryAccount;
import io.javalin.http.Handler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A bounded quantity, such as concurrent requests or bytes. A request that does not fit takes the
 * share of a stalled client, or waits briefly, or is refused.
 */
public final class ResourceLimit {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(2);

  /** A tier can be evicted 5 s after its last query, such as that of the waiting request. */
  private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(8);

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);
  private static final long STALL_CHECK_INTERVAL_MILLIS = 50;

  /** With those that run, a thousand analysts can send a query at the same moment. */
  private static final int MAX_WAITER_COUNT = 768;

  /**
   * A quarter more than the capacity is reserved for clients that hold at most a sixteenth each.
   */
  private static final int RESERVE_DIVISOR = 4;

  private static final int SMALL_SHARE_DIVISOR = 16;

  private final long capacity;
  private final String unit;
  private final @Nullable Memory memory;
  private final Set<Reservation> holders = new HashSet<>();
  private final Map<String, Long> usedByClient = new HashMap<>();

  /** In order of arrival. */
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  private long used;
  private long nextStallCheckNanos = System.nanoTime();

  /** {@code excess} has what requests take beyond their shares of {@code budget}. */
  private record Memory(
      MemoryAccount account, MemoryAccount.Budget budget, MemoryAccount.Budget excess) {}

  private record Waiter(Reservation reservation, long amount, CountDownLatch granted) {}

  public ResourceLimit(long capacity, String unit) {
    this.capacity = capacity;
    this.unit = unit;
    memory = null;
  }

  /** Creates a limit of bytes, which must also fit {@code account}. */
  public ResourceLimit(long capacity, String unit, MemoryAccount account) {
    this.capacity = capacity;
    this.unit = unit;
    memory =
        new Memory(
            account,
            account.createBudget(capacity + capacity / RESERVE_DIVISOR),
            account.createBudget(0));
  }

  public long getCapacity() {
    return capacity;
  }

  /** Returns a handler that holds one unit while {@code handler} runs. */
  public Handler limitHandler(Handler handler) {
    return context -> {
      try (Reservation reservation = createReservation(ClientConnection.of(context))) {
        reservation.resize(1);
        handler.handle(context);
      }
    };
  }

  public Reservation createReservation(ClientConnection connection) {
    return new Reservation(connection);
  }

  /**
   * Returns the longest-stalled holders whose shares the waiters need, each only once. One waiter
   * in each interval checks for all.
   */
  private synchronized List<ClientConnection> selectStalledClients() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextStallCheckNanos < 0) {
      return List.of();
    }
    nextStallCheckNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(STALL_CHECK_INTERVAL_MILLIS);
    // The other budgets of the account release their memory without notice.
    waiters.removeIf(Reservation::tryGrant);
    // If a waiter lacks only memory of the account, the usable capacity is what is in use.
    boolean isAccountFull = waiters.stream().anyMatch(waiter -> waiter.reservation().lacksMemory);
    long shortage =
        (isAccountFull ? Math.max(0, used - capacity) : used - capacity)
            + waiters.stream()
                .mapToLong(waiter -> waiter.amount() - waiter.reservation().amount)
                .sum()
            - holders.stream()
                .filter(holder -> holder.aborted)
                .mapToLong(holder -> holder.amount)
                .sum();
    List<Reservation> stalled =
        holders.stream()
            .filter(holder -> !holder.aborted)
            .map(holder -> Map.entry(holder, holder.connection.getStallTime()))
            .filter(stall -> stall.getValue().compareTo(STALL_TIMEOUT) >= 0)
            .sorted(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .toList();
    List<ClientConnection> selected = new ArrayList<>();
    for (Reservation holder : stalled.reversed()) {
      if (shortage > 0) {
        shortage -= holder.amount;
        holder.aborted = true;
        selected.add(holder.connection);
      }
    }
    return selected;
  }

  private BordermineException createOverloadError() {
    return new BordermineException(
        ErrorCode.OVERLOADED,
        "the coordinator has reached its limit of %d %s".formatted(capacity, unit));
  }

  /** One request's share, which is initially zero. */
  public final class Reservation implements AutoCloseable {
    private final ClientConnection connection;
    private long amount;
    private long excessBytes;
    private boolean aborted;
    private boolean indefinite;
    private boolean lacksMemory;

    private Reservation(ClientConnection connection) {
      this.connection = connection;
    }

    public void resize(long newAmount) {
      if (newAmount > capacity) {
        throw new BordermineException(
            ErrorCode.RESULT_TOO_LARGE,
            "the request exceeds the limit of %d %s; request fewer rows".formatted(capacity, unit));
      }
      var waiter = new Waiter(this, newAmount, new CountDownLatch(1));
      synchronized (ResourceLimit.this) {
        if (tryResize(newAmount)) {
          waiters.removeIf(Reservation::tryGrant);
          return;
        }
        if (waiters.size() >= MAX_WAITER_COUNT) {
          throw createOverloadError();
        }
        waiters.add(waiter);
      }
      awaitGrant(waiter);
    }

    /**
     * Takes up to {@code maxShare} bytes from the limit, and the rest from the account. For those
     * it waits until the leader has evicted enough idle tiers.
     */
    public void resizeWithExcess(long byteCount, long maxShare) {
      MemoryAccount account = requireNonNull(memory).account;
      // The rest is for what no eviction frees.
      long maxBytes = account.getCapacityBytes() / 8 * 7;
      if (byteCount > Math.max(maxShare, maxBytes)) {
        throw new BordermineException(
            ErrorCode.RESULT_TOO_LARGE,
            "the request needs about %d MiB of heap for its rows, and the coordinator has %d MiB; raise the threshold, request fewer rows, or give the coordinators more heap"
                .formatted(byteCount >> 20, maxBytes >> 20));
      }
      resize(Math.min(byteCount, maxShare));
      long addedBytes = byteCount - amount - excessBytes;
      memory.excess.addUsedBytes(addedBytes);
      excessBytes += addedBytes;
      if (addedBytes > 0 && !awaitCapacity(account)) {
        throw new BordermineException(
            ErrorCode.OVERLOADED,
            "the request needs about %d MiB of heap for its rows, which other queries and their results use; retry later, or request fewer rows"
                .formatted(byteCount >> 20));
      }
    }

    private static boolean awaitCapacity(MemoryAccount account) {
      try {
        return account.awaitCapacity(EVICTION_TIMEOUT);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
    }

    /**
     * Adds {@code increment} if that needs no waiting and at most half of the capacity is then
     * used.
     */
    public boolean tryGrowOptionally(long increment) {
      synchronized (ResourceLimit.this) {
        return used + increment <= capacity / 2 && tryResize(amount + increment);
      }
    }

    /**
     * Keeps the share for a request without a timeout. Returns false if the client's shares of that
     * kind would exceed half of the capacity, because waiting for them would not help other
     * clients.
     */
    boolean tryHoldIndefinitely() {
      synchronized (ResourceLimit.this) {
        long heldAmount =
            holders.stream()
                .filter(holder ->
                    holder.indefinite
                        && holder.connection.getClientId().equals(connection.getClientId()))
                .mapToLong(holder -> holder.amount)
                .sum();
        indefinite = amount == 0 || heldAmount + amount <= capacity / 2;
        return indefinite;
      }
    }

    private void awaitGrant(Waiter waiter) {
      long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
      try {
        do {
          selectStalledClients().forEach(ClientConnection::abortRequest);
        } while (!waiter.granted().await(STALL_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
            && System.nanoTime() - deadlineNanos < 0);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      synchronized (ResourceLimit.this) {
        if (waiters.remove(waiter)) {
          throw createOverloadError();
        }
      }
    }

    private static boolean tryGrant(Waiter waiter) {
      boolean granted = waiter.reservation().tryResize(waiter.amount());
      if (granted) {
        waiter.granted().countDown();
      }
      return granted;
    }

    private boolean tryResize(long newAmount) {
      long change = newAmount - amount;
      long share = usedByClient.getOrDefault(connection.getClientId(), 0L) + change;
      long reserve = share <= capacity / SMALL_SHARE_DIVISOR ? capacity / RESERVE_DIVISOR : 0;
      boolean fitsCapacity = change <= 0 || used + change <= capacity + reserve;
      lacksMemory = fitsCapacity && memory != null && !memory.budget.tryAddBytes(change);
      if (!fitsCapacity || lacksMemory) {
        return false;
      }
      used += change;
      amount = newAmount;
      usedByClient.compute(connection.getClientId(), (_, _) -> share == 0 ? null : share);
      if (amount == 0) {
        holders.remove(this);
      } else {
        holders.add(this);
      }
      return true;
    }

    @Override
    public void close() {
      resize(0);
      if (memory != null) {
        memory.excess.addUsedBytes(-excessBytes);
        excessBytes = 0;
      }
    }
  }
}
