package io.bordermine.workload.replay;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.core.Validation;
import io.bordermine.workload.generator.Baskets;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.generator.GeneratedTags;
import io.bordermine.workload.oracle.BatchSource;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Regenerates batches from their ids, which name the chain so that other data is recognized. */
public final class GeneratedBatches implements BatchSource {
  static final String LEVEL = "category";
  static final int WINDOW_DAYS = Chain.WINDOW_INTERVALS / Chain.DAY_INTERVALS;

  private static final int CATEGORY_COUNT = 300;
  private static final Pattern ITEM_NAME = Pattern.compile("[1-9][0-9]{0,5}");

  private final Chain chain;
  private final LocalDate firstDate;
  private final boolean tagged;
  private final String prefix;
  private final Pattern batchIdPattern;

  public GeneratedBatches(Scenario scenario) {
    chain = scenario.createChain();
    firstDate = scenario.firstDate();
    tagged = scenario.workload() == Scenario.Workload.TAGS;
    prefix =
        (tagged ? "replay-tagged-" : "replay-")
            + (scenario.workload().hasTargets() ? "local-" + firstDate + "-" : "")
            + scenario.seed()
            + "-"
            + scenario.siteCount()
            + "-"
            + scenario.basketCount()
            + "-";
    batchIdPattern = Pattern.compile(prefix + "([A-Z_]+)-(\\d+)-(\\d+)");
  }

  /** Returns the category of each item. */
  public static Map<String, String> createCategories() {
    return IntStream.rangeClosed(1, Chain.MAX_ITEM_CODE)
        .boxed()
        .collect(Collectors.toMap(String::valueOf, code -> "category-" + code % CATEGORY_COUNT));
  }

  /** Stores the categories as the cluster's catalog. */
  public static void uploadCatalog(BordermineClient client) {
    List<Map<String, String>> items =
        createCategories().entrySet().stream()
            .map(item -> Map.of("code", item.getKey(), LEVEL, item.getValue()))
            .toList();
    client.callCoordinator(
        new ApiRequest("PUT", "/v1/catalog", RequestBody.ofJson(Map.of("items", items))));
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
          "%s has the batch '%s'; expected an empty cluster or one loaded with the same --seed, --sites, --baskets, --first-date and data model (%s*)"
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
  public List<Map<String, String>> getTags(String site, String batchId) {
    Baskets baskets = getBatch(site, batchId);
    return tagged
        ? GeneratedTags.createTags(parseBatchId(site, batchId), baskets)
        : Collections.nCopies(baskets.size(), Map.of());
  }

  @Override
  public long @Nullable [] getAmounts(String site, String batchId) {
    return tagged
        ? GeneratedTags.createAmounts(parseBatchId(site, batchId), getBatch(site, batchId))
        : null;
  }

  RequestBody createBody(BatchKey key) {
    Baskets baskets = chain.generateBatch(key);
    return tagged
        ? RequestBody.ofNdjson(GeneratedTags.encodeNdjson(key, baskets, null))
        : RequestBody.ofText(baskets.toFimiText());
  }

  @Override
  public LocalDate getDate(String site, String batchId) {
    return getDate(parseBatchId(site, batchId));
  }

  /** A batch has the date of its first interval; all live batches have that of the last day. */
  LocalDate getDate(BatchKey key) {
    return firstDate.plusDays(Math.min(WINDOW_DAYS, key.firstInterval() / Chain.DAY_INTERVALS));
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
