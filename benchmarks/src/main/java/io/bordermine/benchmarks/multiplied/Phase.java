package io.bordermine.benchmarks.multiplied;

import io.bordermine.core.Validation;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The load of one phase.
 *
 * @param commitRate commits a second of 600 sites; more sites commit at the same rate each
 */
record Phase(String name, double seconds, double commitRate, int analystCount, Set<Trait> traits) {
  enum Trait {
    /** The day's mix, with deep and scoped queries, watches and count requests. */
    DAY_MIX,
    /** 1% of the sites are disconnected. */
    OUTAGE,
    /** All sites expire their oldest day from the fifth to the tenth second. */
    EXPIRY,
    /** The batches have the new items of a launch. */
    LAUNCH,
    /** The leader is paused from the fifth second on. */
    FROZEN_LEADER,
    /** A quarter of the site machines lose power in the fifth second. Each site keeps a copy. */
    LOST_MACHINES,
    /** The events of {@code replay --workload day}. */
    DAY_EVENTS,
    /** A commit has one second of baskets at five times the average rate. */
    TILLS,
    /** The sites that are off fall a day behind, and return in the fifth second. */
    BACKLOG,
    /** Each query has a new client, and thus new connections with a full TLS handshake. */
    RECONNECT,
    /** A commit has 20 minutes of baskets instead of 10. */
    DOUBLE_BATCHES,
    /** A third of the sites are disconnected for the first three quarters of the phase. */
    MASS_RETURN,
    /** All sites expire their 14 oldest days in the fifth second. */
    MASS_EXPIRY,
    /** The leader is paused after the first third of the phase. */
    FAILOVER,
    /** All coordinators are killed in the fifth second, and restarted. */
    RESTART
  }

  private static final Set<Trait> DAY = EnumSet.of(Trait.DAY_MIX, Trait.OUTAGE);
  private static final Set<Trait> LAUNCH = EnumSet.of(Trait.DAY_MIX, Trait.OUTAGE, Trait.LAUNCH);

  private static final List<Phase> PRESETS =
      List.of(
          new Phase("undisturbed", 60, 24, 40, Set.of()),
          new Phase("400-analysts", 30, 35, 400, Set.of()),
          new Phase("1000-analysts", 30, 35, 1000, Set.of()),
          new Phase("expiry", 35, 0, 40, Set.of(Trait.EXPIRY)),
          new Phase("deep-scoped", 60, 30, 40, Set.of(Trait.DAY_MIX)),
          new Phase("sites-off", 60, 30, 40, DAY),
          new Phase("150-commits", 60, 150, 40, DAY),
          new Phase("600-commits", 60, 600, 40, DAY),
          new Phase("tills", 100, 600, 40, EnumSet.of(Trait.DAY_MIX, Trait.OUTAGE, Trait.TILLS)),
          new Phase("day", 576, 150, 40, EnumSet.of(Trait.DAY_MIX, Trait.OUTAGE, Trait.DAY_EVENTS)),
          new Phase("backlog", 30, 30, 40, EnumSet.of(Trait.OUTAGE, Trait.BACKLOG)),
          new Phase(
              "lost-machines",
              65,
              150,
              40,
              EnumSet.of(Trait.DAY_MIX, Trait.OUTAGE, Trait.LOST_MACHINES)),
          new Phase("launch", 90, 150, 40, LAUNCH),
          new Phase("launch-slow", 60, 20, 40, LAUNCH),
          new Phase(
              "frozen-leader",
              60,
              0,
              40,
              EnumSet.of(Trait.DAY_MIX, Trait.OUTAGE, Trait.FROZEN_LEADER)),
          new Phase(
              "mass-return",
              160,
              150,
              40,
              EnumSet.of(Trait.DAY_MIX, Trait.DOUBLE_BATCHES, Trait.MASS_RETURN)),
          new Phase("mass-expiry", 45, 24, 40, EnumSet.of(Trait.DAY_MIX, Trait.MASS_EXPIRY)),
          new Phase(
              "launch-failover",
              54,
              150,
              40,
              EnumSet.of(Trait.DAY_MIX, Trait.DOUBLE_BATCHES, Trait.LAUNCH, Trait.FAILOVER)),
          new Phase("restart", 50, 24, 40, EnumSet.of(Trait.DAY_MIX, Trait.RESTART)));

  /** Parses {@code PRESET[:MODIFIER]...}, such as {@code launch:seconds=30:-outage}. */
  static Phase parseText(String text) {
    String[] parts = text.split(":", -1);
    Phase preset =
        PRESETS.stream()
            .filter(phase -> phase.name.equals(parts[0]))
            .findFirst()
            .orElseThrow(() ->
                Validation.createError(
                    "the phase is %s, expected one of %s"
                        .formatted(parts[0], PRESETS.stream().map(Phase::name).toList())));
    double seconds = preset.seconds;
    double commitRate = preset.commitRate;
    int analystCount = preset.analystCount;
    Set<Trait> traits = EnumSet.noneOf(Trait.class);
    traits.addAll(preset.traits);
    for (String modifier : Arrays.asList(parts).subList(1, parts.length)) {
      String value = modifier.substring(modifier.indexOf('=') + 1);
      switch (modifier.replaceFirst("=.*", "=")) {
        case "seconds=" -> seconds = Double.parseDouble(value);
        case "commits=" -> commitRate = Double.parseDouble(value);
        case "analysts=" -> analystCount = Integer.parseInt(value);
        case "+outage" -> traits.add(Trait.OUTAGE);
        case "-outage" -> traits.remove(Trait.OUTAGE);
        case "+reconnect" -> traits.add(Trait.RECONNECT);
        case "+day" -> traits.add(Trait.DAY_MIX);
        case "-day" -> traits.remove(Trait.DAY_MIX);
        default ->
            throw Validation.createError(
                "the modifier is %s, expected seconds=N, commits=N, analysts=N, +outage, -outage, +day, -day or +reconnect"
                    .formatted(modifier));
      }
    }
    return new Phase(text, seconds, commitRate, analystCount, traits);
  }

  boolean hasTrait(Trait trait) {
    return traits.contains(trait);
  }

  /** Returns whether it has one of the events of {@code replay --workload limits}. */
  boolean isAtLimit() {
    return Stream.of(Trait.MASS_RETURN, Trait.MASS_EXPIRY, Trait.FAILOVER, Trait.RESTART)
        .anyMatch(this::hasTrait);
  }

  /** Returns whether the analysts accept a converged answer at the start. */
  boolean hasAbsentSites() {
    return hasTrait(Trait.OUTAGE) || hasTrait(Trait.MASS_RETURN);
  }

  /** Returns a fraction of the duration. */
  long computeOffsetNanos(double fraction) {
    return (long) (fraction * seconds * 1e9);
  }

  /** Returns the time between two commits of a site, or 0 if there are none. */
  long getCommitPeriodMillis() {
    return commitRate == 0 ? 0 : Math.round(600_000 / commitRate);
  }
}
