package io.bordermine.cli.client;

import io.bordermine.cli.options.OutputOptions;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and steps that {@code query} and {@code rules} share: query, download, write. */
final class ResultExport {
  private static final int TERMINAL_ROW_COUNT = 30;
  private static final int BLOCK_BYTES = 1 << 20;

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
          "Do not wait for unreachable sites; print bounds once the other sites have answered.")
  private boolean stopWhenConverged;

  @Option(
      names = "--allow-approximate",
      description = "Without an exact answer, print the last bounds. The exit status is still 3.")
  private boolean approximateAllowed;

  @Mixin private OutputOptions output;
  @Mixin private ConnectionOptions connection;

  private @Nullable QueryAnswer lastAnswer;

  /**
   * Runs {@code query} and writes its result.
   *
   * @param subresource the path below the result, such as {@code /rules}
   */
  void exportResult(Map<String, Object> query, String subresource, Map<String, Object> parameters) {
    if (limit != null && limit < 0) {
      throw Validation.createError("--limit must be at least 0, but is " + limit);
    }
    Map<String, Object> fields = new HashMap<>(query);
    fields.put("limit", 0);
    fields.put("heartbeats", true);
    fields.put("stopWhenConverged", stopWhenConverged);
    fields.put("allowLag", allowLag);
    fields.putAll(timeout.toFields());
    try (BordermineClient client = connection.createClient()) {
      Function<QueryAnswer, List<byte[]>> download =
          answer -> downloadResult(client, answer, subresource, parameters);
      try {
        writeBlocks(client.runQueryAndDownload(fields, this::reportAnswer, download));
      } catch (BordermineException e) {
        if (approximateAllowed
            && lastAnswer != null
            && (e.getCode() == ErrorCode.TIMEOUT || e.getCode() == ErrorCode.SITE_UNREACHABLE)) {
          writeBlocks(download.apply(lastAnswer));
        }
        throw e;
      }
    }
  }

  private List<byte[]> downloadResult(
      BordermineClient client,
      QueryAnswer answer,
      String subresource,
      Map<String, Object> parameters) {
    Map<String, Object> allParameters = new HashMap<>(parameters);
    allParameters.put("format", output.getFormat().name().toLowerCase(Locale.ROOT));
    if (limit != null) {
      allParameters.put("limit", limit);
    } else if (output.isTerminalTable()) {
      allParameters.put("limit", TERMINAL_ROW_COUNT);
      System.err.println(
          "Showing at most " + TERMINAL_ROW_COUNT + " rows; pass --limit or --output for more.");
    }
    // The download completes before any output, so that a failover never leaves partial output.
    return client.callCoordinator(
        ApiRequest.createGet("/v1/results/" + answer.resultId() + subresource, allParameters),
        ResultExport::readBlocks);
  }

  private void writeBlocks(List<byte[]> blocks) {
    output.writeOutput(stream -> {
      for (byte[] block : blocks) {
        stream.write(block);
      }
    });
  }

  private static List<byte[]> readBlocks(InputStream body) throws IOException {
    List<byte[]> blocks = new ArrayList<>();
    while (true) {
      byte[] block = new byte[BLOCK_BYTES];
      int length = body.readNBytes(block, 0, BLOCK_BYTES);
      if (length < BLOCK_BYTES) {
        blocks.add(Arrays.copyOf(block, length));
        return blocks;
      }
      blocks.add(block);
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
          "Waiting for the unreachable sites; --stop-when-converged prints these bounds.");
    }
    lastAnswer = answer;
  }
}
