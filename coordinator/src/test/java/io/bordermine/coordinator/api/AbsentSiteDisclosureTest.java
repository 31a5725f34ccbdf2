package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.assertJson;
import static io.bordermine.coordinator.api.ApiFixture.parseLines;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.SiteCounts;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.runtime.security.Token;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What an analyst token is shown while a site does not answer. */
@Timeout(120)
final class AbsentSiteDisclosureTest {
  @AutoClose private final ApiFixture api;

  AbsentSiteDisclosureTest(@TempDir Path directory) throws Exception {
    api = ApiFixture.startSecured(directory, QueryApi.Limits.createDefault());
    api.reportedBasketCount = 1000;
  }

  private static SiteCounts createExactCounts(long count, long basketCount) {
    return new SiteCounts(new long[] {count}, new long[] {count}, basketCount);
  }

  private void setCounts(
      Map<String, SiteCounts> counts, List<String> absentSites, List<CountGroup> groups) {
    api.onCount =
        _ ->
            new QueryEngine.ItemsetCounts(
                Cut.EMPTY,
                Membership.createInitial(counts.keySet()),
                counts,
                absentSites,
                absentSites,
                groups,
                Map.of());
  }

  private HttpResponse<String> sendCount(String fields) throws Exception {
    return api.sendRequest(
        "POST", "/v1/counts", "{'itemsets': [['x']], 'allowLag': 'unreachable', " + fields + "}");
  }

  @Test
  void absentSiteRevealsNoCountOfItsPool() throws Exception {
    api.countsByDay = Map.of("a", Map.of(0, 1L), "b", Map.of(0, 60L), "c", Map.of(0, 90L));
    var unknown = new SiteCounts(new long[] {0}, new long[] {60}, 60);
    for (int count = 0; count < 2; count++) {
      setCounts(Map.of("a", createExactCounts(count, 1), "b", unknown), List.of("b"), List.of());
      JsonNode reply = parseLines(sendCount("'scope': {'sites': ['a', 'b']}")).getFirst();
      assertEquals(61, reply.at("/itemsets/0/upperBound").asLong());
    }
  }

  private JsonNode countGroupWithoutSite(String absentSite, long presentCount) throws Exception {
    api.countsByDay = Map.of("a", Map.of(0, 300L), "b", Map.of(0, 100L), "c", Map.of(0, 400L));
    long presentSize = absentSite.equals("b") ? 700 : 400;
    setCounts(
        Map.of(
            "a", createExactCounts(2, 300),
            "b", createExactCounts(37, 100),
            "c", createExactCounts(50, 400)),
        List.of(absentSite),
        List.of(CountGroup.ofExact("1970-01-01", new long[] {presentCount, presentSize})));
    return parseLines(sendCount("'groupBy': 'day'")).getFirst().at("/groups/0/counts/0");
  }

  @Test
  void groupRevealsNoSumThatAnAbsentSiteMasks() throws Exception {
    // The interval of site b masks the count of site a, which is 52 minus that of site c.
    assertJson("{'lowerBound': 0, 'upperBound': 89}", countGroupWithoutSite("b", 52));
    assertJson("{'lowerBound': 39, 'upperBound': 89}", countGroupWithoutSite("c", 39));
    api.role = Token.Role.ADMINISTRATOR;
    assertJson("{'lowerBound': 52, 'upperBound': 89}", countGroupWithoutSite("b", 52));
  }

  /** Site site-000 is outside the group, and misses {@code checkCount} checks of its tags. */
  private HttpResponse<String> countTagOfSiteGroup(EngineStatus.SiteHealth health, int checkCount)
      throws Exception {
    var cell = new SiteWindow.Cell(List.of("gold"), new int[] {0}, new int[] {40});
    var tags =
        new SiteWindow.TagCounts(Map.of("card", Set.of("gold")), Map.of(), List.of(cell), false);
    var known =
        new SiteWindow(
            40, new SiteWindow.DateCounts(SitePosition.ORIGIN, Map.of(0, 40L), tags), true);
    api.role = Token.Role.ADMINISTRATOR;
    api.statusSite = "a";
    assertEquals(200, api.sendRequest("PUT", "/v1/site-groups/g", "{'sites': ['a']}").statusCode());
    api.role = Token.Role.ANALYST;
    api.statusSite = "site-000";
    api.siteHealth = health;
    var remainingCount = new AtomicInteger(checkCount);
    api.onWindows =
        _ ->
            Map.of(
                "a",
                known,
                "site-000",
                remainingCount.getAndDecrement() > 0 ? new SiteWindow(40, null, false) : known);
    setCounts(Map.of("a", createExactCounts(20, 40)), List.of(), List.of());
    return sendCount("'scope': {'siteGroup': 'g', 'tags': {'card': ['gold']}}");
  }

  @Test
  void tagOfASiteGroupIsDeniedWhileTheTagsOfAnotherSiteAreUnknown() throws Exception {
    HttpResponse<String> response = countTagOfSiteGroup(EngineStatus.SiteHealth.UNREACHABLE, 100);
    assertEquals(403, response.statusCode(), response.body());
    assertTrue(response.body().contains("tags at site-000 are unknown"), response.body());
  }

  @Test
  void tagOfASiteGroupWaitsForASlowSite() throws Exception {
    HttpResponse<String> response = countTagOfSiteGroup(EngineStatus.SiteHealth.SLOW, 5);
    assertEquals(200, response.statusCode(), response.body());
  }
}
