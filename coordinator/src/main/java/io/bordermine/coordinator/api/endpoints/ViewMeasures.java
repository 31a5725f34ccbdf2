package io.bordermine.coordinator.api.endpoints;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.delivery.ResultWorkspace;
import io.bordermine.coordinator.api.documents.Documents;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.analysis.MeasureSource;
import io.javalin.http.Context;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Collects the {@link SavedMeasures} that the view of a saved result shows. */
record ViewMeasures(
    ApiServices services, Context context, SavedResults saved, ResultWorkspace.Session session) {
  /**
   * Returns the stored measures together with those that {@code view} adds, or no bytes if it adds
   * none.
   *
   * @param storedId the result whose measures are stored, if it is a saved one
   * @param retained the answer whose sites compute the others; null if it has expired
   */
  byte[] encodeAdditions(
      String storedId,
      ResultStore.Lease lease,
      ResultStore.@Nullable Lease retained,
      @Nullable JsonNode view,
      ItemCatalog catalog)
      throws IOException {
    ExtraMeasures measures = SavedView.readMeasures(view);
    if (measures.isEmpty()) {
      return new byte[0];
    }
    SavedMeasures stored =
        Documents.isSavedResultId(storedId)
            ? saved.readMeasures(storedId, ClientConnection.of(context))
            : SavedMeasures.NONE;
    MeasureSource source =
        MeasureRequest.create(
                services,
                context,
                retained == null ? lease : retained,
                measures,
                QueryParameters.DEFAULT_TIMEOUT,
                () -> stored)
            .source();
    Result result = lease.getResult();
    ItemsetFilter filter = SavedView.readRows(requireNonNull(view), catalog).filter();
    ItemsetSelection rows =
        session.analyzeResult(
            result, 0, matches -> result.view().keepTop(matches).filter(filter, catalog));
    return stored.containsMeasures(rows, measures)
        ? new byte[0]
        : Documents.encodeContent(
            stored.addMeasures(SavedMeasures.computeMeasures(rows, measures, source)));
  }
}
