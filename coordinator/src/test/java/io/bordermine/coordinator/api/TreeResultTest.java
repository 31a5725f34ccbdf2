package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.createAnswer;
import static io.bordermine.coordinator.api.ApiFixture.parseLines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ResultParser;
import io.bordermine.client.ResultTree;
import io.bordermine.client.TreeDownload;
import io.bordermine.client.TreeParser;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.runtime.security.Token;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares {@code format=tree}, as the Java client reads it, with NDJSON. */
@Timeout(120)
final class TreeResultTest {
  private static final int ITEM_COUNT = 17;
  private static final long BASKET_COUNT = 5_000_000_000L;
  private static final Plan PLAN = createPlan();

  @AutoClose private final ApiFixture api;
  private final Random random = new Random(1);

  TreeResultTest(@TempDir Path directory) throws Exception {
    api = ApiFixture.startSecured(directory, QueryApi.Limits.createDefault());
  }

  /** Returns all subsets of the items, whose names are not in the order of their ids. */
  private static Plan createPlan() {
    IntArrayList items = IntArrayList.toList(IntStream.range(-1, ITEM_COUNT));
    LongArrayList keys = new LongArrayList();
    for (int parent = 1; parent < items.size(); parent++) {
      for (int item = 0; item < items.getInt(parent); item++) {
        keys.add(Plan.createKey(parent, item));
        items.add(item);
      }
    }
    List<String> names =
        IntStream.range(0, ITEM_COUNT).mapToObj(id -> "\"é" + id * 7 % ITEM_COUNT).toList();
    return Plan.EMPTY.extend(new PlanDelta(0, names, keys.toLongArray(), new int[0]));
  }

  /** Each item halves the count up to three times, so there are many ties, also with parents. */
  private long[] createMonotoneCounts() {
    int[] shifts = random.ints(ITEM_COUNT, 0, 4).toArray();
    long[] counts = new long[PLAN.size()];
    counts[Plan.ROOT] = BASKET_COUNT;
    for (int index = 1; index < counts.length; index++) {
      counts[index] = counts[PLAN.getParent(index)] >> shifts[PLAN.getItem(index)];
    }
    return counts;
  }

  private String createResult(ItemsetListing listing, String fields) throws Exception {
    api.onSubmit =
        listener -> listener.onAnswer(createAnswer(listing, BASKET_COUNT, !listing.exact()));
    String request = "{'minCount': 5, 'limit': 0, 'stopWhenConverged': true%s}".formatted(fields);
    String resultId =
        parseLines(api.sendRequest("POST", "/v1/queries", request))
            .getLast()
            .get("resultId")
            .asString();
    api.onSubmit = _ -> {};
    return "/v1/results/" + resultId;
  }

  private String saveResult(String path) throws Exception {
    String body =
        "{'resultId': '%s', 'replace': true}".formatted(path.substring("/v1/results/".length()));
    assertEquals(200, api.sendRequest("PUT", "/v1/saved-results/week", body).statusCode());
    return "/v1/saved-results/week/itemsets";
  }

  private ItemsetTable readTree(String path) throws Exception {
    ItemsetTable plain = parseTree(api.readBytes(path + "?format=tree"), null).toTable();
    ItemsetTable packed = parseTree(readPacked(path, ""), null).toTable();
    assertSameTable(plain, packed);
    assertArrayEquals(plain.getIntervals().lower(), packed.getIntervals().lower());
    assertArrayEquals(plain.getIntervals().upper(), packed.getIntervals().upper());
    return plain;
  }

  private byte[] readPacked(String path, String parameters) throws Exception {
    return api.readBytes(path + "?format=tree&packed=true" + parameters);
  }

  private static ResultTree parseTree(byte[] body, @Nullable ResultTree base) throws IOException {
    return TreeParser.readTree(new ByteArrayInputStream(body), base);
  }

  private static String formatBase(String path) {
    return "&base=" + path.substring("/v1/results/".length());
  }

