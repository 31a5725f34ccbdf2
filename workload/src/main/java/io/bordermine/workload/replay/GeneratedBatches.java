package io.bordermine.workload.replay;

import io.bordermine.core.Validation;
import io.bordermine.workload.generator.Baskets;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.oracle.BatchSource;
import java.time.LocalDate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Regenerates batches from their ids, which name the chain so that other data is recognized. */
final class GeneratedBatches implements BatchSource {
  static final LocalDate FIRST_DATE = LocalDate.of(2020, 1, 1);

  private static final Pattern ITEM_NAME = Pattern.compile("[1-9][0-9]{0,5}");

  private final Chain chain;
  private final String prefix;
  private final Pattern batchIdPattern;

  GeneratedBatches(Scenario scenario) {
    chain = scenario.createChain();
    prefix =
        "replay-"
            + scenario.seed()
            + "-"
            + scenario.siteCount()
            + "-"
            + scenario.basketCount()
            + "-";
    batchIdPattern = Pattern.compile(prefix + "([A-Z]+)-(\\d+)-(\\d+)");
  }

  Chain getChain() {
    return chain;
  }

  String formatBatchId(BatchKey key) {
    return prefix + key.kind() + "-" + key.firstInterval() + "-" + key.intervalCount();
  }

  BatchKey parseBatchId(String site, String batchId) {
    Matcher match = batchIdPattern.matcher(batchId);
    if (!match.matches()) {
      throw Validation.createError(
          "%s has the batch '%s'; expected an empty cluster or one loaded with the same --seed, --sites and --baskets (%s*)"
              .formatted(site, batchId, prefix));
    }
    return new BatchKey(
        BatchKey.Kind.valueOf(match.group(1)),
        Chain.parseSiteId(site),
        Integer.parseInt(match.group(2)),
        Integer.parseInt(match.group(3)));
  }

  @Override
  public Baskets getBatch(String site, String batchId) {
    return chain.generateBatch(parseBatchId(site, batchId));
  }

  @Override
  public LocalDate getDate(String site, String batchId) {
    return getDate(parseBatchId(site, batchId));
  }

  /** A batch has the date of its first interval. */
  static LocalDate getDate(BatchKey key) {
    return FIRST_DATE.plusDays(key.firstInterval() / Chain.DAY_INTERVALS);
  }

  @Override
  public int getItemCode(String name) {
    return ITEM_NAME.matcher(name).matches() ? Integer.parseInt(name) : UNKNOWN_ITEM;
  }

  @Override
  public String getItemName(int code) {
    return Integer.toString(code);
  }
}
