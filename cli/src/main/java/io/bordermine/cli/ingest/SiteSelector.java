package io.bordermine.cli.ingest;

import io.bordermine.core.Validation;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives each basket its site, from {@code --site} or the site column. */
final class SiteSelector {
  private final @Nullable String statedSite;
  private final Set<String> clusterSites;

  /** With {@code --site}, the first value of the site column. */
  private @Nullable String firstCell;

  /** {@code clusterSites} include those that the command's token does not reach. */
  SiteSelector(@Nullable String statedSite, Set<String> clusterSites) {
    this.statedSite = statedSite;
    this.clusterSites = clusterSites;
  }

  /** Takes the value of the site column, or null if the table has none. */
  synchronized String selectSite(@Nullable String cell) {
    if (statedSite != null) {
      if (cell != null) {
        checkCell(statedSite, cell);
      }
      return statedSite;
    }
    if (cell == null) {
      Validation.checkArgument(
          clusterSites.size() == 1,
          "the input has no site column; pass --site SITE, --site-column NAME, or --spread to divide it among all sites");
      return clusterSites.iterator().next();
    }
    if (!clusterSites.contains(cell)) {
      throw Validation.createError(
          ("the site column has '%s', which is not a site of the cluster; correct it, add the site, or"
                  + " pass --site SITE, with --where COLUMN=VALUE if there are several stores; for a"
                  + " trial, pass --spread")
              .formatted(cell));
    }
    return cell;
  }

  /** One value that names no site, such as the site's store number, does not route. */
  private void checkCell(String site, String cell) {
    firstCell = firstCell == null ? cell : firstCell;
    boolean single = cell.equalsIgnoreCase(firstCell);
    if (!single || (!cell.equals(site) && clusterSites.contains(cell))) {
      throw Validation.createError(
          ("the site column has %s, but --site is %s; omit --site, select that site's rows with"
                  + " --where COLUMN=VALUE, or store every row at %2$s with --site-column none and"
                  + " the column added to --basket-column")
              .formatted(
                  single ? "'" + cell + "'" : "'" + firstCell + "' and '" + cell + "'", site));
    }
  }
}
