package io.bordermine.systemtests.loading.drivers;

import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The requests of the ingestion API, with its parameters and replies. */
public interface SiteApi extends AutoCloseable {
  /** A reply with the status 400, 404 or 409. */
  final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RefusedException(@Nullable String message) {
      super(message);
    }
  }

  /** An entry of a check. */
  record Partition(@Nullable LocalDate date, long basketCount, @Nullable String contentHash) {
    Partition addHash(String hash) {
      long sum =
          HexFormat.fromHexDigitsToLong(hash)
              + HexFormat.fromHexDigitsToLong(Objects.requireNonNullElse(contentHash, "0"));
      return new Partition(date, basketCount, HexFormat.of().toHexDigits(sum));
    }
  }

  /** Returns the action for each of {@code partitions}. */
  List<String> checkLoad(String site, Map<String, Object> parameters, List<Partition> partitions)
      throws Exception;

  JsonNode writeBatch(String site, String batchId, Map<String, Object> parameters, byte[] body)
      throws Exception;

  JsonNode writeTillBatch(String site, String batchId, Map<String, Object> parameters, byte[] body)
      throws Exception;

  JsonNode expireBatch(String site, String batchId, Map<String, Object> parameters)
      throws Exception;

  JsonNode expirePartitions(String site, Map<String, Object> parameters) throws Exception;

  JsonNode adoptBatches(String site, Map<String, Object> parameters) throws Exception;

  @Override
  void close();
}
