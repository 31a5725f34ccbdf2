package io.bordermine.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.bordermine.core.BordermineException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Which arguments are refused as lists of items, if counts are masked or a site is absent. */
final class ItemSpellingsTest {
  /** The state of a coordinator whose baskets have only tea and jam, 60 times each. */
  enum Cluster {
    COMPLETE,
    MASKED,
    SOUTH_ABSENT,
    CATALOG_HAS_ARGUMENT
  }

  private static void sendReply(HttpExchange exchange, Cluster cluster) throws IOException {
    Object reply = Map.of("matchCount", cluster == Cluster.CATALOG_HAS_ARGUMENT ? 1 : 0);
    if (exchange.getRequestURI().getPath().equals("/v1/counts")) {
      JsonNode request = JsonMapper.shared().readTree(exchange.getRequestBody());
      boolean lacksSite = cluster == Cluster.SOUTH_ABSENT && !request.path("scope").has("sites");
      int width = lacksSite || cluster == Cluster.MASKED ? 4 : 0;
      reply =
          Map.of(
              "laggingSites",
              lacksSite ? List.of("south") : List.of(),
              "itemsets",
              request
                  .path("itemsets")
                  .valueStream()
                  .map(items -> describeCount(items, width))
                  .toList());
    }
    byte[] body = JsonMapper.shared().writeValueAsBytes(reply);
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static Map<String, Object> describeCount(JsonNode items, int width) {
    int count = items.path(0).asString().matches("tea|jam") ? 60 : 0;
    return Map.of("items", items, "lowerBound", count, "upperBound", count + width);
  }

  private static HttpServer startServer(Cluster cluster) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", exchange -> sendReply(exchange, cluster));
    server.start();
    return server;
  }

  @Test
  void resolvesEachCountedItemsetIndependently() throws IOException {
    Map<String, Object> fields = new HashMap<>();
    fields.put("itemsets", List.of(List.of("tea", " jam"), List.of("jam")));
    HttpServer server = startServer(Cluster.COMPLETE);
    try {
      ItemSpellings.resolveItems(
          CommandLine.populateCommand(
              new ConnectionOptions(), "--url=http://127.0.0.1:" + server.getAddress().getPort()),
          fields);
    } finally {
      server.stop(0);
    }
    assertEquals(List.of(List.of("tea", "jam"), List.of("jam")), fields.get("itemsets"));
  }

  /** An underscore stands for a no-break space. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          COMPLETE     | tea_     | [tea]
          COMPLETE     | rye_     | [rye_]
          COMPLETE     | tea_ tea | [tea_, tea]
          SOUTH_ABSENT | rye_     | the item 'rye<U+00A0>' differs only invisibly
          MASKED       | rye_     | [rye_]
          SOUTH_ABSENT | tea_     | the item 'tea<U+00A0>' differs only invisibly
          MASKED       | tea_     | the item 'tea<U+00A0>' differs only invisibly
          """)
  void replacesOnlyASpellingThatIsProvedAbsent(
      Cluster cluster, String items, String expectedOutcome) throws IOException {
    Map<String, Object> fields = new HashMap<>();
    fields.put("exclude", List.of(items.replace('_', '\u00A0').split(" ", -1)));
    HttpServer server = startServer(cluster);
    String outcome;
    try {
      ItemSpellings.resolveItems(
          CommandLine.populateCommand(
              new ConnectionOptions(), "--url=http://127.0.0.1:" + server.getAddress().getPort()),
          fields);
      outcome = String.valueOf(fields.get("exclude")).replace('\u00A0', '_');
    } catch (BordermineException e) {
      outcome = String.valueOf(e.getMessage()).replaceAll(" from .*", "");
    } finally {
      server.stop(0);
    }
    assertEquals(expectedOutcome, outcome);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          COMPLETE             | tea jam   |       | is not a known item
          COMPLETE             | green tea | north | accepted
          SOUTH_ABSENT         | tea,jam   | north | is not a known item
          SOUTH_ABSENT         | tea jam   | north | is not a known item
          SOUTH_ABSENT         | tea,jam   |       | is not a known item
          SOUTH_ABSENT         | tea jam   |       | accepted
          MASKED               | tea,jam   |       | is not a known item
          MASKED               | tea jam   |       | accepted
          CATALOG_HAS_ARGUMENT | tea,jam   |       | accepted
          """)
  void refusesOnlyLists(Cluster cluster, String argument, String site, String expectedOutcome)
      throws IOException {
    HttpServer server = startServer(cluster);
    String outcome = "accepted";
    try {
      ItemSpellings.checkItems(
          CommandLine.populateCommand(
              new ConnectionOptions(), "--url=http://127.0.0.1:" + server.getAddress().getPort()),
          Map.of(
              "exclude",
              List.of(argument),
              "scope",
              site == null ? Map.of() : Map.of("sites", List.of(site))));
    } catch (BordermineException e) {
      outcome = String.valueOf(e.getMessage()).replaceAll("^'.*?' |, but .*", "");
    } finally {
      server.stop(0);
    }
    assertEquals(expectedOutcome, outcome);
  }
}
