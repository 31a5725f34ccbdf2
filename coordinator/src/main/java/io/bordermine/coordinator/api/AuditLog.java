package io.bordermine.coordinator.api;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.security.Token;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Appends one JSON line for each request that asks the sites for counts. Thread-safe. */
final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final long DEFAULT_MAX_FILE_BYTES = 64 << 20;
  private static final int MAX_FILE_COUNT = 16;

  /** A longer field is truncated, so that few requests cannot displace the earlier lines. */
  private static final int MAX_FIELD_LENGTH = 8192;

  private final Path file;
  private final long maxFileBytes;

  private record Line(
      String time,
      String serial,
      String role,
      String address,
      String path,
      Map<String, Object> request) {}

  AuditLog(Path file) {
    this(file, DEFAULT_MAX_FILE_BYTES);
  }

  AuditLog(Path file, long maxFileBytes) {
    this.file = file;
    this.maxFileBytes = maxFileBytes;
  }

  /** Does nothing in a cluster without tokens. */
  void recordRequest(Context context, JsonNode body) {
    Requests.findToken(context)
        .ifPresent(
            token -> recordRequest(token, context.req().getRemoteAddr(), context.path(), body));
  }

  /** Fails with {@code UNAVAILABLE} if the line cannot be written. */
  void recordRequest(Token token, String address, String path, JsonNode body) {
    Map<String, Object> fields = new LinkedHashMap<>();
    int remainingLength = 4 * MAX_FIELD_LENGTH;
    // The scopes come first, so that other fields cannot displace them.
    for (Map.Entry<String, JsonNode> field :
        body.propertyStream()
            .sorted(
                Comparator.comparing(
                    entry -> !Set.of("scope", "baseScope").contains(entry.getKey())))
            .toList()) {
      String text = field.getValue().toString();
      remainingLength -= field.getKey().length();
      if (remainingLength > 0) {
        fields.put(
            field.getKey(),
            text.length() <= MAX_FIELD_LENGTH
                ? field.getValue()
                : text.substring(0, MAX_FIELD_LENGTH) + "...");
      }
      remainingLength -= Math.min(text.length(), MAX_FIELD_LENGTH);
    }
    var line =
        new Line(
            Instant.now().toString(),
            token.serial().toString(16),
            token.role().toString(),
            address,
            path,
            fields);
    try {
      appendLine(JsonMapper.shared().writeValueAsString(line) + "\n");
    } catch (IOException e) {
      LOGGER.warn("cannot append to {}: {}", file, e.toString());
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "the coordinator cannot write its audit log; see its log");
    }
  }

  private synchronized void appendLine(String line) throws IOException {
    if (file.toFile().length() >= maxFileBytes) {
      for (int index = MAX_FILE_COUNT - 1; index > 0; index--) {
        if (Files.exists(getFile(index - 1))) {
          Files.move(getFile(index - 1), getFile(index), StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
    try (var output = new RandomAccessFile(file.toFile(), "rw")) {
      // A power loss or a full disk can leave a partial line, which must not swallow this one.
      output.seek(Math.max(0, output.length() - 1));
      int lastByte = output.read();
      output.write(
          ((lastByte < 0 || lastByte == '\n' ? "" : "\n") + line).getBytes(StandardCharsets.UTF_8));
    }
  }

  private Path getFile(int index) {
    return index == 0 ? file : Path.of(file + "." + index);
  }
}
