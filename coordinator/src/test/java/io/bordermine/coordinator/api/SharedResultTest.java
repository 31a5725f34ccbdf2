package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.createAnswer;
import static io.bordermine.coordinator.api.ApiFixture.createPlan;
import static io.bordermine.coordinator.api.ApiFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.github.luben.zstd.ZstdInputStream;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class SharedResultTest {
  private static final int ROW_COUNT = 20_000;
  private static final Plan PLAN = createPlan(ROW_COUNT);
  private static final long BASKET_COUNT = 5_000_000_000L;

  @AutoClose private final ApiFixture api;
  private final Random random = new Random(1);

  SharedResultTest(@TempDir Path directory) throws IOException {
    api = new ApiFixture(directory, QueryApi.Limits.createDefault());
  }

  /** The counts have many ties, and a few exceed 32 bits. */
  private CountSnapshot createSnapshot() {
    long[] counts =
        random
            .longs(ROW_COUNT + 1, 0, 1000)
            .map(count -> count == 999 ? random.nextLong(BASKET_COUNT) : count)
            .toArray();
    return new CountSnapshot(
        PLAN,
        counts,
        Arrays.stream(counts).map(count -> count / 2).toArray(),
        Arrays.stream(counts).map(count -> count + random.nextInt(3)).toArray());
  }

  private String createResult(ItemsetListing listing) throws Exception {
    api.onSubmit =
        listener -> listener.onAnswer(createAnswer(listing, BASKET_COUNT, !listing.exact()));
    JsonNode line =
        api.openStream("/v1/queries", "{'minCount': 1, 'limit': 5000, 'stopWhenConverged': true}")
            .next();
    assertEquals(listing.countRows(), line.get("itemsetCount").asInt());
    assertEquals(Math.min(5000, listing.countRows()), line.get("itemsets").size());
    return "/v1/results/" + line.get("resultId").asString();
  }

  @Test
  void everyPageOfEveryThresholdEqualsTheListing() throws Exception {
    CountSnapshot snapshot = createSnapshot();
    for (int step = 0; step < 40; step++) {
      long minCount =
          step == 0 ? BASKET_COUNT : random.nextInt(Math.max(5, 1000 - 40 * step), 1000);
      ItemsetListing listing =
          random.nextBoolean()
              ? ItemsetListing.ofExact(snapshot, minCount)
              : new ItemsetListing(
                      snapshot, minCount, snapshot.selectIndexes(minCount - 4, minCount - 2), false)
                  .widen(random.nextInt(2), random.nextInt(2), BASKET_COUNT);
      String result = createResult(listing);
      int offset = random.nextBoolean() ? 0 : random.nextInt(5000);
      int limit = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(9000);
      ItemsetTable page =
          new FrequentItemsets(listing.toTable(), BASKET_COUNT, minCount)
              .selectAll()
              .getPage(offset, limit)
              .toTable();
      for (OutputFormat format :
          List.of(OutputFormat.NDJSON, OutputFormat.CSV, OutputFormat.TABLE)) {
        var expected = new ByteArrayOutputStream();
        format.write(ResultColumns.ofItemsets(page, BASKET_COUNT, null), expected);
        var response =
            api.openDownload(
                "%s?offset=%d&limit=%d&format=%s".formatted(result, offset, limit, format),
                step % 2 == 0 ? "zstd" : "identity");
        try (InputStream body =
            response.headers().allValues("Content-Encoding").isEmpty()
                ? response.body()
                : new ZstdInputStream(response.body())) {
          assertArrayEquals(
              expected.toByteArray(), body.readAllBytes(), format + " in step " + step);
        }
      }
    }
  }

  @Test
  void everyPageByRankEqualsThatOfACompleteSort() throws Exception {
    // The names descend with the plan index, so the stored order of ties is not that of rank.
    List<String> names = PLAN.getItemNames().reversed();
    Plan plan = Plan.EMPTY.extend(new PlanDelta(0, names, new long[0], new int[0]));
    for (int distinctCount : List.of(1, 3, 1000)) {
      long[] counts = random.longs(plan.size(), 1, 1 + distinctCount).toArray();
      ItemsetListing listing = ItemsetListing.ofExact(new CountSnapshot(plan, counts), 1);
      String result = createResult(listing);
      var ranked =
          new FrequentItemsets(listing.toTable(), BASKET_COUNT, 1).selectAll().keepTop(ROW_COUNT);
      for (int offset : List.of(0, 50, 9000, ROW_COUNT - 20, ROW_COUNT + 1)) {
        var expected = new ByteArrayOutputStream();
        OutputFormat.NDJSON.write(
            ResultColumns.ofItemsets(ranked.getPage(offset, 50).toTable(), BASKET_COUNT, null),
            expected);
        var response = api.sendGet(result + "?sort=rank&limit=50&offset=" + offset);
        assertEquals(expected.toString(StandardCharsets.UTF_8), response.body());
        assertEquals(List.of("" + ROW_COUNT), response.headers().allValues("X-Total-Count"));
      }
    }
  }

  @Test
  void watchHoldsOnlyWhatItShows() throws Exception {
    List<WeakReference<CountSnapshot>> snapshots = new CopyOnWriteArrayList<>();
    api.onSubmit =
        listener -> {
          CountSnapshot snapshot = createSnapshot();
          snapshots.add(new WeakReference<>(snapshot));
          listener.onAnswer(createAnswer(ItemsetListing.ofExact(snapshot, 1), BASKET_COUNT, false));
        };
    List<Iterator<JsonNode>> watches = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      watches.add(
          api.openStream("/v1/watch", "{'minCount': 1, 'include': ['i%06d']}".formatted(index)));
      assertEquals(1, watches.getLast().next().get("added").size());
    }
    waitUntil(() -> api.getResidentBytes() < ROW_COUNT);
    waitUntil(() -> {
      System.gc();
      return snapshots.stream().allMatch(snapshot -> snapshot.refersTo(null));
    });
    assertEquals(watches.size(), api.listeners.size());
  }
}
