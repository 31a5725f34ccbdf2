package io.bordermine.coordinator.api;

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
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.json.JsonMapper;

/** An NDJSON response that is flushed line by line. */
final class JsonLineStream {
  /** Errors that keep their HTTP status if they occur before the first line. */
  private static final Set<ErrorCode> REFUSALS =
      Set.of(
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.PERMISSION_DENIED,
          ErrorCode.UNAVAILABLE,
          ErrorCode.OVERLOADED);

  private final Context context;

  JsonLineStream(Context context) {
    this.context = context;
    context.contentType(OutputFormat.NDJSON.getContentType());
  }

  /** Writes one object with {@code fields}, followed by one array of rows for each table. */
  void writeLine(Map<String, Object> fields, Map<String, ResultColumns> tables) {
    byte[] object = JsonMapper.shared().writeValueAsBytes(fields);
    try {
      OutputStream output = context.res().getOutputStream();
      output.write(object, 0, object.length - "}".length());
      for (Map.Entry<String, ResultColumns> table : new TreeMap<>(tables).entrySet()) {
        output.write((",\"" + table.getKey() + "\":[").getBytes(StandardCharsets.UTF_8));
        RowEncoder.forJsonElements(table.getValue()).writeRows(output);
        output.write(']');
      }
      output.write(new byte[] {'}', '\n'});
      output.flush();
    } catch (IOException e) {
      throw new ClientConnection.DisconnectedException();
    }
  }

  /** Ends the stream with an error line, or rethrows a refusal that precedes the first line. */
  void writeError(BordermineException error) {
    if (!context.res().isCommitted() && REFUSALS.contains(error.getCode())) {
      throw error;
    }
    Map<String, Object> line = ReplyFields.createLine("error");
    line.put("error", ErrorResponses.toErrorObject(error));
    writeLine(line, Map.of());
  }
}
