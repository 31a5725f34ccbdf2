package io.bordermine.coordinator.results;

import io.bordermine.core.Validation;
import org.jspecify.annotations.Nullable;

/**
 * How the tree of {@code resultId} is sent.
 *
 * @param keep whether the client will name this result as the base of a later one
 * @param baseResultId a tree that the client has downloaded whole, with {@code keep}
 */
public record TreeOptions(
    String resultId,
    boolean packed,
    boolean keep,
    @Nullable String baseResultId,
    @Nullable String metadata) {
  public TreeOptions {
    Validation.checkArgument(
        packed || (!keep && baseResultId == null), "keep and base need packed=true");
  }

  public TreeOptions withMetadata(@Nullable String newMetadata) {
    return new TreeOptions(resultId, packed, keep, baseResultId, newMetadata);
  }
}
