package io.bordermine.coordinator.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
final class UnpairedSurrogateTest {
  @AutoClose private final ApiFixture api;

  UnpairedSurrogateTest(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, QueryApi.Limits.createDefault());
    api.onSubmit = listener -> listener.onAnswer(ApiFixture.createAnswer(1, true));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "POST | /v1/counts | {'itemsets': [['%s']]}",
        "POST | /v1/queries | {'minCount': 5, 'include': '%s'}",
        "POST | /v1/substitutes | {'item': '%s'}",
        "PUT | /v1/catalog | {'items': [{'code': '%s'}]}",
        "PUT | /v1/catalog | {'items': [{'code': '1', 'levels': {'%s': 'a'}}]}"
      })
  void rejectsAnUnpairedSurrogate(String method, String path, String body) throws Exception {
    var reply = api.sendRequest(method, path, body.formatted("a\\ud83d"));
    assertEquals(400, reply.statusCode());
    assertTrue(reply.body().contains("surrogate"), reply.body());
  }

  @Test
  void acceptsAPair() throws Exception {
    String body = "{'items': [{'code': '\\ud83d\\ude00'}]}";
    assertEquals(200, api.sendRequest("PUT", "/v1/catalog", body).statusCode());
  }
}
