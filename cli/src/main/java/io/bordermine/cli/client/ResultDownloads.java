package io.bordermine.cli.client;

import io.bordermine.cli.options.MeasureOptions;
import io.bordermine.cli.options.OutputOptions.ResultWriter;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The requests that read a retained result from the coordinator. */
final class ResultDownloads {
  private static final int BLOCK_BYTES = 1 << 20;

  private ResultDownloads() {}

  /** The coordinator has kept that number from the download. */
  static void printUnvalued(BordermineClient client, String resultId) {
    JsonNode line =
        client.callCoordinator(
            ApiRequest.createPost(
                "/v1/results/" + resultId, Map.of("values", true, "metadata", true, "limit", 0)));
    MeasureOptions.printUnvalued(line.at("/metadata/unvaluedBasketCount").asLong());
  }

  static boolean hasItem(BordermineClient client, String resultId, String item) {
    Map<String, Object> parameters =
        Map.of("include", List.of(item), "limit", 1, "format", "ndjson", "metadata", false);
    return downloadBlocks(client, "/v1/results/" + resultId, parameters).getFirst().length > 0;
  }

  /** The download completes before any output, so that a failover never leaves partial output. */
  private static List<byte[]> downloadBlocks(
      BordermineClient client, String path, Map<String, Object> parameters) {
    return client.callCoordinator(
        ApiRequest.createPost(path, parameters), ResultDownloads::readBlocks);
  }

  static ResultWriter downloadFile(
      BordermineClient client, String path, Map<String, Object> parameters) {
    List<byte[]> blocks = downloadBlocks(client, path, parameters);
    return stream -> {
      for (byte[] block : blocks) {
        stream.write(block);
      }
    };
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
}
