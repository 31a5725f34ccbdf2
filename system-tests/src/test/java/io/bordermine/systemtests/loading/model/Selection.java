package io.bordermine.systemtests.loading.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The baskets of a range of dates and of an hour. Null selects all. */
public record Selection(@Nullable DateRange range, @Nullable Integer hour) {
  public static final Selection ALL = new Selection(null, null);

  public boolean contains(Basket basket) {
    return (range == null || range.contains(basket.date()))
        && (hour == null || hour.equals(basket.hour()));
  }

  /** Returns the {@code scope} of a request for these baskets at {@code sites}. */
  public Map<String, Object> createScope(List<String> sites) {
    Map<String, Object> scope = new HashMap<>(Map.of("sites", sites));
    if (range != null) {
      scope.putAll(Map.of("fromDate", range.from().toString(), "toDate", range.to().toString()));
    }
    if (hour != null) {
      scope.put("tags", Map.of("hour", List.of(hour.toString())));
    }
    return scope;
  }
}
