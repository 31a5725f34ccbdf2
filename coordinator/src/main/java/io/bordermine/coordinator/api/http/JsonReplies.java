package io.bordermine.coordinator.api.http;

import io.bordermine.coordinator.api.admission.ClientConnection;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends JSON replies that may be large. {@link Context#json} buffers a whole reply, and sends it
 * after the handler has released its reservations.
 */
public final class JsonReplies {
  /** A reply that fails halfway must not become valid JSON. */
  private static final ObjectWriter WRITER =
      JsonMapper.shared().writer().without(StreamWriteFeature.AUTO_CLOSE_CONTENT);

  private JsonReplies() {}

  /** Reads each iterator in {@code value} only as fast as the client reads the reply. */
  public static void streamReply(Context context, Object value) {
    context.contentType(ContentType.APPLICATION_JSON);
    try {
      WRITER.writeValue(
          ClientConnection.of(context).monitorOutput(context.res().getOutputStream()), value);
    } catch (IOException | JacksonIOException e) {
      throw new ClientConnection.DisconnectedException();
    }
  }
}
