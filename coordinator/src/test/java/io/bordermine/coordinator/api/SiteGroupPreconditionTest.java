package io.bordermine.coordinator.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.runtime.security.Token;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SiteGroupPreconditionTest {
  private static final String PATH = "/v1/site-groups/north";

  @AutoClose private final ApiFixture api;

  SiteGroupPreconditionTest(@TempDir Path directory) throws Exception {
    api = ApiFixture.startSecured(directory, QueryApi.Limits.createDefault());
    api.role = Token.Role.ADMINISTRATOR;
  }

  private void assertStatus(int expected, String method, String body) throws Exception {
    var response = api.sendRequest(method, PATH, body);
    assertEquals(expected, response.statusCode(), response.body());
  }

  @Test
  void changesOnlyAGroupWithTheExpectedSitesAndAcceptsARepeat() throws Exception {
    assertStatus(412, "PUT", "{'sites': ['site-000'], 'expectedSites': ['site-000']}");
    assertStatus(404, "GET", "");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertStatus(200, "PUT", "{'sites': ['site-000'], 'expectedSites': []}");
    }

    assertStatus(412, "DELETE", "{'expectedSites': ['site-001']}");
    assertStatus(400, "DELETE", "{'expected': ['site-000']}");
    assertStatus(200, "GET", "");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertStatus(200, "DELETE", "{'expectedSites': ['site-000']}");
    }
    assertStatus(404, "GET", "");
  }
}
