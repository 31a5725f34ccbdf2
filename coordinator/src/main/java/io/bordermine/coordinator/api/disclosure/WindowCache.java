package io.bordermine.coordinator.api.disclosure;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks the engine for the windows of the sites, and keeps the last ones for each list of tags. */
final class WindowCache {
  private static final int MAX_TAG_LIST_COUNT = 8;

  private final QueryEngine engine;
  private volatile Map<String, SiteWindow> windowsWithoutTags = Map.of();
  private final Cache<List<String>, Map<String, SiteWindow>> windowsByTagNames =
      Caffeine.newBuilder().maximumSize(MAX_TAG_LIST_COUNT).softValues().build();

  WindowCache(QueryEngine engine) {
    this.engine = engine;
  }

  /** Takes the fields of a {@link QueryEngine.WindowRequest}. */
  CompletableFuture<Map<String, SiteWindow>> fetchWindows(
      QueryEngine.Scope scope,
      boolean needsDates,
      List<String> tagNames,
      QueryEngine.@Nullable AnsweredCut cut,
      Duration timeout) {
    Map<String, SiteWindow> known =
        tagNames.isEmpty()
            ? windowsWithoutTags
            : windowsByTagNames.asMap().getOrDefault(tagNames, Map.of());
    return engine.describeWindows(
        new QueryEngine.WindowRequest(scope, needsDates, tagNames, cut, known, timeout));
  }

  /** Takes the current windows of all members, with dates. */
  void storeWindows(List<String> tagNames, Map<String, SiteWindow> windows) {
    if (tagNames.isEmpty()) {
      windowsWithoutTags = windows;
    } else {
      windowsByTagNames.put(tagNames, windows);
    }
  }
}
