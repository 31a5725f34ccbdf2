package io.bordermine.coordinator.api.disclosure;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.health.DiskMonitor;
import io.bordermine.runtime.security.Token;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.server.Requests;
import io.bordermine.server.Routes;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Appends one JSON line for each request that asks the sites for counts. Thread-safe. */
public final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final long DEFAULT_MAX_FILE_BYTES = 64 << 20;
  private static final int MAX_FILE_COUNT = 16;

  /** A longer field is truncated, so that few requests cannot displace the earlier lines. */
  private static final int MAX_FIELD_LENGTH = 8192;

  /** A request with more fields, or a longer name, is refused. */
  private static final int MAX_FIELD_COUNT = 32;

  private static final int MAX_NAME_LENGTH = 100;

  private static final String RECORDED_ATTRIBUTE = "bordermine.audited";

  /** Each request waits for its line, so the limits on requests bound the threads. */
  private static final Executor WRITERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("audit-", 0).daemon().factory());

  private final AuditQuota quota = new AuditQuota(System::nanoTime);
  private final Path file;
  private final long maxFileBytes;
  private volatile Optional<AuditFileProbe> probe = Optional.empty();

  private record Line(
      String time,
      String serial,
      String role,
      String address,
      String path,
      Map<String, Object> request) {}

  public AuditLog(Path file) {
    this(file, DEFAULT_MAX_FILE_BYTES);
  }

  public AuditLog(Path file, long maxFileBytes) {
    this.file = file;
    this.maxFileBytes = maxFileBytes;
  }

  /** Makes a failed or blocked line count as a fault of the disk, until the file works again. */
  public void reportFailures(DiskMonitor disk) {
    probe = Optional.of(new AuditFileProbe(disk, file, this));
  }

  /** A line that another thread writes. Closing it waits until it is durable, or throws. */
  public record PendingLine(CompletableFuture<Void> write) implements AutoCloseable {
    @Override
    public void close() {
      try {
        write.join();
      } catch (CompletionException e) {
        // Each call needs its own instance, because an exception cannot suppress itself.
        throw e.getCause() instanceof BordermineException error
            ? new BordermineException(error.getCode(), requireNonNull(error.getMessage()))
            : new IllegalStateException(e);
      }
    }
  }

  /** Returns a handler that records, without its body, each request that is refused unrecorded. */
  public Handler recordRefusals(Handler handler) {
    return new Routes.DenialListener() {
      @Override
      public void handle(Context context) throws Exception {
        try {
          handler.handle(context);
        } catch (BordermineException e) {
          onDenied(context);
          throw e;
        }
      }

      @Override
      public void onDenied(Context context) {
        if (context.attribute(RECORDED_ATTRIBUTE) == null) {
          startRecording(context, JsonMapper.shared().createObjectNode()).close();
        }
      }
    };
  }

  /** Does nothing in a cluster without tokens. */
  public PendingLine startRecording(Context context, JsonNode body) {
    context.attribute(RECORDED_ATTRIBUTE, true);
    return new PendingLine(
        Requests.findToken(context)
            .map(token -> formatLine(token, context.req().getRemoteAddr(), context.path(), body))
            .map(text -> CompletableFuture.runAsync(() -> appendLine(text), WRITERS))
            .orElseGet(() -> CompletableFuture.completedFuture(null)));
  }

  /** Fails with {@code UNAVAILABLE} if the line cannot be written. */
  public void recordRequest(Token token, String address, String path, JsonNode body) {
    appendLine(formatLine(token, address, path, body));
  }

  /** Also charges the line to the client's quota. */
  private String formatLine(Token token, String address, String path, JsonNode body) {
    var line =
        new Line(
            Instant.now().toString(),
            token.serial().toString(16),
            token.role().toString(),
            address,
            path,
            truncateFields(body, Set.of("scope", "baseScope")));
    String text = JsonMapper.shared().writeValueAsString(line) + "\n";
    quota.chargeBytes(line.serial() + "@" + address, text.getBytes(StandardCharsets.UTF_8).length);
    return text;
  }

  /**
   * Truncates each field by itself, so that padding in one cannot hide another. So are the fields
   * of the objects {@code nestedNames}.
   */
  private static Map<String, Object> truncateFields(JsonNode object, Set<String> nestedNames) {
    Map<String, Object> fields = new LinkedHashMap<>();
    object
        .propertyStream()
        .limit(MAX_FIELD_COUNT)
        .forEach(field -> {
          String name = field.getKey();
          JsonNode value = field.getValue();
          fields.put(
              name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH)),
              nestedNames.contains(name) && value.isObject()
                  ? truncateFields(value, name.equals("tags") ? Set.of() : Set.of("tags"))
                  : truncateValue(value));
        });
    return fields;
  }

  private static Object truncateValue(JsonNode value) {
    JsonNode distinct = value.toString().length() > MAX_FIELD_LENGTH ? removeRepeats(value) : value;
    String text = distinct.toString();
    return text.length() <= MAX_FIELD_LENGTH
        ? distinct
        : text.substring(0, MAX_FIELD_LENGTH) + "...";
  }

  /** Repeated entries of a list do not change a request. */
  private static JsonNode removeRepeats(JsonNode value) {
    if (value.isObject()) {
      ObjectNode object = JsonMapper.shared().createObjectNode();
      value.forEachEntry((name, field) -> object.set(name, removeRepeats(field)));
      return object;
    }
    Set<String> seen = new HashSet<>();
    return value.isArray()
        ? JsonMapper.shared()
            .createArrayNode()
            .addAll(
                value
                    .valueStream()
                    .map(AuditLog::removeRepeats)
                    .filter(entry -> seen.add(entry.toString()))
                    .toList())
        : value;
  }

  /** Syncs outside the lock, so that concurrent requests share a flush of the disk. */
  private void appendLine(String line) {
    try (var _ = probe.map(AuditFileProbe::startAppend).orElse(null);
        RandomAccessFile output = writeLine(line)) {
      output.getChannel().force(false);
    } catch (IOException e) {
      LOGGER.warn("cannot append to {}: {}", file, e.toString());
      probe.ifPresent(present -> present.recordFailure(e));
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "the coordinator cannot write its audit log; see its log");
    }
  }

  private synchronized RandomAccessFile writeLine(String line) throws IOException {
    if (file.toFile().length() >= maxFileBytes) {
      for (int index = MAX_FILE_COUNT - 1; index > 0; index--) {
        if (Files.exists(getFile(index - 1))) {
          Files.move(getFile(index - 1), getFile(index), StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
    var output = new RandomAccessFile(file.toFile(), "rw");
    try {
      if (output.length() == 0) {
        FileDisk.syncPath(file.toAbsolutePath().resolveSibling(""));
      }
      // A power loss or a full disk can leave a partial line, which must not swallow this one.
      output.seek(Math.max(0, output.length() - 1));
      int lastByte = output.read();
      output.write(
          ((lastByte < 0 || lastByte == '\n' ? "" : "\n") + line).getBytes(StandardCharsets.UTF_8));
      return output;
    } catch (IOException e) {
      output.close();
      throw e;
    }
  }

  private Path getFile(int index) {
    return index == 0 ? file : Path.of(file + "." + index);
  }
}
