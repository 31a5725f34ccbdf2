package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The scopes that an analyst token may use in a deployment with a one-basket store day. */
@Timeout(180)
final class DisclosureTest {
  private static final String HOST_LIST =
      """
      coordinator 127.0.0.1
      site large 127.0.0.1 127.0.0.1
      site small 127.0.0.1 127.0.0.1
      """;
  private static final LocalDate DAY = LocalDate.of(2026, 3, 2);

  @Test
  void savedScopeIsCheckedAtTheCutOfItsAnswer(@TempDir Path directory) throws Exception {
    try (var _ = ClusterFixture.startDeployment(directory, HOST_LIST);
        var administrator = SecurityTest.createAdministratorClient(directory)) {
      for (int offset = -1; offset <= 1; offset++) {
        insertBaskets(administrator, "small", offset, offset == 0 ? 1 : 20);
      }
      Map<String, ?> query =
          Map.of("minCount", 5, "allowLag", "none", "scope", Map.of("toDate", DAY.toString()));
      String resultId = administrator.runQuery(query, _ -> {}).resultId();
      assertTrue(
          administrator.saveResult("before", resultId, false, Map.of()).has("administratorOnly"));
      insertBaskets(administrator, "small", 0, 20);
      boolean hidden =
          administrator.saveResult("after", resultId, false, Map.of()).has("administratorOnly");
      KnownBugs.expectFailure(
          "S13", () -> assertTrue(hidden, "analysts see an answer with a one-basket day"));
    }
  }

  @Test
  void noPermittedScopeSeparatesTheBasketFromTheNextDay(@TempDir Path directory) throws Exception {
    try (var _ = ClusterFixture.startDeployment(directory, HOST_LIST);
        var administrator = SecurityTest.createAdministratorClient(directory);
        var analyst = SecurityTest.createClient(directory, "analyst")) {
      for (int offset = -1; offset <= 1; offset++) {
        insertBaskets(administrator, "large", offset, 20);
        insertBaskets(administrator, "small", offset, offset == 0 ? 1 : 20);
      }
      String day = DAY.toString();
      for (Map<String, ?> scope :
          List.of(
              Map.of("toDate", day),
              Map.of("sites", List.of("large", "small"), "toDate", day),
              Map.of("sites", List.of("small"), "fromDate", DAY.plusDays(1).toString()),
              Map.of("sites", List.of("small"), "fromDate", day, "toDate", day))) {
        assertEquals(
            ErrorCode.PERMISSION_DENIED,
            assertThrows(BordermineException.class, () -> countBaskets(analyst, scope)).getCode());
      }
      assertEquals(40, countBaskets(analyst, Map.of("sites", List.of("large"), "toDate", day)));
      assertEquals(21, countBaskets(analyst, Map.of("sites", List.of("small"), "fromDate", day)));
      assertEquals(61, countBaskets(administrator, Map.of("toDate", day)));

      insertBaskets(administrator, "small", 0, 4);
      assertEquals(65, countBaskets(analyst, Map.of("toDate", day)));
    }
  }

  static void insertBaskets(BordermineClient client, String site, int dayOffset, int count) {
    client.insertBatch(
        site,
        "batch-%d-%d".formatted(dayOffset + 1, count),
        DAY.plusDays(dayOffset),
        RequestBody.ofText("jam tea\n".repeat(count).getBytes(StandardCharsets.UTF_8)));
  }

  private static long countBaskets(BordermineClient client, Map<String, ?> scope) {
    return client.runQuery(Map.of("minCount", 5, "scope", scope), _ -> {}).basketCount();
  }
}
