package io.bordermine.site.border.resources;

import io.bordermine.protocol.VectorCodec.Goal;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The size and time thresholds of a site's counts. No value changes a reply, except that {@code
 * maxExplicitCandidates} causes refusals, and the last two select an encoding.
 *
 * @param minCheckpointBaskets a smaller window is recounted after a restart
 * @param minCheckpointInterval between two checkpoints of one plan
 * @param shortMoveBaskets an update of up to this many baskets runs at once and in place
 * @param preferredExplicitCandidates above this number, a plan with a large quota uses bounds
 * @param maxExplicitCandidates a plan with more candidates above its quota is refused
 * @param gracePeriod how long a plan is kept after the coordinator has last listed or used it
 * @param supersededGracePeriod the same for a replaced version; covers requests in transit
 * @param standbyInterval a standby copy counts the batches of this interval together
 * @param timeSlice how long a scan runs before another of its class gets a turn
 * @param smallPlanItemsets scans for fewer itemsets all take about the time of reading the baskets
 * @param smallBatchBaskets smaller batches share a segment with their neighbours
 * @param minJoinCodedChanges fewer changed counts take at most 0.2 s even on a slow link, which
 *     does not repay the leader's decoding
 * @param fastLinkGoal the encoding of a refresh on a fast link
 */
public record BorderTuning(
    long minCheckpointBaskets,
    Duration minCheckpointInterval,
    long shortMoveBaskets,
    long preferredExplicitCandidates,
    long maxExplicitCandidates,
    Duration gracePeriod,
    Duration supersededGracePeriod,
    Duration standbyInterval,
    Duration timeSlice,
    long smallPlanItemsets,
    int smallBatchBaskets,
    int minJoinCodedChanges,
    Goal fastLinkGoal) {
  public static final BorderTuning DEFAULT =
      new BorderTuning(
          250_000,
          Duration.ofSeconds(30),
          50_000,
          5_000_000,
          32_000_000,
          Duration.ofSeconds(30),
          Duration.ofSeconds(3),
          Duration.ofSeconds(10),
          Duration.ofMillis(250),
          2_000,
          256,
          80_000,
          Goal.SPEED);

  /** Beyond this, the join codec saves a third, and takes the leader a large part of a second. */
  private static final int MAX_JOIN_CODED_CHANGES = 2_000_000;

  /** Returns whether a refresh with {@code changeCount} changed counts suits the join codec. */
  public boolean allowsJoinCoding(int changeCount) {
    return changeCount >= minJoinCodedChanges && changeCount <= MAX_JOIN_CODED_CHANGES;
  }

  /** Returns thresholds that a simulation with a few hundred baskets reaches. */
  public static BorderTuning drawRandom(RandomGenerator random) {
    return new BorderTuning(
        random.nextLong(100),
        Duration.ofMillis(100L << random.nextInt(9)),
        1L << random.nextInt(12),
        1L << random.nextInt(16),
        DEFAULT.maxExplicitCandidates,
        Duration.ofSeconds(random.nextLong(5, 31)),
        Duration.ofMillis(random.nextLong(3001)),
        Duration.ofMillis(100L << random.nextInt(8)),
        Duration.ofMillis(random.nextLong(251)),
        random.nextLong(1, 8),
        1 << random.nextInt(9),
        1,
        Goal.SPEED_AT_ANY_LENGTH);
  }
}
