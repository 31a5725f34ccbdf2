package io.bordermine.cli.ingest;

import io.bordermine.core.Validation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Assigns a site and a date to each basket, according to the options and the input's columns. */
record InputRouter(SpooledInput input, FileIngester.Settings settings, Set<String> sites) {
  /** Returns the values of the site column. */
  static Set<String> listStores(SpooledInput input) {
    Set<String> stores = new TreeSet<>();
    input.partitions().stream().map(Partition::site).filter(Objects::nonNull).forEach(stores::add);
    return stores;
  }

  /**
   * With {@code --site}, the {@code commandStores} of all inputs are merged, so all are checked.
   */
  List<Partition> routeInput(Set<String> commandStores) {
    String site = selectSite(settings.site() == null ? listStores(input) : commandStores);
    if (site != null) {
      input.unassignedSites().forEach((column, stores) -> checkUnassigned(column, stores, site));
    }
    List<Partition> targets = new ArrayList<>();
    for (Partition partition : input.partitions()) {
      if (settings.date() != null
          && partition.date() != null
          && !partition.date().equals(settings.date())) {
        throw Validation.createError(
            "the input has a date column with other dates than --date; omit --date or pass --date-column none");
      }
      Partition.appendPartition(
          targets,
          partition.withTarget(
              site != null || settings.spread() ? site : partition.site(),
              settings.date() != null ? settings.date() : partition.date()));
    }

    return targets;
  }

  private void checkUnassigned(String column, Set<String> stores, String site) {
    for (String store : stores) {
      if (isOtherSite(store, stores, site)) {
        throw Validation.createError(
            ("'%s' has the site '%s', but every basket would be stored at %s; pass --site-column '%1$s'"
                    + " in place of --site (if the input has been loaded, expire its source first),"
                    + " or --site-column none to store them there. A directory is a column only if the"
                    + " given path has it directly above the file")
                .formatted(column, store, site));
      }
    }
  }

  /** One value that names no site, such as the site's store number, does not route. */
  private boolean isOtherSite(String store, Set<String> stores, String site) {
    return !store.equals(site)
        && (sites.contains(store) || (stores.size() > 1 && !store.equalsIgnoreCase(site)));
  }

  /** Returns the site of all baskets, or null if the site column or {@code --spread} decides. */
  private @Nullable String selectSite(Set<String> stores) {
    String site = settings.site();
    if (settings.spread()) {
      return null;
    }
    if (site != null) {
      for (String store : stores) {
        if (isOtherSite(store, stores, site)) {
          throw Validation.createError(
              ("the site column has %d values, such as '%s', but --site is %s; omit --site, select that"
                      + " site's rows with --where COLUMN=VALUE, or store every row at %3$s with"
                      + " --site-column none and the column added to --basket-column")
                  .formatted(stores.size(), store, site));
        }
      }
      return site;
    }
    for (String store : stores) {
      if (!sites.contains(store)) {
        throw Validation.createError(
            ("the site column has '%s', which is not a site of the cluster; correct it, add the site, or "
                    + (stores.size() == 1
                        ? "pass --site SITE"
                        : "load one store with --where COLUMN=VALUE --site SITE")
                    + "; for a trial, pass --spread")
                .formatted(store));
      }
    }
    if (stores.isEmpty() && sites.size() != 1) {
      throw Validation.createError(
          "the input has no site column; pass --site SITE, --site-column NAME, or --spread to divide it among all sites");
    }
    return stores.isEmpty() ? sites.iterator().next() : null;
  }
}
