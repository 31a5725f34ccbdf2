package io.bordermine.cli.ingest;

import io.bordermine.core.Validation;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Assigns a site and a date to each basket, according to the options and the input's columns. */
record InputRouter(SpooledInput input, FileIngester.Settings settings, Set<String> sites) {
  List<Partition> routeInput() {
    Set<String> stores = new TreeSet<>();
    input.partitions().stream().map(Partition::site).filter(Objects::nonNull).forEach(stores::add);
    String site = selectSite(stores);
    List<Partition> targets = new ArrayList<>();
    for (Partition partition : input.partitions()) {
      if (settings.date() != null && partition.date() != null) {
        throw Validation.createError(
            "the input has a date column; omit --date or pass --date-column none");
      }
      Partition.appendPartition(
          targets,
          new Partition(
              site != null || settings.spread() ? site : partition.site(),
              settings.date() != null ? settings.date() : partition.date(),
              partition.start(),
              partition.end()));
    }
    if (site != null && stores.size() > 1 && input.hasIds()) {
      targets.forEach(this::checkDistinctIds);
    }
    return targets;
  }

  /** Returns the site of all baskets, or null if the site column or {@code --spread} decides. */
  private @Nullable String selectSite(Set<String> stores) {
    String site = settings.site();
    if (settings.spread()) {
      return null;
    }
    if (site != null) {
      // A column that names no site, such as store numbers within a region, does not route.
      boolean namesSite = stores.stream().anyMatch(site::equalsIgnoreCase);
      for (String store : stores) {
        if (sites.contains(store)
            ? !store.equals(site)
            : namesSite && !store.equalsIgnoreCase(site)) {
          throw Validation.createError(
              "the site column has '%s', but --site is %s; omit --site, or pass --site-column none to store every row at %2$s"
                  .formatted(store, site));
        }
      }
      return site;
    }
    for (String store : stores) {
      if (!sites.contains(store)) {
        throw Validation.createError(
            "the site column has '%s', which is not a site of the cluster; correct it, or pass --site or --spread"
                .formatted(store));
      }
    }
    if (stores.isEmpty() && sites.size() != 1) {
      throw Validation.createError(
          "the input has no site column; pass --site SITE, --site-column NAME, or --spread to divide it among all sites");
    }
    return stores.isEmpty() ? sites.iterator().next() : null;
  }

  private void checkDistinctIds(Partition target) {
    LongSet idHashes = new LongOpenHashSet(target.size());
    for (int basket = target.start(); basket < target.end(); basket++) {
      if (!idHashes.add(input.getCell(SpooledInput.ID_HASH, basket))) {
        throw Validation.createError(
            "two stores of the site column have the same basket id, which is one receipt at --site "
                + target.site()
                + "; pass --site-column none, and add the store column to --basket-column");
      }
    }
  }
}
