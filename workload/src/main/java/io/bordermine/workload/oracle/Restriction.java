package io.bordermine.workload.oracle;

import java.util.Set;

/** The filters {@code include}, {@code maxLength} and {@code topK}, which restrict a search. */
public record Restriction(Set<String> include, int maxLength, int topK) {
  public static final int UNLIMITED = Integer.MAX_VALUE;
  public static final Restriction NONE = new Restriction(Set.of(), UNLIMITED, UNLIMITED);
}
