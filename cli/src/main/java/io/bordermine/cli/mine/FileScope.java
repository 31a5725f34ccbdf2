package io.bordermine.cli.mine;

import io.bordermine.cli.options.ScopeOptions;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.core.plan.TagRules;
import io.bordermine.counting.BasketBatch;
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
    for (BasketReader reader : readers) {
      if (sites == null && !baskets.limitsBaskets()) {
        reader.readBaskets(consumer);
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
              consumer.accept(selectTagged(chunk.baskets()));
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
    TagRules.checkStored(baskets.predicate().tags(), foundTags, "the input");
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
