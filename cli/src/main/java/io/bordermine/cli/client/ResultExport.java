package io.bordermine.cli.client;

import io.bordermine.cli.options.MixedValues;
import io.bordermine.cli.options.OutputOptions;
import io.bordermine.cli.options.OutputOptions.ResultWriter;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.ResultTree;
import io.bordermine.client.TreeDownload;
import io.bordermine.client.TreeParser;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.SortOrder;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/**
 * The options and steps that {@code query}, {@code rules} and {@code compare} share: query,
 * download, write.
 */
final class ResultExport {
  private static final int TERMINAL_ROW_COUNT = 30;

  /** The coordinator formats fewer rows sooner than a new JVM does. */
  private static final int MIN_TREE_ROW_COUNT = 500_000;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description =
          "Rows to print. Default: all, or " + TERMINAL_ROW_COUNT + " for a table on a terminal.")
  private @Nullable Integer limit;

  @Mixin private TimeoutOption timeout;

  @Option(
      names = "--allow-lag",
      paramLabel = "SITES",
      description =
          "Sites that an exact answer may hold at an older sequence: none, slow (default) or unreachable.")
  private String allowLag = "slow";

  @Option(
      names = "--stop-when-converged",
      description =
          "Do not wait for unreachable or late sites; print bounds once the others have answered. With --allow-lag none, wait for the late ones.")
  private boolean stopWhenConverged;

  @Option(
      names = "--allow-approximate",
      description = "Without an exact answer, print the last bounds. The exit status is still 3.")
  private boolean approximateAllowed;

  @Option(
      names = "--save",
      paramLabel = "NAME",
      description =
          "Keep the whole result in the cluster under this name, with its filters and order.")
  private @Nullable String saveName;

  @Option(names = "--replace", description = "Let --save replace an existing result.")
  private boolean replace;

  @Option(
      names = "--saved",
      paramLabel = "NAME",
      description = "Read this saved result instead of querying.")
  private @Nullable String savedName;

  @Mixin private OutputOptions output;
  @Mixin private ConnectionOptions connection;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  private @Nullable QueryAnswer lastAnswer;
  private @Nullable TreeDownload<ResultTree> treeDownload;

  /** Whether the last printed summary says "exact". */
  private boolean reportedExact;

  enum RowType {
    ITEMSETS,
    RULES,
    COMPARISON,
    SUBSTITUTES;

    String getPathSuffix() {
      return this == RULES || this == SUBSTITUTES ? "/" + name().toLowerCase(Locale.ROOT) : "";
    }
  }

  /** Returns whether only the printed rows are used, and only if every site has counted them. */
  boolean allowsNarrowerSearch() {
    return savedName == null
        && saveName == null
        && !stopWhenConverged
        && !approximateAllowed
        && !allowLag.equalsIgnoreCase("unreachable");
  }

  boolean readsSavedResult() {
    return savedName != null;
  }

  /**
   * Writes a new or a saved result.
   *
   * @param search the fields that only a new result can have, such as the threshold
   * @param parameters those of the download
   */
  void exportResult(
      RowType type,
      Map<String, Object> search,
      SelectionOptions selection,
      Map<String, Object> parameters) {
    if (saveName != null) {
      Validation.checkName(saveName);
    }
    Validation.checkArgument(!replace || saveName != null, "--replace requires --save");
    Validation.checkArgument(
        savedName == null || search.isEmpty(),
        "--saved takes filters, but no threshold, --top-k or scope");
    if (limit != null && limit < 0) {
      throw Validation.createError("--limit must be at least 0, but is " + limit);
    }
    Map<String, Object> downloadFields = new HashMap<>(parameters);
    downloadFields.put("names", selection.hasNames());
    Map<String, Object> fields = new HashMap<>(search);
    (savedName == null ? fields : downloadFields).putAll(selection.toFilterFields());
    fields.put("allowLag", allowLag);
    fields.putAll(timeout.toFields());
    if (savedName == null) {
      ItemSpellings.resolveItems(connection, fields);
      ItemSpellings.resolveItems(connection, downloadFields, fields);
      ItemSpellings.checkItems(connection, fields);
      ItemSpellings.checkItems(connection, downloadFields, fields);
    }
    fields.put("limit", 0);
    fields.put("heartbeats", true);
    var progress = new ProgressPrinter(System.err, System::nanoTime);
    try (BordermineClient client = connection.createClient().withProgressListener(progress)) {
      Supplier<ResultWriter> queryAndDownload =
          () ->
              downloadAndSave(
                  client,
                  obtainResult(client, type, fields, downloadFields),
                  type,
                  downloadFields,
                  false);
      try {
        output.writeOutput(
            BordermineClient.repeatIfExpired(() -> {
              try {
                return queryAndDownload.get();
              } catch (BordermineException e) {
                if (!hasRefusedSubsets(type, fields, e)) {
                  throw e;
                }
                // The rules of an unrestricted result need no further counts.
                downloadFields.put("include", fields.remove("include"));
                return queryAndDownload.get();
              }
            }));
      } catch (BordermineException e) {
        if (approximateAllowed
            && lastAnswer != null
            && (e.getCode() == ErrorCode.TIMEOUT || e.getCode() == ErrorCode.SITE_UNREACHABLE)) {
          output.writeOutput(
              downloadAndSave(client, lastAnswer.resultId(), type, downloadFields, true));
        }
        throw e;
      }
    }
  }

  /** Returns whether {@code failure} may concern the subsets of a result with included items. */
  private boolean hasRefusedSubsets(
      RowType type, Map<String, Object> fields, BordermineException failure) {
    return type == RowType.RULES
        && saveName == null
        && fields.containsKey("include")
        && lastAnswer != null
        && (lastAnswer.isExact() || lastAnswer.converged())
        && failure.getCode() == ErrorCode.RESULT_TOO_LARGE;
  }

  /** Returns the id of the result, and adds the view of a saved one to {@code downloadFields}. */
  private String obtainResult(
      BordermineClient client,
      RowType type,
      Map<String, Object> fields,
      Map<String, Object> downloadFields) {
    if (savedName == null && (type == RowType.ITEMSETS || type == RowType.RULES)) {

      fields.put("stopWhenConverged", stopWhenConverged);
      Consumer<QueryAnswer> onAnswer = this::reportAnswer;
      if (mayExpandTree(type, downloadFields)) {
        treeDownload = new TreeDownload<>(client, TreeParser::readTree);
        onAnswer = onAnswer.andThen(treeDownload::acceptAnswer);
      }
      return client.runQuery(fields, onAnswer).resultId();
    }
    Validation.checkArgument(
        !stopWhenConverged && !approximateAllowed,
        "--stop-when-converged and --allow-approximate need a new query; compare and substitutes take --allow-lag unreachable");
    JsonNode answer =
        savedName != null
            ? client.getSavedResults().getEntry(savedName)
            : type == RowType.COMPARISON
                ? client.runComparison(fields)
                : client.findSubstitutes(fields);
    Validation.checkArgument(
        answer.has("base") == (type == RowType.COMPARISON)
            && answer.has("item") == (type == RowType.SUBSTITUTES),
        "read saved result '%s' with the command %s"
            .formatted(
                savedName,
                answer.has("base") ? "compare" : answer.has("item") ? "substitutes" : "query"));
    QueryAnswer parsed = QueryAnswer.parseJson(answer);
    // The server itself refuses a value that a level lacks.
    if (savedName != null && !answer.has("catalogVersion")) {
      ItemSpellings.checkSavedItems(
          connection,
          downloadFields,
          item -> ResultDownloads.hasItem(client, parsed.resultId(), item));
    }
    reportedExact = parsed.isExact();
    System.err.println(
        AnswerSummary.formatAnswer(parsed)
            + (reportedExact && answer.path("hasIntervals").asBoolean(false)
                ? "; small counts are masked, so the rows have intervals"
                : ""));
    MixedValues.printNote(parsed.mixedValues());
    if (answer.has("view")) {
      System.err.println("saved view: " + answer.path("view"));
      SavedViews.applyView(
          answer.path("view"), type, spec.commandLine().getParseResult(), downloadFields);
    }
    if (answer.has("base")) {
      System.err.println("base: " + AnswerSummary.formatBaskets(answer.path("base")));
    }
    if (answer.has("itemBasketCount")) {
      System.err.println(
          "'%s' is in %s baskets"
              .formatted(
                  answer.path("item").asString(),
                  AnswerSummary.formatCount(answer.path("itemBasketCount"))));
    }
    return answer.path("resultId").asString();
  }

  private static boolean hasValues(Map<String, Object> parameters) {
    // A saved view has JSON nodes.
    UnaryOperator<String> getText = name -> String.valueOf(parameters.get(name)).replace("\"", "");
    return new ExtraMeasures(
            Boolean.parseBoolean(getText.apply("values")),
            false,
            ExtraMeasures.Key.findKey(getText.apply("sort")),
            SortOrder.DESC)
        .values();
  }

  /**
   * Saves only once the rows have been downloaded and fit into the output file.
   *
   * @param queryFailed whether the command fails in any case, so that it must replace no saved
   *     result
   */
  private ResultWriter downloadAndSave(
      BordermineClient client,
      String resultId,
      RowType type,
      Map<String, Object> parameters,
      boolean queryFailed) {
    ResultWriter rows = downloadResult(client, resultId, type, parameters);
    if (hasValues(parameters)) {
      ResultDownloads.printUnvalued(client, resultId);
    }
    if (saveName == null) {
      return rows;
    }
    output.checkOutput(rows);
    JsonNode saved;
    try {
      saved =
          client.saveResult(
              saveName, resultId, replace && !queryFailed, SavedViews.createView(type, parameters));
    } catch (BordermineException e) {
      if (!replace || !queryFailed || e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      System.err.println(
          "not saved: the bounds of a failed query do not replace '" + saveName + "'");
      return rows;
    }
    System.err.println("saved as '" + saveName + "'");
    if (!output.hasMetadata()) {
      return rows;
    }
    // The metadata names the saved result. The heap need not hold both downloads.
    rows = null;
    return downloadResult(client, saved.path("resultId").asString(), type, parameters);
  }

  private ResultWriter downloadResult(
      BordermineClient client, String resultId, RowType type, Map<String, Object> parameters) {
    Map<String, Object> allParameters = new HashMap<>(parameters);
    allParameters.put("format", output.getFormat().name().toLowerCase(Locale.ROOT));
    allParameters.put("metadata", output.hasMetadata());
    boolean needsSiteCounts = type == RowType.RULES || hasValues(parameters);
    if (needsSiteCounts) {
      allParameters.putAll(timeout.toFields());
    }
    if (limit != null) {
      allParameters.put("limit", limit);
    } else if (output.isTerminalTable()) {
      allParameters.put("limit", TERMINAL_ROW_COUNT);
      System.err.println(
          "Showing at most " + TERMINAL_ROW_COUNT + " rows; pass --limit or --output for more.");
    }
    String path = "/v1/results/" + resultId + type.getPathSuffix();
    if (type == RowType.ITEMSETS
        && output.getFormat() != OutputFormat.TREE
        && !parameters.containsKey("sort")
        && !parameters.containsKey("order")) {
      Optional<ResultWriter> expanded = downloadTree(resultId);
      if (expanded.isPresent()) {
        return expanded.get();
      }
      Map<String, Object> ranked = new HashMap<>(allParameters);
      ranked.put("sort", "rank");
      try {
        return needsSiteCounts && reportedExact
            ? downloadExactRows(client, path, ranked)
            : ResultDownloads.downloadFile(client, path, ranked);
      } catch (BordermineException e) {
        // Sorting needs the whole result in the coordinator's heap, and the stored order does not.
        if (e.getCode() != ErrorCode.RESULT_TOO_LARGE) {
          throw e;
        }
      }
    }
    if (needsSiteCounts && reportedExact) {
      return downloadExactRows(client, path, allParameters);
    }
    return ResultDownloads.downloadFile(client, path, allParameters);
  }

  /** Returns whether the whole result is written, and no parameter needs the server. */
  private boolean mayExpandTree(RowType type, Map<String, Object> parameters) {
    return type == RowType.ITEMSETS
        && limit == null
        && output.getFormat() != OutputFormat.TREE
        && !output.isTerminalTable()
        && !output.hasMetadata()
        && parameters.values().stream().allMatch(Boolean.FALSE::equals);
  }

  /** Sorts and formats a large whole result here. */
  private Optional<ResultWriter> downloadTree(String resultId) {
    QueryAnswer answer = lastAnswer;
    if (treeDownload == null || answer == null || answer.itemsetCount() < MIN_TREE_ROW_COUNT) {
      return Optional.empty();
    }
    Optional<ResultTree> tree = treeDownload.findTree(resultId);
    // The heap need not hold the base while the rows are expanded.
    treeDownload.close();
    return tree.map(ResultTree::toTable)
        .map(table -> {
          ItemsetTable ranked =
              new FrequentItemsets(table, answer.basketCount(), answer.minCount())
                  .selectAll()
                  .keepTop(Integer.MAX_VALUE)
                  .toTable();
          var columns = ResultColumns.ofItemsets(ranked, answer.basketCount(), null);
          return stream -> output.getFormat().write(columns, stream);
        });
  }

  /** The rows of an exact result are not exact if a site cannot count their subsets or measures. */
  private ResultWriter downloadExactRows(
      BordermineClient client, String path, Map<String, Object> parameters) {
    Map<String, Object> exactParameters = new HashMap<>(parameters);
    exactParameters.put("exactOnly", true);
    try {
      return ResultDownloads.downloadFile(client, path, exactParameters);
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.SITE_UNREACHABLE) {
        throw e;
      }
      System.err.println(
          e.getSites().isEmpty()
              ? "approximate: the rules are intervals, because a site has not counted their subsets"
              : "approximate: the measures lack " + String.join(" ", e.getSites()));
      reportedExact = false;
      if (!stopWhenConverged && !allowLag.equalsIgnoreCase("unreachable")) {
        throw e;
      }
      return ResultDownloads.downloadFile(client, path, parameters);
    }
  }

  private void reportAnswer(QueryAnswer answer) {
    String summary = AnswerSummary.formatAnswer(answer);
    if (lastAnswer == null || !summary.equals(AnswerSummary.formatAnswer(lastAnswer))) {
      System.err.println(summary);
    }
    if (answer.converged()
        && !stopWhenConverged
        && (lastAnswer == null || !lastAnswer.converged())) {
      System.err.println(
          "Waiting for the %s sites; --stop-when-converged prints these bounds."
              .formatted(answer.unreachableSites().isEmpty() ? "late" : "unreachable"));
    }
    lastAnswer = answer;
    reportedExact = answer.isExact();
  }
}
