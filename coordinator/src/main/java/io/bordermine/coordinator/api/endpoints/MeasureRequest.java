package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.admission.RequestMemory;
import io.bordermine.coordinator.api.delivery.PageRequest;
import io.bordermine.coordinator.api.delivery.ResultWorkspace;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.MeasureSource;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The extra measures that one request asks of a result, and where they come from. */
record MeasureRequest(ExtraMeasures measures, MeasureSource source, RequestMemory memory) {
  /** Fails unless the client may have {@code measures} of the result of {@code lease}. */
  static MeasureRequest create(
      ApiServices services,
      Context context,
      ResultStore.Lease lease,
      ExtraMeasures measures,
      Duration timeout,
      Supplier<SavedMeasures> saved) {
    if (measures.isEmpty()) {
      return new MeasureRequest(measures, SavedMeasures.NONE, RequestMemory.of(context));
    }
    Validation.checkArgument(
        lease.getResult().base() == null
            && !JsonMapper.shared().readTree(lease.getDescription()).has("item"),
        "values and adjustedLift need the result of a query, not a comparison or substitutes");
    if (measures.values()) {
      services.disclosure().checkValues(context);
    }
    Result.SiteSubsets baskets = lease.findBaskets();
    return new MeasureRequest(
        measures,
        baskets == null
            ? saved.get()
            : new SiteMeasures(
                services,
                context,
                lease,
                baskets,
                timeout,
                ClientConnection.of(context)::checkConnected),
        RequestMemory.of(context));
  }

  static void checkComplete(List<String> uncountedSites) {
    if (!uncountedSites.isEmpty()) {
      throw new BordermineException(
          ErrorCode.SITE_UNREACHABLE,
          "values and adjustedLift lack the baskets of site %s, which does not answer; wait for it, or leave it out of the scope"
              .formatted(uncountedSites.getFirst()),
          uncountedSites);
    }
  }

  /** Returns the fields that describe the extra measures of a reply. */
  static Map<String, Object> describeMeasures(
      @Nullable ItemsetValues values, List<String> uncountedSites) {
    Map<String, Object> fields = new LinkedHashMap<>();
    if (values != null) {
      fields.put("unvaluedBasketCount", values.unvaluedBasketCount());
    }
    if (!uncountedSites.isEmpty()) {
      fields.put("uncountedSites", uncountedSites);
    }
    return fields;
  }

  /** A page of itemsets with their values. */
  record ValuedPage(int matchCount, ResultColumns columns, ItemsetValues values) {}

  ValuedPage readPage(ResultWorkspace.Session session, Result result, PageRequest request) {
    boolean sorts = measures.sort() != null;
    // This format is read as one table.
    ResultWorkspace.Page page =
        session.browsePage(
            result,
            new PageRequest(
                OutputFormat.TABLE,
                sorts ? 0 : request.offset(),
                sorts ? ExtraMeasures.MAX_SORTED_ITEMSETS : request.limit(),
                request.includeNames(),
                request.filter(),
                request.sort(),
                request.catalog()));
    measures.checkItemsetCount(page.matchCount());
    ItemsetTable table = page.blocks().iterator().next();
    memory.reserveRows(SiteMeasures.BYTES_PER_ROW * table.getRowCount());
    ItemsetValues values = source.sumValues(table.listItemsets());
    table = sorts ? values.sortPage(table, measures, request.offset(), request.limit()) : table;
    return new ValuedPage(
        page.matchCount(),
        ResultColumns.ofItemsets(table, result.basketCount(), request.getNameCatalog())
            .addValues(table.listItemsets(), values),
        values);
  }
}
