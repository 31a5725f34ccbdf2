package io.bordermine.coordinator.api.http;

import io.bordermine.coordinator.AwaitedSites;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import io.bordermine.export.RowEncoder;
import io.bordermine.server.ErrorResponses;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** An NDJSON response that is flushed line by line. */
public final class JsonLineStream implements AutoCloseable {
  /** Errors that keep their HTTP status if they occur before the first line. */
  private static final Set<ErrorCode> REFUSALS =
      Set.of(
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.PERMISSION_DENIED,
          ErrorCode.UNAVAILABLE,
          ErrorCode.OVERLOADED);

  private static final Duration ANSWER_HEARTBEAT_INTERVAL = Duration.ofMillis(500);

  private final Context context;
  private final ClientConnection connection;
  private final long heartbeatMillis;

  /** Null in a watch, which has no last line to wait for. */
  private final @Nullable StageTimer stages;

  private Map<String, Object> heartbeat = createLine("heartbeat");
  private volatile boolean ended;
  private volatile long lastLineNanos = System.nanoTime();

  /** A null {@code heartbeatInterval} disables heartbeats. */
  public JsonLineStream(
      Context context, @Nullable Duration heartbeatInterval, @Nullable StageTimer stages) {
    this.stages = stages;
    connection = ClientConnection.of(context);
    heartbeatMillis = heartbeatInterval == null ? Long.MAX_VALUE : heartbeatInterval.toMillis();
    this.context = context;
    context.contentType(OutputFormat.NDJSON.getContentType());
  }

  /**
   * Opens the stream of a request that ends with one answer. Until it is closed, another thread
   * sends the heartbeats that are due while the request computes.
   */
  public static JsonLineStream openForAnswer(
      Context context, boolean heartbeats, StageTimer stages) {
    var stream = new JsonLineStream(context, heartbeats ? ANSWER_HEARTBEAT_INTERVAL : null, stages);
    if (heartbeats) {
      // Most requests end before their first heartbeat, and then need no thread.
      CompletableFuture.delayedExecutor(
              stream.heartbeatMillis, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(stream::startHeartbeats);
    }
    return stream;
  }

  private void startHeartbeats() {
    if (!ended) {
      Thread.startVirtualThread(this::sendHeartbeats);
    }
  }

  private void sendHeartbeats() {
    try {
      while (writeDueHeartbeat()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(getPollMillis() + 1));
      }
    } catch (ClientConnection.DisconnectedException e) {
      // The request's thread fails at its next write.
    }
  }

  /** Returns false once the stream has ended. */
  private synchronized boolean writeDueHeartbeat() {
    if (!ended && getPollMillis() == 0) {
      writeInterimLine(heartbeat, Map.of());
    }
    return !ended;
  }

  @Override
  public synchronized void close() {
    ended = true;
  }

  /** Returns the time after which {@link #keepAlive} is due. */
  public long getPollMillis() {
    return Math.clamp(
        heartbeatMillis - (System.nanoTime() - lastLineNanos) / 1_000_000,
        0,
        ClientConnection.POLL_INTERVAL_MILLIS);
  }

  /** Throws if the client has disconnected, and writes a heartbeat if one is due. */
  public void keepAlive() {
    connection.checkConnected();
    writeDueHeartbeat();
  }

  /** Names {@code sites} in each heartbeat. If they have changed, writes one now. */
  public void reportAwaitedSites(AwaitedSites sites) {
    Map<String, Object> line = createLine("heartbeat");
    if (!sites.unreachableSites().isEmpty()) {
      line.put("unreachableSites", sites.unreachableSites());
    }
    if (!sites.lateSites().isEmpty()) {
      line.put("laggingSites", sites.lateSites());
    }
    if (!line.equals(heartbeat)) {
      heartbeat = line;
      writeLine(line, Map.of());
    }
  }

  /** Writes a line that says what the request waits for. */
  public void writeInterimLine(
      Map<String, Object> fields, Map<String, Iterable<ResultColumns>> tables) {
    Map<String, Object> line = new LinkedHashMap<>(fields);
    if (stages != null) {
      line.put("progress", stages.describeProgress());
    }
    writeLine(line, tables);
  }

  /** Writes a line that says how long the request has waited in each stage. */
  public void writeLastLine(
      Map<String, Object> fields, Map<String, Iterable<ResultColumns>> tables) {
    close();
    Map<String, Object> line = new LinkedHashMap<>(fields);
    if (stages != null) {
      line.put("stageMillis", stages.describeStageMillis());
    }
    writeLine(line, tables);
  }

  /** Writes one object with {@code fields}, followed by one array of rows for each table. */
  public synchronized void writeLine(
      Map<String, Object> fields, Map<String, Iterable<ResultColumns>> tables) {
    byte[] object = JsonMapper.shared().writeValueAsBytes(fields);
    try {
      OutputStream output = connection.monitorOutput(context.res().getOutputStream());
      output.write(object, 0, object.length - "}".length());
      for (var table : new TreeMap<>(tables).entrySet()) {
        output.write((",\"" + table.getKey() + "\":[").getBytes(StandardCharsets.UTF_8));
        for (Iterator<ResultColumns> blocks = table.getValue().iterator(); blocks.hasNext(); ) {
          RowEncoder.forJsonElements(blocks.next()).writeRows(output);
          if (blocks.hasNext()) {
            output.write(',');
          }
        }
        output.write(']');
      }
      output.write(new byte[] {'}', '\n'});
      output.flush();
      lastLineNanos = System.nanoTime();
    } catch (IOException e) {
      throw new ClientConnection.DisconnectedException();
    }
  }

  /** Ends the stream with an error line, or rethrows a refusal that precedes the first line. */
  public void writeError(BordermineException error) {
    close();
    if (!context.res().isCommitted() && REFUSALS.contains(error.getCode())) {
      throw error;
    }
    Map<String, Object> line = createLine("error");
    Map<String, Object> fields = ErrorResponses.toErrorObject(error);
    line.put("error", fields);
    if (stages != null) {
      fields.put("stage", stages.getStageLabel());
      line.put("progress", stages.describeProgress());
    }
    writeLastLine(line, Map.of());
  }

  public static Map<String, Object> createLine(String status) {
    return new LinkedHashMap<>(Map.of("status", status));
  }
}
