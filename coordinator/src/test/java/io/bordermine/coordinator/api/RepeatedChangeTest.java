package io.bordermine.coordinator.api;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.core.Cut;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A document changes between the arrival of a request that depends on it and the answer. */
@Timeout(120)
class RepeatedChangeTest {
  private static final Answer ANSWER = ApiFixture.createAnswer(1, true);
  private static final Map<String, String> FIELDS_BY_PATH =
      Map.of(
          "/v1/queries", "'minCount': 1",
          "/v1/counts", "'itemsets': [['i000000']]",
          "/v1/comparisons", "'minCount': 1",
          "/v1/substitutes", "'minCount': 1, 'item': 'i000000'");

  @AutoClose private final ApiFixture api;
  private int changeCount;

  RepeatedChangeTest(@TempDir Path directory) throws IOException {
    api = new ApiFixture(directory, QueryApi.Limits.createDefault());
    changeCatalog();
  }

  @Test
  void requestIsRefusedIfItsCatalogChangesAfterALoss() throws Exception {
    reportLoss();
    assertRefused(this::changeCatalog);
  }

  @Test
  void requestIsRefusedIfItsSiteGroupChangesAfterALoss() throws Exception {
    reportLoss();
    assertRefused(() -> sendChange("DELETE", "/v1/site-groups/north", ""));
  }

  @Test
  void requestIsRefusedIfTheLossIsReportedAndAcceptedAfterTheChange() throws Exception {
    assertRefused(() -> {
      changeCatalog();
      reportLoss();
      api.documents.deleteDocument(LossNotice.DOCUMENT_NAME).join();
    });
  }

  @Test
  void changeWithoutALossAndLossWithoutAChangeRefuseNothing() throws Exception {
    assertAnswered(this::changeCatalog);
    assertAnswered(this::reportLoss);
    api.documents.deleteDocument(LossNotice.DOCUMENT_NAME).join();
    assertAnswered(this::changeCatalog);
  }

  private void assertAnswered(Runnable beforeAnswer) throws Exception {
    String reply = sendRequest("/v1/queries", beforeAnswer);
    assertTrue(reply.contains("\"exact\""), reply);
  }

  private void assertRefused(Runnable beforeAnswer) throws Exception {
    for (String path : FIELDS_BY_PATH.keySet()) {
      String reply = sendRequest(path, beforeAnswer);
      assertTrue(reply.contains("UNAVAILABLE"), path + ": " + reply);
      assertFalse(reply.contains("i000000"), path + ": " + reply);
    }
  }

  private String sendRequest(String path, Runnable beforeAnswer) throws Exception {
    sendChange("PUT", "/v1/site-groups/north", "{'sites': ['site-000']}");
    api.onSubmit =
        listener -> {
          beforeAnswer.run();
          listener.onAnswer(ANSWER);
        };
    api.onCount =
        _ -> {
          beforeAnswer.run();
          return new QueryEngine.ItemsetCounts(
              Cut.EMPTY, ANSWER.membership(), Map.of(), List.of(), List.of());
        };
    String body = "{%s, 'scope': {'siteGroup': 'north'}}".formatted(FIELDS_BY_PATH.get(path));
    return api.sendRequest("POST", path, body).body();
  }

  private void reportLoss() {
    api.documents.saveDocument(LossNotice.DOCUMENT_NAME, new byte[0]).join();
  }

  private void changeCatalog() {
    changeCount++;
    sendChange(
        "PUT",
        "/v1/catalog",
        "{'items': [{'code': 'i000000', 'category': 'c%d'}]}".formatted(changeCount));
  }

  private void sendChange(String method, String path, String body) {
    var response = assertDoesNotThrow(() -> api.sendRequest(method, path, body));
    assertEquals(2, response.statusCode() / 100, response.body());
  }
}
