package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.createAnswer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class PagingTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pagesEqualTheWholeDownload(boolean exact) throws Exception {
    try (var api = new ApiFixture(directory, QueryApi.Limits.createDefault())) {
      api.onSubmit = listener -> listener.onAnswer(createAnswer(10_000, exact));
      String result =
          "/v1/results/"
              + api.openStream("/v1/queries", "{'minCount': 1}").next().get("resultId").asString();
      for (String view :
          List.of(
              "sort=items",
              "sort=items&order=asc",
              "order=asc",
              "search=7",
              "sort=rank&search=8")) {
        List<String> expected = api.sendGet(result + "?" + view).body().lines().toList();
        for (int offset : new int[] {0, 2000, expected.size() - 7, expected.size() + 1}) {
          var page = api.sendGet("%s?%s&offset=%d&limit=900".formatted(result, view, offset));
          assertEquals(
              expected.stream().skip(offset).limit(900).toList(), page.body().lines().toList());
          assertEquals(
              expected.size(), page.headers().firstValueAsLong("X-Total-Count").orElseThrow());
        }
      }
    }
  }

  /** The memory suffices for the order, but not to keep the table, which a sort must read again. */
  @Test
  void laterPagesNeedNoSort() throws Exception {
    var limits = new QueryApi.Limits(8, 1L << 28, 1L << 26, Duration.ofMinutes(1), 1);
    try (var api = new ApiFixture(directory, limits)) {
      String page = api.createResult(createAnswer(300_000, true)) + "?sort=items&limit=50&offset=";
      long sortNanos = Long.MAX_VALUE;
      long pageNanos = Long.MAX_VALUE;
      for (int run = 0; run < 5; run++) {
        String filter = "&exclude=" + run;
        sortNanos = Math.min(sortNanos, measureRequest(api, page + 0 + filter));
        pageNanos = Math.min(pageNanos, measureRequest(api, page + 200_000 + filter));
      }
      assertTrue(
          3 * pageNanos < sortNanos, pageNanos + " ns for a page, " + sortNanos + " ns for a sort");
    }
  }

  private static long measureRequest(ApiFixture api, String target) throws Exception {
    long startNanos = System.nanoTime();
    assertEquals(50, api.sendGet(target).body().lines().count());
    return System.nanoTime() - startNanos;
  }
}
