package io.bordermine.coordinator.api.documents;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.api.admission.ClientConnection;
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
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.ToIntFunction;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/** The names and the gzipped JSON of the documents that the API stores. */
public final class Documents {

  /** No coordinator id has a dot. The document's id follows, so an id never changes its rows. */
  public static final String SAVED_RESULT_ID_PREFIX = "saved.";

  private Documents() {}

  public static String readName(Context context) {
    return Validation.checkName(context.pathParam("name"));
  }

  public static BordermineException createNotFoundError(String type, String name) {
    return new BordermineException(
        ErrorCode.NOT_FOUND, "there is no %s '%s'".formatted(type, name));
  }

  public static void handleDelete(Context context, DocumentStore store, String prefix)
      throws InterruptedException, ExecutionException {
    Requests.rejectQueryParameters(context);
    String name = prefix + readName(context);
    boolean existed = store.findDocument(name).isPresent();
    ClientConnection.of(context).awaitResult(store.deleteDocument(name));
    context.json(Map.of("deleted", existed));
  }

  /** Encodes a record that has the component {@code version}. */
  public static byte[] encodeContent(Record content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      JsonMapper.shared().writeValue(output, content);
    }
    return bytes.toByteArray();
  }

  /** Returns a string field without building the other fields, or "" if it is absent. */
  public static String readField(DocumentStore.Document document, String name) {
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
  public static <T extends Record> T decodeContent(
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

  public static boolean isSavedResultId(String resultId) {
    return resultId.startsWith(SAVED_RESULT_ID_PREFIX);
  }
}
