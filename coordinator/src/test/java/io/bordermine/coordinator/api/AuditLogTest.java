package io.bordermine.coordinator.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.api.disclosure.AuditLog;
import io.bordermine.coordinator.api.disclosure.AuditQuota;
import io.bordermine.core.BordermineException;
import io.bordermine.runtime.security.Token;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@Timeout(300)
final class AuditLogTest {
  private static final Token TOKEN = new Token(Token.Role.ANALYST, BigInteger.TEN);

  private final Path file;

  AuditLogTest(@TempDir Path directory) {
    file = directory.resolve("audit.log");
  }

  private JsonNode readLastRequest() throws IOException {
    return JsonMapper.shared().readTree(Files.readAllLines(file).getLast()).path("request");
  }

  private static ObjectNode createPaddedBody(int fieldCount) {
    ObjectNode body = JsonMapper.shared().createObjectNode();
    for (int index = 0; index < fieldCount; index++) {
      body.put("field" + index, " ".repeat(9000));
    }
    return body;
  }

  @Test
  void paddingHidesNoOtherField() throws IOException {
    ObjectNode body = createPaddedBody(8).put("minCount", 5);
    var sites = body.putObject("scope").putArray("sites");
    for (int index = 0; index < 4000; index++) {
      sites.add("north");
    }
    sites.add("south");
    body.withObject("scope").put("toDate", "2027-01-01");
    new AuditLog(file).recordRequest(TOKEN, "127.0.0.1", "/v1/queries", body);
    assertEquals(5, readLastRequest().path("minCount").asInt(0));
    ApiFixture.assertJson(
        "{'sites': ['north', 'south'], 'toDate': '2027-01-01'}", readLastRequest().path("scope"));
  }

  @Test
  void paddingHidesNoOtherTag() throws IOException {
    ObjectNode body = JsonMapper.shared().createObjectNode();
    ObjectNode tags = body.putObject("scope").putObject("tags");
    var hours = tags.putArray("hour");
    var lanes = tags.putArray("lane");
    for (int index = 0; index < 4000; index++) {
      hours.add("7");
      lanes.add("lane-" + index);
    }
    tags.putArray("segment").add("vip");
    new AuditLog(file).recordRequest(TOKEN, "127.0.0.1", "/v1/queries", body);
    ApiFixture.assertJson("['7']", readLastRequest().at("/scope/tags/hour"));
    ApiFixture.assertJson("['vip']", readLastRequest().at("/scope/tags/segment"));
  }

  @Test
  void recordsEachRefusalOnce() throws Exception {
    var defaults = QueryApi.Limits.createDefault();
    // No request fits in this limit.
    var limits =
        new QueryApi.Limits(
            0,
            defaults.resultMemoryBytes(),
            defaults.workingMemoryBytes(),
            defaults.resultRetention(),
            5);
    try (var api = ApiFixture.startSecured(file.resolveSibling(""), limits)) {
      assertNotEquals(200, api.sendRequest("POST", "/v1/watch", "{'minCount': 5}").statusCode());
      api.role = Token.Role.MONITORING;
      assertEquals(403, api.sendRequest("POST", "/v1/counts", "{}").statusCode());
    }
    assertEquals(
        List.of("/v1/watch", "/v1/counts"),
        Files.readAllLines(file).stream()
            .map(line -> JsonMapper.shared().readTree(line).path("path").asString())
            .toList());
  }

  @Test
  void recordsARequestThatIsNestedTooDeeply() throws Exception {
    try (var api =
        ApiFixture.startSecured(file.resolveSibling(""), QueryApi.Limits.createDefault())) {
      String body = "{'scope': " + "[".repeat(499) + "]".repeat(499) + "}";
      assertEquals(400, api.sendRequest("POST", "/v1/queries", body).statusCode());
    }
    ApiFixture.assertJson("{}", readLastRequest());
  }

  @Test
  void recordsARequestThatIsNotValidJson() throws Exception {
    try (var api =
        ApiFixture.startSecured(file.resolveSibling(""), QueryApi.Limits.createDefault())) {
      assertEquals(
          400,
          api.sendRequest("POST", "/v1/queries", "{'minCount': 5, 'minCount': 6}").statusCode());
    }
    ApiFixture.assertJson("{}", readLastRequest());
  }

  @Test
  void oneClientCannotDisplaceItsEarlierLines() {
    var log = new AuditLog(file);
    JsonNode body = createPaddedBody(32);
    assertThrows(
        BordermineException.class,
        () -> {
          for (int count = 0; count < 3000; count++) {
            log.recordRequest(TOKEN, "127.0.0.1", "/v1/queries", body);
          }
        });
    log.recordRequest(TOKEN, "127.0.0.2", "/v1/queries", body);
  }

  @Test
  void quotaReturnsWithTime() {
    AtomicLong nanos = new AtomicLong();
    var quota = new AuditQuota(nanos::get);
    quota.chargeBytes("a", 64 << 20);
    assertThrows(BordermineException.class, () -> quota.chargeBytes("a", 60_000));
    nanos.addAndGet(1_000_000_000);
    quota.chargeBytes("a", 60_000);
  }

  @Test
  void syncsEachLine() throws IOException {
    Path events = file.resolveSibling("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      new AuditLog(file).recordRequest(TOKEN, "127.0.0.1", "/v1/queries", createPaddedBody(0));
      recording.dump(events);
    }
    assertTrue(
        RecordingFile.readAllEvents(events).stream()
            .anyMatch(event -> file.toString().equals(event.getString("path"))));
  }
}
