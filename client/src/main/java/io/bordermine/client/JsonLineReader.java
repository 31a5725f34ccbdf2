package io.bordermine.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Writer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** Reads an NDJSON response line by line, without waiting for the line after the current one. */
public final class JsonLineReader {
  private final BufferedReader reader;

  public JsonLineReader(InputStream body) {
    reader = new BufferedReader(new InputStreamReader(body, UTF_8));
  }

  /** Returns the next line, or null at the end. An error line is thrown as its exception. */
  public @Nullable JsonNode readLine() throws IOException {
    String text;
    do {
      text = reader.readLine();
      if (text == null) {
        return null;
      }
    } while (text.isBlank());
    JsonNode line;
    try {
      // A double would round an amount.
      line =
          text.contains("\"unvaluedBasketCount\"")
              ? Json.MAPPER.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).readTree(text)
              : Json.MAPPER.readTree(text);
    } catch (JacksonException e) {
      throw new IOException("the response has an incomplete JSON line", e);
    }
    if (line.has("error")) {
      throw ApiException.fromStreamLine(line);
    }
    return line;
  }

  /** Reads to the end of the body, which returns the connection to the pool. */
  void discardRemainder() {
    try {
      reader.transferTo(Writer.nullWriter());
    } catch (IOException e) {
      // The caller has its last line; only the connection is lost.
    }
  }
}