  /**
   * Estimates are not monotone, so listed rows have unlisted ancestors. Negative ones are hidden.
   */
  private ItemsetListing createWideListing(Plan plan, int changedBasketCount) {
    long[] estimates = random.longs(plan.size(), -1, 60).toArray();
    var snapshot =
        new CountSnapshot(
            plan,
            estimates,
            Arrays.stream(estimates).map(estimate -> estimate / 3).toArray(),
            Arrays.stream(estimates).map(estimate -> estimate + 1).toArray());
    return new ItemsetListing(snapshot, 9, snapshot.selectIndexes(2, 3), false)
        .widen(changedBasketCount, changedBasketCount, BASKET_COUNT);
  }

  private ItemsetTable readNdjson(String path) throws Exception {
    return ResultParser.parseResult(new ByteArrayInputStream(api.readBytes(path)));
  }

  private static void assertSameTable(ItemsetTable expected, ItemsetTable actual) {
    assertArrayEquals(expected.itemNames(), actual.itemNames());
    assertArrayEquals(expected.offsets(), actual.offsets());
    assertArrayEquals(expected.items(), actual.items());
    assertArrayEquals(expected.counts(), actual.counts());
  }

  /** The order of equal estimates is not defined. */
  private static List<String> formatSortedRows(ItemsetTable table) {
    ItemsetTable.Bounds bounds = table.getIntervals();
    return IntStream.range(0, table.getRowCount())
        .mapToObj(row ->
            table.getItems(row)
                + " "
                + List.of(bounds.lower()[row], bounds.upper()[row], table.counts()[row]))
        .sorted()
        .toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 1000, 1 << 26, BASKET_COUNT + 1})
  void exactTreeHasTheRowsAndOrderOfNdjson(long minCount) throws Exception {
    var snapshot = new CountSnapshot(PLAN, createMonotoneCounts());
    String path = createResult(ItemsetListing.ofExact(snapshot, minCount), "");
    ItemsetTable expected = readNdjson(path);
    assertEquals(snapshot.countItemsets(minCount), expected.getRowCount());
    assertSameTable(expected, readTree(path));
    assertSameTable(expected, readTree(saveResult(path)));
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 1 << 26})
  void treeOutlivesItsSnapshot(long minCount) throws Exception {
    var snapshot = new CountSnapshot(PLAN, createMonotoneCounts());
    var reference = new WeakReference<>(snapshot);
    String path = createResult(ItemsetListing.ofExact(snapshot, minCount), "");
    snapshot = null;
    ApiFixture.waitUntil(() -> {
      System.gc();
      return reference.refersTo(null);
    });
    assertSameTable(readNdjson(path), readTree(path));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void approximateTreeIsWidenedAndMaskedForEachToken(int changedBasketCount) throws Exception {
    String path = createResult(createWideListing(PLAN, changedBasketCount), "");
    for (String source : List.of(path, saveResult(path))) {
      for (Token.Role role : List.of(Token.Role.ADMINISTRATOR, Token.Role.ANALYST)) {
        api.role = role;
        ItemsetTable expected = readNdjson(source);
        ItemsetTable actual = readTree(source);
        assertEquals(
            role == Token.Role.ADMINISTRATOR,
            Arrays.stream(actual.getIntervals().lower()).anyMatch(bound -> bound == 1));
        assertArrayEquals(expected.counts(), actual.counts());
        assertEquals(formatSortedRows(expected), formatSortedRows(actual));
      }
    }
  }

  /** With 5 expired baskets, the lowest count has the lower bound 0 with and without the mask. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 5, 6})
  void lowerBoundsBetweenTheExtremesAreMasked(int expiredBasketCount) throws Exception {
    long[] counts = {BASKET_COUNT, 5, 7, 100};
    var listing = ItemsetListing.ofExact(new CountSnapshot(ApiFixture.createPlan(3), counts), 5);
    api.role = Token.Role.ANALYST;
    String path = createResult(listing.widen(expiredBasketCount, 0, BASKET_COUNT), "");
    assertEquals(formatSortedRows(readNdjson(path)), formatSortedRows(readTree(path)));
  }

  @Test
  void equalBoundsTakeNoFurtherBytes() throws Exception {
    long[] counts = createMonotoneCounts();
    Arrays.setAll(counts, index -> counts[index] + PLAN.size() - index);
    var snapshot = new CountSnapshot(PLAN, counts);
    String exact = createResult(ItemsetListing.ofExact(snapshot, 5), "");
    String converged = createResult(new ItemsetListing(snapshot, 5, new int[0], false), "");
    int exactBytes = api.readBytes(exact + "?format=tree").length;
    assertTrue(exactBytes < 5 * PLAN.size(), "bytes: " + exactBytes);
    assertTrue(api.readBytes(converged + "?format=tree").length < 1.05 * exactBytes);
    assertEquals(formatSortedRows(readNdjson(converged)), formatSortedRows(readTree(converged)));
  }

  @ParameterizedTest
  @ValueSource(ints = {Short.MAX_VALUE, Short.MAX_VALUE + 1, 70_000})
  void itemIndexesHaveEnoughBits(int itemCount) throws Exception {
    api.role = Token.Role.ADMINISTRATOR;
    String path = api.createResult(createAnswer(itemCount, true));
    assertSameTable(readNdjson(path), readTree(path));
  }

  /** The highest counts exceed 31 bits, and the thresholds add or remove rows and items. */
  @ParameterizedTest
  @CsvSource({"1000, 1000", "5, 1000000000", "1000000000, 5", "5, 6000000000", "6000000000, 5"})
  void differencesGiveTheRowsAndOrderOfNdjson(long baseMinCount, long minCount) throws Exception {
    long[] counts = createMonotoneCounts();
    var earlier = ItemsetListing.ofExact(new CountSnapshot(PLAN, counts), baseMinCount);
    String basePath = createResult(earlier.widen(0, 9, BASKET_COUNT), "");
    ResultTree base = parseTree(readPacked(basePath, "&keep=true"), null);
    long[] laterCounts =
        Arrays.stream(counts)
            .map(count -> count + Long.SIZE - Long.numberOfLeadingZeros(count))
            .toArray();
    String path =
        createResult(ItemsetListing.ofExact(new CountSnapshot(PLAN, laterCounts), minCount), "");

    byte[] differences = readPacked(path, formatBase(basePath));

    assertSameTable(readNdjson(path), parseTree(differences, base).toTable());
    if (baseMinCount == minCount) {
      assertTrue(differences.length < readPacked(path, "").length / 3, "" + differences.length);
      assertThrows(IOException.class, () -> parseTree(differences, null));
      // A repeat gets the whole tree, which the client reads with its base all the same.
      assertSameTable(
          readNdjson(path), parseTree(readPacked(path, formatBase(basePath)), base).toTable());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void differencesAreMaskedAndFollowThePlan(boolean isSamePlan) throws Exception {
    String basePath = createResult(createWideListing(PLAN, 3), "");
    var delta = new PlanDelta(0, List.of("new"), new long[0], new int[0]);
    String path =
        createResult(createWideListing((isSamePlan ? PLAN : Plan.EMPTY).extend(delta), 1), "");
    for (Token.Role role : List.of(Token.Role.ADMINISTRATOR, Token.Role.ANALYST)) {
      api.role = role;
      List<String> expected = formatSortedRows(readNdjson(path));
      // The other token's base is not used.
      byte[] whole = readPacked(path, formatBase(basePath));
      assertEquals(expected, formatSortedRows(parseTree(whole, null).toTable()));
      ResultTree base = parseTree(readPacked(basePath, "&keep=true"), null);
      byte[] differences = readPacked(path, formatBase(basePath));
      assertEquals(expected, formatSortedRows(parseTree(differences, base).toTable()));
      assertEquals(!isSamePlan, Arrays.equals(whole, differences));
    }
  }

  @Test
  void treeThatEqualsItsBaseIsNotSentAgain() throws Exception {
    ItemsetListing listing = createWideListing(PLAN, 3);
    for (ItemsetListing later : List.of(listing, listing.widen(0, 1, BASKET_COUNT))) {
      String basePath = createResult(listing, "");
      ResultTree base = parseTree(readPacked(basePath, "&keep=true"), null);
      String path = createResult(later, "");

      ResultTree tree = parseTree(readPacked(path, formatBase(basePath)), base);

      assertEquals(later.equals(listing), tree.equals(base));
      assertEquals(formatSortedRows(readNdjson(path)), formatSortedRows(tree.toTable()));
    }
  }

  @Test
  void clientFetchesTheApproximateResultsWhileItWaits(@TempDir Path directory) throws Exception {
    long[] counts = createMonotoneCounts();
    var earlier = ItemsetListing.ofExact(new CountSnapshot(PLAN, counts), 5);
    long[] laterCounts = Arrays.stream(counts).map(count -> count + 1).toArray();
    var later = ItemsetListing.ofExact(new CountSnapshot(PLAN, laterCounts), 5);
    var open = new ApiFixture(directory, QueryApi.Limits.createDefault());
    open.onSubmit =
        listener ->
            listener.onAnswer(createAnswer(earlier.widen(0, 9, BASKET_COUNT), BASKET_COUNT, false));
    List<Integer> bodyLengths = new CopyOnWriteArrayList<>();
    TreeDownload.Reader<ResultTree> reader =
        (body, base) -> {
          byte[] bytes = body.readAllBytes();
          bodyLengths.add(bytes.length);
          if (bodyLengths.size() < 3) {
            ItemsetListing next = base == null ? later.widen(0, 0, BASKET_COUNT) : later;
            open.listeners.getLast().onAnswer(createAnswer(next, BASKET_COUNT, false));
          }
          return parseTree(bytes, base);
        };
    var settings = new ClientSettings(List.of(open.getUrl()), Map.of(), null, null, Duration.ZERO);
    try (open;
        var client = new BordermineClient(settings);
        var download = new TreeDownload<>(client, reader, 1000, Duration.ZERO)) {
      String resultId = client.runQuery(Map.of("minCount", 5), download::acceptAnswer).resultId();

      assertSameTable(later.toTable(), download.findTree(resultId).orElseThrow().toTable());
    }
    assertEquals(3, bodyLengths.size());
    assertTrue(bodyLengths.get(1) < bodyLengths.getFirst() / 5, bodyLengths.toString());
    assertTrue(bodyLengths.get(2) < bodyLengths.get(1), bodyLengths.toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"format=tree&keep=true", "format=tree&base=a", "format=arrow&packed=true"})
  void refusesContradictoryParameters(String parameters) throws Exception {
    api.role = Token.Role.ADMINISTRATOR;
    assertEquals(
        400, api.sendGet(api.createResult(createAnswer(3, true)) + "?" + parameters).statusCode());
  }

  @Test
  void refusesPartsOfAResult() throws Exception {
    var listing = ItemsetListing.ofExact(new CountSnapshot(PLAN, createMonotoneCounts()), 1 << 26);
    String path = createResult(listing, "");
    for (String target :
        List.of(
            path + "?minLength=2&",
            path + "?limit=3&",
            path + "?offset=1&",
            path + "?sort=length&",
            path + "?names=true&",
            path + "/rules?",
            createResult(listing, ", 'kind': 'closed'") + "?",
            createResult(listing, ", 'topK': 3") + "?")) {
      var response = api.sendGet(target + "format=tree");
      assertEquals(400, response.statusCode(), target);
      assertTrue(response.body().contains("use format arrow"), response.body());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void parserRefusesATruncatedOrForeignBody(boolean packed) throws Exception {
    var listing = ItemsetListing.ofExact(new CountSnapshot(PLAN, createMonotoneCounts()), 1 << 26);
    byte[] tree = api.readBytes(createResult(listing, "") + "?format=tree&packed=" + packed);
    for (int length = 0; length < tree.length; length++) {
      var input = new ByteArrayInputStream(tree, 0, length);
      assertThrows(IOException.class, () -> TreeParser.parseTree(input));
    }
    var page = new ByteArrayInputStream("<html>a proxy's page</html>".getBytes(UTF_8));
    assertThrows(IOException.class, () -> TreeParser.parseTree(page));
  }
}
