package io.bordermine.coordinator.api;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.ToIntFunction;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/** The names and the gzipped JSON of the documents that the API stores. */
final class Documents {

  private Documents() {}

  static String readName(Context context) {
    return Validation.checkName(context.pathParam("name"));
  }

  static BordermineException createNotFoundError(String type, String name) {
    return new BordermineException(
        ErrorCode.NOT_FOUND, "there is no %s '%s'".formatted(type, name));
  }

  static void handleDelete(Context context, DocumentStore store, String prefix)
      throws InterruptedException, ExecutionException {
    Requests.rejectQueryParameters(context);
    String name = prefix + readName(context);
    boolean existed = store.findDocument(name).isPresent();
    ClientConnection.of(context).awaitResult(store.deleteDocument(name));
    context.json(Map.of("deleted", existed));
  }

  /** Encodes a record that has the component {@code version}. */
  static byte[] encodeContent(Record content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      JsonMapper.shared().writeValue(output, content);
    }
    return bytes.toByteArray();
  }

  /** Returns the size of the JSON text, with which gzip ends. */
  static long getDecodedSize(DocumentStore.Document document) {
    ByteString content = document.content();
    return Integer.toUnsignedLong(
        content
            .substring(content.size() - Integer.BYTES)
            .asReadOnlyByteBuffer()
            .order(ByteOrder.LITTLE_ENDIAN)
            .getInt());
  }

  /** Returns a string field without building the other fields, or "" if it is absent. */
  static String readField(DocumentStore.Document document, String name) {
    try (InputStream input = new GZIPInputStream(document.content().newInput());
        JsonParser parser = JsonMapper.shared().createParser(input)) {
      parser.nextToken();
      for (String field; (field = parser.nextName()) != null; parser.skipChildren()) {
        parser.nextToken();
        if (field.equals(name)) {
          return parser.getString();
        }
      }
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fails if the document's {@code version} is above {@code maxVersion}. */
  static <T extends Record> T decodeContent(
      DocumentStore.Document document, Class<T> type, ToIntFunction<T> getVersion, int maxVersion) {
    try (InputStream input = new GZIPInputStream(document.content().newInput())) {
      T content = JsonMapper.shared().readValue(input, type);
      int version = getVersion.applyAsInt(content);
      if (version > maxVersion) {
        throw new IOException(
            "unsupported %s format version %d".formatted(document.name(), version));
      }
      return content;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
