package io.bordermine.cli.mine;

import io.bordermine.cli.options.ScopeOptions;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.plan.Grouping;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.core.plan.TagRules;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.GroupCounter;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.ScopeFilter;
import io.bordermine.counting.Segment;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.reader.BasketReader;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The baskets of the input files that are in a scope. */
final class FileScope {
  private final @Nullable Set<String> sites;
  private final PlanScope baskets;
  private final Set<String> foundSites = new HashSet<>();
  private final Map<String, Set<String>> foundTags = new HashMap<>();
  private long untaggedCount;

  FileScope(ScopeOptions options, ItemCatalog catalog) {
    Validation.checkArgument(
        !options.toFields().containsKey("siteGroup"), "--site-group needs a cluster; pass --sites");
    sites = options.getSites() == null ? null : new TreeSet<>(options.getSites());
    Validation.checkArgument(sites == null || !sites.isEmpty(), "--sites names no site");
    baskets = options.toPlanScope(catalog);
  }

  PlanScope getBaskets() {
    return baskets;
  }

  void readBaskets(List<BasketReader> readers, Consumer<BasketBatch> consumer) {
    readChunks(
        readers,
        sites == null && !baskets.limitsBaskets() ? consumer : null,
        chunk -> consumer.accept(selectTagged(chunk.baskets())));
  }

  /** Returns the counts of {@code itemsets} in each group, and in all together. */
  GroupCounter countGroups(
      List<BasketReader> readers,
      List<List<String>> itemsets,
      Grouping grouping,
      ScanContext context) {
    var dictionary = new ItemDictionary();
    var counter =
        new GroupCounter(itemsets, grouping, new ScopeFilter(baskets, dictionary), dictionary);
    readChunks(
        readers,
        null,
        chunk -> {
          Validation.checkArgument(
              chunk.date() != null || !grouping.readsDates(),
              "--by " + grouping + " needs an input with a date column");
          Validation.checkArgument(
              chunk.site() != null || grouping.unit() != Grouping.Unit.SITE,
              "--by site needs an input with a site column");
          Segment segment = Segment.encode(selectTagged(chunk.baskets()), dictionary);
          counter.addSegments(
              Objects.toString(chunk.site(), ""), chunk.date(), List.of(segment), context);
          segment.release();
        });
    if (grouping.unit() == Grouping.Unit.TAG) {
      TagRules.checkStored(
          Map.of(grouping.tagName(), Set.of()),
          foundTags,
          "the input has no basket",
          /* listsValues= */ true);
    }
    return counter;
  }

  /**
   * With {@code batchConsumer}, which takes the place of {@code chunkConsumer}, no date is read.
   */
  private void readChunks(
      List<BasketReader> readers,
      @Nullable Consumer<BasketBatch> batchConsumer,
      Consumer<BasketChunk> chunkConsumer) {
    for (BasketReader reader : readers) {
      if (batchConsumer != null) {
        reader.readBaskets(batchConsumer);
      } else {
        reader.readChunks(chunk -> {
          if (includesSite(chunk.site())) {
            chunk
                .baskets()
                .tags()
                .listValues()
                .forEach((name, values) ->
                    foundTags.computeIfAbsent(name, _ -> new HashSet<>()).addAll(values));
            if (includesDate(chunk.date())) {
              chunkConsumer.accept(chunk);
            }
          }
        });
      }
      reader.getReport().forEach(System.err::println);
    }
    for (String site : Objects.requireNonNullElse(sites, Set.<String>of())) {
      Validation.checkArgument(
          foundSites.contains(site), "--sites names '" + site + "', which the input lacks");
    }
    TagRules.checkStored(
        baskets.predicate().tags(), foundTags, "the input has no basket", /* listsValues= */ true);
    if (untaggedCount > 0) {
      System.err.println(untaggedCount + " baskets lack a tag of the scope");
    }
  }

  private BasketBatch selectTagged(BasketBatch batch) {
    Map<String, Set<String>> tags = baskets.predicate().tags();
    if (tags.isEmpty()) {
      return batch;
    }
    Map<String, Set<String>> anyValues = new HashMap<>();
    tags.keySet().forEach(name -> anyValues.put(name, foundTags.getOrDefault(name, Set.of())));
    untaggedCount +=
        batch.getBasketCount()
            - batch.tags().matchBaskets(anyValues, batch.getBasketCount()).cardinality();
    return batch.selectBaskets(
        batch.tags().matchBaskets(tags, batch.getBasketCount()).stream().toArray());
  }

  private boolean includesSite(@Nullable String site) {
    if (sites == null) {
      return true;
    }
    if (site == null) {
      throw Validation.createError("--sites needs an input with a site column");
    }
    foundSites.add(site);
    return sites.contains(site);
  }

  private boolean includesDate(@Nullable LocalDate date) {
    Validation.checkArgument(
        date != null || !baskets.predicate().limitsDates(),
        "--from-date, --to-date and --weekdays need an input with a date column");
    return date == null || baskets.predicate().includesDate(date);
  }
}
