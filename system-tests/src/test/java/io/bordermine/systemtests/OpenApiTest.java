package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Compares docs/openapi.yaml with the routes, parameters and replies of running servers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class OpenApiTest {
  private static final String COORDINATOR = "coordinator-0";
  private static final String SITE = "site-000-primary";

  private final JsonNode specification =
      new YAMLMapper().readTree(Commands.ROOT.resolve("docs/openapi.yaml"));

  @AutoClose private final ClusterFixture cluster;

  @AutoClose private final HttpClient http = HttpClient.newHttpClient();

  OpenApiTest(@TempDir Path directory) throws Exception {
    cluster = ClusterFixture.startCluster(directory, "--sites=1", "--coordinators=1");
  }

  @ParameterizedTest
  @CsvSource({"coordinator," + COORDINATOR, "site," + SITE})
  void listsExactlyTheRoutesOfEachServer(String tag, String process) throws Exception {
    Set<String> served = new TreeSet<>();
    for (JsonNode route : readFirstLine(process, "GET", "/v1/endpoints", "")) {
      String method = route.get("method").asString().toLowerCase(Locale.ROOT);
      served.add(route.get("path").asString() + " " + method);
    }
    Set<String> documented = new TreeSet<>();
    for (var path : specification.get("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        if (toStrings(operation.getValue().path("tags")).contains(tag)) {
          documented.add(path.getKey() + " " + operation.getKey());
        }
      }
    }
    assertEquals(served, documented);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/queries",
        "/v1/watch",
        "/v1/counts",
        "/v1/trends",
        "/v1/comparisons",
        "/v1/substitutes"
      })
  void listsExactlyTheAcceptedBodyFields(String path) throws Exception {
    JsonNode content = specification.get("paths").get(path).at("/post/requestBody/content");
    assertEquals(
        parseExpectedNames(
            readFirstLine(
                COORDINATOR,
                "POST",
                path,
                path.endsWith("counts")
                    ? "{\"itemsets\": [[\"a\"]], \"unknown\": 1}"
                    : path.endsWith("trends")
                        ? "{\"antecedent\": \"a\", \"consequent\": \"b\", \"unknown\": 1}"
                        : "{\"unknown\": 1}")),
        collectProperties(content.get("application/json").get("schema")).keySet());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/results/{resultId}",
        "/v1/results/{resultId}/rules",
        "/v1/results/{resultId}/substitutes",
        "/v1/catalog/search"
      })
  void listsExactlyTheAcceptedUrlParameters(String path) throws Exception {
    Set<String> documented = new TreeSet<>();
    for (JsonNode parameter : specification.get("paths").get(path).at("/get/parameters")) {
      documented.add(resolveReference(parameter).get("name").asString());
    }
    documented.remove("resultId");
    String target = path.replace("{resultId}", "id") + "?unknown=1";
    assertEquals(parseExpectedNames(readFirstLine(COORDINATOR, "GET", target, "")), documented);
  }

  @Test
  void listsEveryErrorCode() {
    assertEquals(
        Stream.of(ErrorCode.values()).map(ErrorCode::name).toList(),
        toStrings(
            specification.at("/components/schemas/Error/properties/error/properties/code/enum")));
  }

  @Test
  void repliesHaveTheDocumentedFields() throws Exception {
    assertReply("WriteReply", "PUT", "/v1/sites/site-000/batches/first", "tea jam\ntea\n");
    assertReply("LogEntry", "GET", "/v1/sites/site-000/log", "");
    assertReply("Partitions", "GET", "/v1/sites/site-000/partitions", "");
    assertReply("DayRule", "GET", "/v1/sites/site-000/day-rule", "");
    assertReply("Adoption", "POST", "/v1/sites/site-000/adoptions?fromDate=2000-01-01", "");
    assertReply("PartitionExpiry", "DELETE", "/v1/sites/site-000/partitions?source=unknown", "");
    assertReply(
        "LoadActions",
        "POST",
        "/v1/sites/site-000/loads/check?operation=create",
        "{\"partitions\": [{\"date\": \"2000-01-01\", \"basketCount\": 1}]}");
    assertReply(
        "CatalogReply",
        "PUT",
        "/v1/catalog",
        "{\"items\": [{\"code\": \"tea\", \"levels\": {\"aisle\": \"1\"}}]}");
    assertReply("Catalog", "GET", "/v1/catalog", "");
    assertReply("Answer", "POST", "/v1/queries", "{\"minCount\": 1}");
    JsonNode answer =
        assertReply("Answer", "POST", "/v1/queries", "{\"minCount\": 1, \"exactOnly\": true}");
    String result = "/v1/results/" + answer.get("resultId").asString();
    assertReply("Itemset", "GET", result + "?names=true", "");
    assertReply("Rule", "GET", result + "/rules?names=true", "");
    assertReply("Substitutes", "POST", "/v1/substitutes", "{\"item\": \"tea\", \"names\": true}");
    assertReply("WatchEvent", "POST", "/v1/watch", "{\"minCount\": 1}");
    assertReply(
        "Counts", "POST", "/v1/counts", "{\"itemsets\": [[\"tea\"]], \"groupBy\": \"site\"}");
    assertReply(
        "Trend",
        "POST",
        "/v1/trends",
        "{\"antecedent\": \"tea\", \"consequent\": \"jam\", \"groupBy\": \"site\"}");
    assertReply("CatalogLevels", "GET", "/v1/catalog/levels", "");
    assertReply("CatalogMatches", "GET", "/v1/catalog/search?text=t", "");
    assertReply("SiteGroup", "PUT", "/v1/site-groups/north", "{\"sites\": [\"site-000\"]}");
    assertReply("SiteGroups", "GET", "/v1/site-groups", "");
    assertReply(
        "Answer", "POST", "/v1/queries", "{\"minCount\": 1, \"scope\": {\"level\": \"aisle\"}}");
    assertReply(
        "Comparison",
        "POST",
        "/v1/comparisons",
        "{\"minCount\": 1, \"scope\": {\"siteGroup\": \"north\"}}");
    assertReply("DeleteReply", "DELETE", "/v1/site-groups/north", "");
    assertReply("Status", "GET", "/v1/status", "");
    assertReply("Membership", "GET", "/v1/membership", "");
    assertReply("Endpoints", "GET", "/v1/endpoints", "");
    assertReply("Error", "GET", "/v1/results/unknown", "");
  }

  private JsonNode assertReply(String schemaName, String method, String target, String body)
      throws Exception {
    JsonNode reply =
        readFirstLine(target.startsWith("/v1/sites") ? SITE : COORDINATOR, method, target, body);
    assertFields(specification.at("/components/schemas/" + schemaName), reply, schemaName);
    return reply;
  }

  private void assertFields(JsonNode reference, JsonNode value, String location) {
    JsonNode schema = resolveReference(reference);
    assertFalse(schema.isMissingNode(), location + " is not documented: " + value);
    for (String name : toStrings(schema.path("required"))) {
      assertTrue(value.has(name), location + " lacks " + name + ": " + value);
    }
    if (value.isArray()) {
      value.forEach(element -> assertFields(schema.path("items"), element, location + "[]"));
    }
    Map<String, JsonNode> properties = collectProperties(schema);
    JsonNode otherProperties = schema.path("additionalProperties");
    value.forEachEntry((name, field) ->
        assertFields(properties.getOrDefault(name, otherProperties), field, location + "." + name));
  }

  private Map<String, JsonNode> collectProperties(JsonNode reference) {
    JsonNode schema = resolveReference(reference);
    Map<String, JsonNode> properties = new TreeMap<>();
    schema.path("allOf").forEach(parent -> properties.putAll(collectProperties(parent)));
    schema.path("properties").forEachEntry(properties::put);
    return properties;
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? specification.at(node.get("$ref").asString().substring(1)) : node;
  }

  /** The error for an unknown parameter lists the known ones. */
  private static Set<String> parseExpectedNames(JsonNode reply) {
    String message = reply.at("/error/message").asString();
    return new TreeSet<>(List.of(message.replaceAll(".*\\[|]", "").split(", ")));
  }

  private static List<String> toStrings(JsonNode array) {
    return array.valueStream().map(JsonNode::asString).toList();
  }

  private JsonNode readFirstLine(String process, String method, String target, String body)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.getUrl(process).resolve(target))
            .header("Content-Type", process.equals(SITE) ? "text/plain" : "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (Stream<String> lines = http.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
      return JsonMapper.shared().readTree(lines.findFirst().orElseThrow());
    }
  }
}
