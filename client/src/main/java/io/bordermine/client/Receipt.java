package io.bordermine.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A basket that its site counts once for each date and {@code id}.
 *
 * @param id null for a basket that only has {@code tags}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Receipt(@Nullable String id, List<String> items, @Nullable Map<String, String> tags) {
  public Receipt(String id, List<String> items) {
    this(id, items, null);
  }
}
