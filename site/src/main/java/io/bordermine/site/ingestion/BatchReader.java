package io.bordermine.site.ingestion;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.counting.BatchLimits;
import io.bordermine.formats.FimiParser;
import io.bordermine.formats.Gzip;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.server.JsonExchange;
import io.bordermine.site.batch.BatchContent;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.ingestion.BodyBudget.Buffer;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.ndjson.NdjsonParser;
import io.javalin.http.Header;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/** Reads, parses and encodes request bodies within the memory budget of one process. */
final class BatchReader {
  static final int MAX_BODY_BYTES = 64 << 20;
  private static final int MAX_SMALL_BODY_BYTES = 256 << 10;
  private static final Duration PARSE_TIMEOUT = Duration.ofSeconds(10);

  // Upper estimates of the heap that parsing and encoding take.
  private static final long HEAP_PER_BODY_BYTE = 12;
  private static final long HEAP_PER_DISTINCT_ITEM = 200;
  private static final int MIN_BODY_BYTES_PER_DISTINCT_ITEM = 4;

  private final int maxBodyBytes;
  private final BodyBudget bodies;
  private final MemoryAccount.Budget parserMemory;
  private final BatchLimits limits;

  /**
   * More runnable parsers than cores would starve the JIT compiler. A large body needs no permit,
   * because small ones must not wait for it.
   */
  private final Semaphore smallBodyParsers =
      new Semaphore(Runtime.getRuntime().availableProcessors(), true);

  /**
   * A request body. Absent headers are empty strings.
   *
   * @param contentLength negative if unknown
   */
  record Body(InputStream stream, long contentLength, String contentType, String encoding) {
    static Body of(JsonExchange exchange) {
      return new Body(
          exchange.getBody(),
          exchange.getContentLength(),
          exchange.getHeader(Header.CONTENT_TYPE),
          exchange.getHeader(Header.CONTENT_ENCODING));
    }
  }

  interface ContentHandler<T> {
    T handleContent(byte[] content) throws InterruptedException;
  }

  /** Gives an eighth of the heap to bodies and half to parsers, which any accepted body fits. */
  BatchReader(long heapBytes, MemoryAccount account, LongSupplier nanoTime) {
    maxBodyBytes = (int) Math.min(heapBytes / 32, MAX_BODY_BYTES);
    BatchLimits stated = BatchLimits.INGESTION;
    int maxDistinctItems =
        (int) Math.min(heapBytes / 8 / HEAP_PER_DISTINCT_ITEM, stated.maxDistinctItems());
    limits = new BatchLimits(stated.maxItemBytes(), stated.maxBasketItems(), maxDistinctItems);
    bodies = new BodyBudget(heapBytes / 8, account, nanoTime);
    parserMemory = account.createBudget(heapBytes / 2);
  }

  private long estimateParserBytes(int bodyBytes) {
    int distinctItems =
        Math.min(bodyBytes / MIN_BODY_BYTES_PER_DISTINCT_ITEM, limits.maxDistinctItems());
    return HEAP_PER_BODY_BYTE * bodyBytes + HEAP_PER_DISTINCT_ITEM * distinctItems;
  }

  EncodedBatch readBatch(Body body, IdFields idFields) throws InterruptedException {
    checkSize(body.contentLength);
    try (Buffer buffer = bodies.openBuffer()) {
      byte[] content = readContent(body, buffer);
      long parserBytes = estimateParserBytes(content.length);
      if (!parserMemory.tryAddBytes(parserBytes, PARSE_TIMEOUT)) {
        throw BodyBudget.createOverloadedError();
      }
      try {
        return encodeContent(content, body.contentType, idFields);
      } finally {
        parserMemory.addUsedBytes(-parserBytes);
      }
    }
  }

  /** Passes the content of {@code body} to {@code handler}, and reserves its memory meanwhile. */
  <T> T processContent(Body body, ContentHandler<T> handler) throws InterruptedException {
    checkSize(body.contentLength);
    try (Buffer buffer = bodies.openBuffer()) {
      return handler.handleContent(readContent(body, buffer));
    }
  }

  private EncodedBatch encodeContent(byte[] content, String contentType, IdFields idFields)
      throws InterruptedException {
    int permitCount = content.length <= MAX_SMALL_BODY_BYTES ? 1 : 0;
    smallBodyParsers.acquire(permitCount);
    try {
      return EncodedBatch.of(parseContent(content, contentType), idFields);
    } finally {
      smallBodyParsers.release(permitCount);
    }
  }

  private byte[] readContent(Body body, Buffer buffer) {
    try {
      return switch (body.encoding.toLowerCase(Locale.ROOT)) {
        case "", "identity" -> readBody(buffer, body.stream, body.contentLength);
        case "gzip", "x-gzip" -> {
          try (Buffer compressed = bodies.openBuffer()) {
            yield decompressContent(readBody(compressed, body.stream, body.contentLength), buffer);
          }
        }
        default ->
            throw Validation.createError(
                "Content-Encoding is " + body.encoding + ", expected gzip or none");
      };
    } catch (IOException e) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "cannot read the body: " + e.getMessage());
    }
  }

  private byte[] decompressContent(byte[] compressed, Buffer buffer) {
    try (InputStream content = Gzip.openStream(new ByteArrayInputStream(compressed))) {
      return readBody(buffer, content, -1);
    } catch (IOException e) {
      throw Validation.createError("the body is not complete, valid gzip");
    }
  }

  private BatchContent parseContent(byte[] content, String contentType) {
    String mediaType = contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
    if (mediaType.equals("text/plain") || content.length == 0) {
      // ASCII in UTF-16 or UTF-32 is valid UTF-8.
      for (byte character : content) {
        Validation.checkArgument(
            character != 0, "the text has a NUL byte, as UTF-16 has; send UTF-8");
      }
      return new BatchContent(FimiParser.parse(content, limits), null);
    }
    if (mediaType.equals("application/x-ndjson")) {
      return NdjsonParser.parse(content, limits);
    }
    throw Validation.createError(
        "Content-Type is \"" + contentType + "\", expected text/plain or application/x-ndjson");
  }

  private void checkSize(long size) {
    if (size > maxBodyBytes) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the batch exceeds the limit of "
              + maxBodyBytes
              + " bytes after decompression; split it");
    }
  }

  private byte[] readBody(Buffer buffer, InputStream stream, long contentLength)
      throws IOException {
    // One spare byte tells the end of the stream from an excess.
    byte[] bytes =
        buffer.readBytes(stream, contentLength < 0 ? maxBodyBytes + 1 : (int) contentLength);
    checkSize(bytes.length);
    return bytes;
  }
}
