package io.bordermine.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A basket that its site counts once for each date and {@code id}.
 *
 * @param id null for a basket that only has {@code tags} or {@code values}
 * @param values the amount of each of {@code items}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Receipt(
    @Nullable String id,
    List<String> items,
    @Nullable Map<String, String> tags,
    @Nullable List<BigDecimal> values) {
  public Receipt(@Nullable String id, List<String> items, @Nullable Map<String, String> tags) {
    this(id, items, tags, null);
  }

  public Receipt(String id, List<String> items) {
    this(id, items, null, null);
  }
}
