package io.bordermine.site.ingestion;

import io.bordermine.core.Validation;
import io.bordermine.server.JsonExchange;
import io.bordermine.site.log.index.RetainedDate;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.Fence;
import java.time.LocalDate;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The endpoints that list, reinsert and purge retained batches. The primary serves them. */
final class RetentionHandlers {
  private record DateEntry(
      LocalDate date, int batchCount, long basketCount, long byteCount, boolean insideWindow) {
    DateEntry(RetainedDate date, int firstWindowDay) {
      this(
          LocalDate.ofEpochDay(date.epochDay()),
          date.batchCount(),
          date.basketCount(),
          date.byteCount(),
          date.epochDay() >= firstWindowDay);
    }
  }

  private RetentionHandlers() {}

  static CompletableFuture<?> listDates(IngestionService site, JsonExchange exchange) {
    DayRange range = parseRange(exchange);
    return site.runCommand(_ -> site.getLog().getIndex().listRetainedDates())
        .thenCombine(
            site.getFirstReinsertableDay(),
            (dates, firstWindowDay) ->
                Map.of(
                    "dates",
                    dates.stream()
                        .filter(date -> range.containsDay(date.epochDay()))
                        .map(date -> new DateEntry(date, firstWindowDay))
                        .toList()));
  }

  static CompletableFuture<?> reinsertBatches(IngestionService site, JsonExchange exchange) {
    return site.reinsertRetained(parseRange(exchange));
  }

  static CompletableFuture<?> purgeBatches(IngestionService site, JsonExchange exchange) {
    var parameters =
        new QueryParameters(
            exchange.getQueryParameters(), "fromDate", "toDate", "allDates", "fence");
    DayRange range = PartitionHandlers.parseRange(parameters);
    Validation.checkArgument(
        parameters.parseFlag("allDates")
            ? range.equals(DayRange.ALL)
            : parameters.findValue("toDate") != null,
        "pass either toDate, with an optional fromDate, or allDates=true");
    Fence fence = parameters.parseFence();
    return fence == null ? site.purgeRetained(range) : site.purgeRetained(range, fence);
  }

  private static DayRange parseRange(JsonExchange exchange) {
    return PartitionHandlers.parseRange(
        new QueryParameters(exchange.getQueryParameters(), "fromDate", "toDate"));
  }
}
