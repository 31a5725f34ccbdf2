package io.bordermine.benchmarks.multiplied;

/**
 * What the driver sets at the multiplier.
 *
 * @param phase its name, for the coordinators' hosts
 * @param spreadMillis the clones of a real site repeat its commit within this time
 * @param offSiteCount this many sites, the last ones, are disconnected
 * @param frozenProcess the id of the coordinator that its host should pause, or ""
 */
public record Conditions(String phase, long spreadMillis, int offSiteCount, String frozenProcess) {
  static final String PATH = "/conditions";
  static final Conditions NONE = new Conditions("none", 0, 0, "");
}
