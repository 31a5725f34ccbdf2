package io.bordermine.workload.replay;

import io.bordermine.workload.generator.Chain;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;

/**
 * The parameters of one replay.
 *
 * @param compression simulated seconds of basket traffic for each real second
 * @param idleSeconds the pause between the initial queries and the timed part
 * @param thinkSeconds an analyst's median pause between queries, in real seconds
 * @param minQueryCount analysts continue past {@code durationSeconds} until they have sent this
 *     many
 * @param settleSeconds count-ahead has ended once the tiers are unchanged for this long
 * @param faults whether the {@link FaultSchedule} applies
 * @param firstDate the date of the oldest batches of the history
 * @param automaticExpiry whether the sites expire the oldest day themselves, at midnight UTC
 */
public record Scenario(
    Workload workload,
    long seed,
    int siteCount,
    long basketCount,
    double compression,
    double idleSeconds,
    double durationSeconds,
    int analystCount,
    double thinkSeconds,
    int minQueryCount,
    BigDecimal lowestSupport,
    String allowLag,
    int queryTimeoutSeconds,
    double settleSeconds,
    boolean faults,
    LocalDate firstDate,
    boolean automaticExpiry) {
  public static final LocalDate DEFAULT_FIRST_DATE = LocalDate.of(2020, 1, 1);
  public static final int DEFAULT_QUERY_TIMEOUT_SECONDS = 300;

  /**
   * An outage starts this long before the timed part, which exceeds the silence timeout of 10 s.
   */
  static final Duration OUTAGE_LEAD = Duration.ofSeconds(12);

  /** What happens besides the regular inserts, expiries and queries; see docs/workloads.md. */
  public enum Workload {
    ORDINARY,
    SALE,
    GROWTH,
    ROLLOUT,
    FAULTS,
    DAY,
    STEADY,
    EXPIRY,
    LAUNCH,
    LOWERING,
    PEAK,
    FAILOVER,
    SCOPES,
    TAGS,
    LIMITS;

    /** Returns whether it measures a target, on a window that expires day by day. */
    public boolean hasTargets() {
      return compareTo(DAY) >= 0;
    }

    /** Returns whether it has its own {@link FaultSchedule}. */
    public boolean hasOwnFaults() {
      return this == DAY || this == FAILOVER || this == LIMITS;
    }

    /** Returns whether it has the {@link DayMix} and the {@link SideRequests}. */
    boolean hasDayMix() {
      return this == DAY || this == LIMITS;
    }
  }

  /** Returns regular basket traffic alone, for a caller that sends its own queries. */
  public static Scenario createWithoutAnalysts(
      int siteCount, long basketCount, double batchesPerSecond) {
    return new Scenario(
        Workload.ORDINARY,
        1,
        siteCount,
        basketCount,
        batchesPerSecond * Chain.INTERVAL_SECONDS,
        0,
        3,
        0,
        0,
        0,
        BigDecimal.ONE,
        "slow",
        DEFAULT_QUERY_TIMEOUT_SECONDS,
        0,
        false,
        DEFAULT_FIRST_DATE,
        false);
  }

  Chain createChain() {
    return new Chain(
        workload.hasTargets() ? Chain.Model.LOCAL : Chain.Model.REGIONAL,
        seed,
        siteCount,
        basketCount);
  }

  /** Returns the sites whose processes are stopped, and which must not share them. */
  public List<String> listFaultSites() {
    return FaultSchedule.listFaults(this).stream()
        .flatMap(fault -> fault.sites().stream())
        .distinct()
        .toList();
  }

  /** Returns whether a site is unreachable throughout the timed part. */
  boolean hasOutage() {
    return faults && (workload == Workload.DAY || !workload.hasOwnFaults());
  }

  /** Returns the time from the first streamed batch to the timed part. */
  long computeLeadNanos() {
    return workload.hasTargets()
        ? (long) (idleSeconds * 1e9) + (hasOutage() ? OUTAGE_LEAD.toNanos() : 0)
        : 0;
  }

  /** Returns a fraction of the duration. */
  long computeOffsetNanos(double fraction) {
    return (long) (fraction * durationSeconds * 1e9);
  }
}
