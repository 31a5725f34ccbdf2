package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.assertJson;
import static io.bordermine.coordinator.api.ApiFixture.parseLines;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.SiteCounts;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.coordinator.api.disclosure.PooledCountMask;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.runtime.security.Token;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  private static SiteCounts createBounds(long lower, long upper, long basketCount) {
    return new SiteCounts(new long[] {lower}, new long[] {upper}, basketCount);
  }

  /** With one basket at site a, the absent site b is in its pool. */
  @ParameterizedTest
  @CsvSource({"1, 0", "50, 0", "50, 2", "50, 30"})
  void replyDoesNotShowWhichSmallCountsAnAbsentSiteProves(long basketCount, long presentCount)
      throws Exception {
    api.countsByDay = Map.of("a", Map.of(0, basketCount), "b", Map.of(0, 60L), "c", Map.of(0, 90L));
    Set<JsonNode> replies = new HashSet<>();
    for (SiteCounts absent :
        List.of(createBounds(0, 0, 60), createBounds(0, 1, 60), createBounds(3, 3, 60))) {
      setCounts(
          Map.of("a", createExactCounts(presentCount, basketCount), "b", absent),
          List.of("b"),
          List.of());
      JsonNode reply = parseLines(sendCount("'scope': {'sites': ['a', 'b']}")).getFirst();
      assertTrue(reply.at("/itemsets/0/upperBound").asLong() >= presentCount + absent.upper()[0]);
      replies.add(reply);
    }
    assertEquals(1, replies.size(), replies::toString);
  }

  @Test
  void poolIsWithheldWhateverItsAbsentSiteProves() throws Exception {
    api.countsByDay = Map.of("a", Map.of(0, 1L), "b", Map.of(0, 60L), "c", Map.of(0, 90L));
    setCounts(
        Map.of("a", createExactCounts(1, 1), "b", createExactCounts(5, 60)),
        List.of("b"),
        List.of());
    JsonNode reply = parseLines(sendCount("'scope': {'sites': ['a', 'b']}")).getFirst();
    assertEquals(61, reply.at("/itemsets/0/upperBound").asLong());
  }

  @Test
  void smallSumOfPooledSitesDoesNotShiftTheBoundsOfAnAbsentOne() {
    var mask =
        new PooledCountMask(
            new Disclosure(5), new TreeMap<>(Map.of("a", 50L, "b", 60L)), Set.of("a", "b"), true);
    for (long count = 0; count < 5; count++) {
      assertEquals(
          new CountInterval(0, 64),
          mask.maskCounts(List.of(CountInterval.ofCount(count), new CountInterval(0, 60))).total());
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
