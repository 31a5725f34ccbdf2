package io.bordermine.cli.ingest;

import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.cli.sites.SiteTask;
import io.bordermine.client.Load;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/** The task of {@code ingest} at one site. Each subclass sends one form of requests. */
abstract class SiteLoad implements SiteTask {
  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * The input of one site.
   *
   * @param loadFactory returns the requests' parameters, and may ask the site for its day rule
   */
  record SiteInput(
      String site,
      List<Partition> partitions,
      SpooledInput spool,
      Function<SiteRequests, Load> loadFactory) {}

  final String site;
  final List<Partition> partitions;
  final SpooledInput spool;
  final Function<SiteRequests, Load> loadFactory;
  final LoadCounts counts = new LoadCounts();

  SiteLoad(SiteInput input) {
    site = input.site;
    partitions = input.partitions;
    spool = input.spool;
    loadFactory = input.loadFactory;
  }

  /** Counts what {@link #sendWrites} would do, and changes nothing. */
  abstract void previewWrites(SiteRequests requests);

  /** Reserves the partitions of a spread input, between the checks and the writes. */
  void claimPartitions(SiteRequests requests) {}

  /** With a new id, a site decides a write from its keys instead of repeating an old reply. */
  static String createBatchId() {
    return "load." + HexFormat.of().toHexDigits(RANDOM.nextLong());
  }
}
