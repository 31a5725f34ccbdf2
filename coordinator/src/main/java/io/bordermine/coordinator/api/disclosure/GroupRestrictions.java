package io.bordermine.coordinator.api.disclosure;

import java.util.Set;

/**
 * The keys of the groups that a client may not see singly.
 *
 * @param pooledKeys their counts are shown only as a sum
 * @param omittedKeys the pooled keys that must not be shown at all
 */
public record GroupRestrictions(Set<String> pooledKeys, Set<String> omittedKeys) {
  public static final GroupRestrictions NONE = new GroupRestrictions(Set.of(), Set.of());
}
