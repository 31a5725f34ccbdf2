package io.bordermine.coordinator;

import java.util.List;

/**
 * The sites without which a watch sends no set.
 *
 * @param lateSites reachable sites that an exact answer cannot hold at an older sequence
 */
public record AwaitedSites(List<String> unreachableSites, List<String> lateSites) {
  public static final AwaitedSites NONE = ofUnreachable(List.of());

  public static AwaitedSites ofUnreachable(List<String> sites) {
    return new AwaitedSites(sites, List.of());
  }
}
