package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.parseLines;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Expected to fail: an analyst token derives a count below 5 by a subtraction. See
 * journal/bugs/security/s4-s6-differences.md. A case fails once the subtraction has another result.
 */
@Timeout(120)
final class DifferencingTest {
  @AutoClose private final ApiFixture api;

  DifferencingTest(@TempDir Path directory) throws Exception {
    api = ApiFixture.startSecured(directory, QueryApi.Limits.createDefault());
    api.reportedBasketCount = 2000;
    api.countsByDay = Map.of("north", Map.of(0, 1000L), "south", Map.of(0, 1000L));
  }

  private JsonNode queryFirstRow(ItemsetListing listing, boolean converged, String scope)
      throws Exception {
    api.onSubmit = listener -> listener.onAnswer(ApiFixture.createAnswer(listing, 2000, converged));
    String body = "{'minCount': 5, 'stopWhenConverged': true, 'scope': " + scope + "}";
    return parseLines(api.sendRequest("POST", "/v1/queries", body)).getLast().at("/itemsets/0");
  }

  private long queryExactCount(long count, String scope) throws Exception {
    var snapshot = new CountSnapshot(ApiFixture.createPlan(1), new long[] {2000, count});
    return queryFirstRow(ItemsetListing.ofExact(snapshot, 5), false, scope).path("count").asLong();
  }

  @Test
  void knownBugTwoScopesRevealNoSmallCount() throws Exception {
    long difference = queryExactCount(102, "{}") - queryExactCount(100, "{'sites': ['south']}");
    abortIfRevealed("S4", 2, difference);
  }

  @Test
  void knownBugTwoItemsetsRevealNoBasket() throws Exception {
    Plan plan =
        Plan.EMPTY.extend(
            new PlanDelta(0, List.of("a", "b"), new long[] {Plan.createKey(2, 0)}, new int[0]));
    var listing = ItemsetListing.ofExact(new CountSnapshot(plan, new long[] {2000, 12, 11, 11}), 5);
    long difference =
        queryFirstRow(listing, false, "{}").path("count").asLong()
            - parseLines(api.sendRequest("POST", "/v1/queries", "{'minCount': 5, 'minLength': 2}"))
                .getLast()
                .at("/itemsets/0/count")
                .asLong();
    abortIfRevealed("S6", 1, difference);
  }

  private static void abortIfRevealed(String bugId, long smallCount, long difference) {
    assertEquals(
        smallCount,
        difference,
        bugId + " no longer shows: expect another difference, and remove its known issue");
    abort("known bug %s: a subtraction reveals the count %d".formatted(bugId, smallCount));
  }
}
