package io.bordermine.cli.ingest;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.follow.FollowOptions;
import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.cli.sites.SiteTasks;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;

/** The command {@code ingest}. */
@Command(
    name = "ingest",
    sortOptions = false,
    description = "Loads the baskets of files. Repeating the command changes nothing.")
public final class IngestCommand implements Runnable {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "Input file, or - for standard input.")
  private List<Path> files;

  @Mixin private LoadOptions options;

  @Mixin private FollowOptions follow;
  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    options.validateOptions();
    follow.validateOptions();
    try {
      if (follow.enabled) {
        try (DirectoryFeed feed = openFeed(System::nanoTime)) {
          feed.runUntilInterrupted();
        }
      } else {
        loadFiles();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  DirectoryFeed openFeed(LongSupplier nanoTime) throws IOException {
    Validation.checkArgument(
        !options.dryRun && !options.spread && !options.replaceDates && options.batchId == null,
        "--follow excludes --dry-run, --spread, --replace-dates and --batch-id");
    return new DirectoryFeed(
        follow.openDirectory(files), connection, options, follow.mayEndInsideLine(), nanoTime);
  }

  private void loadFiles() throws IOException {
    List<String> sites = connection.getSettings().siteUrls().keySet().stream().sorted().toList();
    var loader = new InputLoader(options, sites, null, false);
    try (BordermineClient client = connection.createSiteClient(options.site);
        InputSpool spool = loader.createSpool()) {
      checkDistinctFiles();
      var requests = new SiteRequests(client, connection.getRetryTimeout(), options.parallelism);
      sendLoads(requests, loader.planLoads(files, options.source, requests, spool));
    }
  }

  /** Baskets without ids would count once for each path that leads to their file. */
  private void checkDistinctFiles() throws IOException {
    Set<Path> realPaths = new HashSet<>();
    for (Path file : files) {
      if ((Files.isRegularFile(file) || Files.isDirectory(file))
          && !realPaths.add(resolvePath(file))) {
        throw Validation.createError(file + " is named twice");
      }
    }
    for (Path path : realPaths) {
      for (Path parent = path.getParent(); parent != null; parent = parent.getParent()) {
        if (realPaths.contains(parent)) {
          throw Validation.createError("%s is named twice: it is in %s".formatted(path, parent));
        }
      }
    }
  }

  private static Path resolvePath(Path file) {
    try {
      return file.toRealPath();
    } catch (IOException _) {
      // /dev/stdin can be an unlinked file, which has no real path.
      return file;
    }
  }

  private void sendLoads(SiteRequests requests, SortedMap<String, SiteLoad> loads) {
    var tasks = new SiteTasks<>(requests, loads, LoadReport::formatSum);
    SortedMap<String, BordermineException> failures;
    try (var _ = new ProgressLine(() -> countSentBaskets(loads.values()) + " baskets sent")) {
      if (options.spread) {
        // Any site may hold a share of the same baskets.
        tasks.checkAllSites();
      } else {
        tasks.checkReachableSites();
      }
      if (options.spread && !options.replaceDates && !options.dryRun) {
        // Of two concurrent commands, the one that the first site refuses has claimed nothing.
        tasks.runFirstSiteFirst(SiteLoad::claimPartitions);
      }
      failures =
          options.dryRun ? tasks.runAfterChecks(SiteLoad::previewWrites) : tasks.sendWrites();
    }
    var report = new LoadReport(loads, failures);
    if (options.json) {
      System.out.println(
          report.addFields(JsonNodeFactory.instance.objectNode().put("dryRun", options.dryRun)));
      SiteTasks.throwFailures(failures);
      return;
    }
    if (options.dryRun) {
      System.out.println("Dry run: nothing is stored. The command would give:");
      report.printDates();
    }
    tasks.reportOutcomes(failures);
  }

  private static long countSentBaskets(Collection<SiteLoad> loads) {
    return loads.stream().mapToLong(load -> load.counts.getSentCount()).sum();
  }
}
