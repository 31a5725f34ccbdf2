package io.bordermine.node.configuration;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The role of a process. */
public enum Role {
  COORDINATOR,
  AGGREGATOR,
  SITE;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
