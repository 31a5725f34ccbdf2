package io.bordermine.benchmarks.multiplied;

import java.util.Set;

/**
 * What the driver sets at the multiplier.
 *
 * @param phase its name, for the coordinators' hosts
 * @param spreadMillis the clones of a real site repeat its commit within this time, or not yet if
 *     it is {@link #HOLD_COMMITS}
 * @param offSites these are disconnected
 * @param pausedSites these handle no message, and send no reply
 * @param deadPrimarySite the site whose primary is disconnected, or ""
 * @param frozenProcess the id of the coordinator that its host should pause, {@link #ALL_PROCESSES}
 *     or ""
 * @param machinesLost whether one copy of every second site is silent, with open connections
 */
public record Conditions(
    String phase,
    long spreadMillis,
    Set<String> offSites,
    Set<String> pausedSites,
    String deadPrimarySite,
    String frozenProcess,
    boolean machinesLost) {
  static final String PATH = "/conditions";

  /** A host posts 1 after pausing its coordinator, and -1 after the restart. Returns the sum. */
  static final String PAUSES_PATH = "/pauses";

  static final String ALL_PROCESSES = "all";
  static final long HOLD_COMMITS = -1;
  static final Conditions NONE = new Conditions("none", 0, Set.of(), Set.of(), "", "", false);

  Conditions withPhase(String name, long millis) {
    return new Conditions(
        name, millis, offSites, pausedSites, deadPrimarySite, frozenProcess, machinesLost);
  }

  Conditions withOffSites(Set<String> sites) {
    return new Conditions(
        phase, spreadMillis, sites, pausedSites, deadPrimarySite, frozenProcess, machinesLost);
  }

  Conditions withPausedSites(Set<String> sites) {
    return new Conditions(
        phase, spreadMillis, offSites, sites, deadPrimarySite, frozenProcess, machinesLost);
  }

  Conditions withDeadPrimary(String site) {
    return new Conditions(
        phase, spreadMillis, offSites, pausedSites, site, frozenProcess, machinesLost);
  }

  Conditions withFrozenProcess(String id) {
    return new Conditions(
        phase, spreadMillis, offSites, pausedSites, deadPrimarySite, id, machinesLost);
  }

  Conditions withMachinesLost(boolean lost) {
    return new Conditions(
        phase, spreadMillis, offSites, pausedSites, deadPrimarySite, frozenProcess, lost);
  }
}
