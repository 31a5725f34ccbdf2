package io.bordermine.cli.ingest;

import io.bordermine.cli.ingest.LoadCounts.Outcome;
import io.bordermine.cli.ingest.SiteLoad.SiteInput;
import io.bordermine.client.Load;
import io.bordermine.client.Load.Operation;
import io.bordermine.core.Validation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns the partitions of an input into one load for each site, without any request.
 *
 * @param clusterSites sorted; empty if only the URL of one site is known
 */
record LoadPlanner(
    LoadOptions options,
    @Nullable String source,
    List<String> clusterSites,
    SpooledInput spool,
    DayRules dayRules) {

  /** With {@code separateTables}, equal ids are different receipts. */
  SortedMap<String, SiteLoad> planLoads(InputCollector input, boolean separateTables) {
    List<Partition> partitions = new ArrayList<>(input.listPartitions());
    Map<InputCollector.Key, Long> repeatCounts = new HashMap<>();
    for (Partition partition :
        separateTables || !spool.hasIds() ? List.<Partition>of() : partitions) {
      long repeatCount = RepeatedReceipts.removeRepeats(spool, partition);
      repeatCounts.merge(
          new InputCollector.Key(getRuleSite(partition.site()), partition.date()),
          repeatCount,
          Long::sum);
    }
    if (options.spread) {
      partitions = Spread.divideBaskets(partitions, clusterSites);
    }
    if (options.replaceDates) {
      prepareOverwrite(partitions, input.getReturnCounts().keySet());
    }
    SortedMap<String, List<Partition>> partitionsBySite = new TreeMap<>();
    for (Partition partition : partitions) {
      partitionsBySite.computeIfAbsent(partition.site(), _ -> new ArrayList<>()).add(partition);
    }
    SortedMap<String, SiteLoad> loads = new TreeMap<>();
    if (!partitions.isEmpty()) {
      Load load = createLoad(input.getIdFields(), partitions, partitionsBySite.keySet());
      partitionsBySite.forEach((site, sitePartitions) ->
          loads.put(
              site,
              createSiteLoad(load.withTagValues(input.getTagValues(site)), site, sitePartitions)));
    }
    addCounts(loads, Outcome.PRESENT, repeatCounts);
    addCounts(loads, Outcome.RETURNED, input.getReturnCounts());
    return loads;
  }

  /** A site that has only returns gets a line of output, and no request. */
  private void addCounts(
      Map<String, SiteLoad> loads, Outcome outcome, Map<InputCollector.Key, Long> counts) {
    counts.forEach((key, count) ->
        loads
            .computeIfAbsent(key.site(), site -> ReceiptLoad.createEmptyLoad(site, spool))
            .counts
            .addCount(key.date(), outcome, count));
  }

  private void prepareOverwrite(List<Partition> partitions, Set<InputCollector.Key> returnKeys) {
    LocalDate toDate = options.dates.getToDate();
    // A site whose rows are all returns is among the input's sites too.
    Set<String> sites = partitions.stream().map(Partition::site).collect(Collectors.toSet());
    for (InputCollector.Key key : options.spread ? Set.<InputCollector.Key>of() : returnKeys) {
      if (sites.add(key.site())) {
        partitions.add(new Partition(key.site(), key.date(), new IntArrayList()));
      }
    }
    for (Partition partition : partitions) {
      Validation.checkArgument(
          partition.date() == null || toDate != null,
          "--replace-dates needs the dates to replace; pass --date, or --from-date and --to-date");
      Validation.checkArgument(
          partition.date() != null || toDate == null,
          "the input has no date column; pass --date in place of --from-date and --to-date");
    }
    if (partitions.isEmpty() && options.site != null && toDate != null) {
      partitions.add(new Partition(options.site, toDate, new IntArrayList()));
    }
  }

  private Load createLoad(List<String> idFields, List<Partition> partitions, Set<String> sites) {
    Load load = options.createLoad(idFields);
    load = source == null ? load : load.withSource(source);
    if (options.replaceDates && sites.equals(Set.copyOf(clusterSites))) {
      load = load.withAllSites();
    }
    return options.spread ? load.withClaim(Spread.computeClaim(spool, partitions)) : load;
  }

  private SiteLoad createSiteLoad(Load load, String site, List<Partition> partitions) {
    if (partitions.size() > 1 && partitions.getFirst().date() == null) {
      throw Validation.createError(
          "the input has baskets of site %s with and without a date; load the undated files by themselves, with --date"
              .formatted(site));
    }
    var input =
        new SiteInput(
            site,
            partitions,
            spool,
            requests -> dayRules.addRule(load, getRuleSite(site), requests));
    if (options.batchId != null) {
      return new SingleBatchLoad(input, options.batchId);
    }
    return load.getOperation() == Operation.INSERT || load.getOperation() == Operation.UPSERT
        ? new ReceiptLoad(input)
        : new CommitLoad(input, options.dates);
  }

  /** The first site stands for a whole spread input. */
  private String getRuleSite(String site) {
    return options.spread ? clusterSites.getFirst() : site;
  }
}
