package io.bordermine.formats;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.counting.BatchLimits;
import io.bordermine.counting.ScanContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Parses FIMI text: UTF-8 with one basket a line and items separated by spaces or tabs. A line ends
 * with LF, CRLF or CR, and a leading byte order mark is ignored.
 */
public final class FimiParser {
  public static final String SEPARATORS = " \t";
  static final int MAX_LINE_BYTES = 16 << 20;

  /** Spares a small file the page faults of a whole chunk. */
  static final int FIRST_CHUNK_BYTES = 1 << 18;

  /** Each chunk's batch lists all names, which smaller chunks would repeat too often. */
  private static final int CHUNK_BYTES = 4 << 20;

  private static final int TYPICAL_ITEM_BYTES = 5;

  /** Growing the dictionary is a large part of the time only in a small batch. */
  private static final int MAX_RESERVED_ITEMS = 1 << 15;

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final InputStream input;
  private final Consumer<BasketBatch> consumer;

  // The remaining fields are guarded by this.

  /** Completes when all chunks read so far are consumed, or with the first failure among them. */
  private CompletableFuture<Long> nextLineNumber;

  private byte[] partialLine;
  private int chunkBytes = FIRST_CHUNK_BYTES;
  private boolean finished;

  private FimiParser(InputStream input, long firstLineNumber, Consumer<BasketBatch> consumer)
      throws IOException {
    this.input = input;
    this.consumer = consumer;
    this.nextLineNumber = CompletableFuture.completedFuture(firstLineNumber);
    byte[] head = input.readNBytes(BYTE_ORDER_MARK.length);
    this.partialLine = Arrays.copyOfRange(head, findTextStart(head), head.length);
  }

  /** Parses a whole text without limits. */
  public static BasketBatch parse(byte[] text) {
    return parse(text, BatchLimits.NONE);
  }

  /**
   * Parses a whole text.
   *
   * @throws BordermineException naming the line that is not valid UTF-8 or exceeds {@code limits}
   */
  public static BasketBatch parse(byte[] text, BatchLimits limits) {
    int expectedItemCount = Math.min(text.length / TYPICAL_ITEM_BYTES, MAX_RESERVED_ITEMS);
    return new TextTokenizer(SEPARATORS, new BasketBatchBuilder(limits, expectedItemCount))
        .parseLines(text, findTextStart(text), text.length, () -> 1);
  }

  /**
   * Parses a stream and passes its baskets to {@code consumer} in order, in several batches. The
   * calls do not overlap, but come from any thread of {@code context}.
   */
  public static void parse(InputStream input, ScanContext context, Consumer<BasketBatch> consumer)
      throws IOException {
    parse(input, SEPARATORS, 1, context, consumer);
  }

  /** Parses a stream with ASCII {@code separators}, and returns the next line number. */
  public static long parse(
      InputStream input,
      String separators,
      long firstLineNumber,
      ScanContext context,
      Consumer<BasketBatch> consumer)
      throws IOException {
    FimiParser parser = new FimiParser(input, firstLineNumber, consumer);
    context.runLoop(
        context.parallelism(),
        () -> new TextTokenizer(separators, new BasketBatchBuilder()),
        (tokenizer, _) -> parser.parseChunks(tokenizer));
    try {
      return parser.nextLineNumber.join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw e;
      }
    }
  }

  private static int findTextStart(byte[] text) {
    int length = BYTE_ORDER_MARK.length;
    return Arrays.equals(Arrays.copyOf(text, length), BYTE_ORDER_MARK) ? length : 0;
  }

  /** Reads and consumes chunks in turn with the other threads, and parses them concurrently. */
  private void parseChunks(TextTokenizer tokenizer) {
    byte[] chunk = new byte[0];
    while (true) {
      CompletableFuture<Long> endLineNumber = new CompletableFuture<>();
      try {
        CompletableFuture<Long> startLineNumber;
        int size;
        synchronized (this) {
          if (finished) {
            return;
          }
          startLineNumber = nextLineNumber;
          nextLineNumber = endLineNumber;
          chunk = chunk.length == chunkBytes ? chunk : new byte[chunkBytes];
          size = readLines(chunk, startLineNumber);
        }
        BasketBatch batch = tokenizer.parseLines(chunk, 0, size, startLineNumber::join);
        long lineNumber = startLineNumber.join();
        consumer.accept(batch);
        endLineNumber.complete(lineNumber + tokenizer.getLineEndCount());
      } catch (IOException | RuntimeException | Error e) {
        endLineNumber.completeExceptionally(e);
        return;
      }
    }
  }

  /** Fills {@code chunk} with whole lines and returns their size, which may be 0. */
  private int readLines(byte[] chunk, CompletableFuture<Long> lineNumber) throws IOException {
    int size = partialLine.length;
    System.arraycopy(partialLine, 0, chunk, 0, size);
    // No other thread may read after a failure: a decompressor then throws an unchecked exception.
    finished = true;
    size += input.readNBytes(chunk, size, chunk.length - size);
    finished = size < chunk.length;
    if (finished) {
      return size;
    }
    int end = size - 1;
    while (end > 0 && chunk[end - 1] != '\n' && (chunk[end - 1] != '\r' || chunk[end] == '\n')) {
      end--;
    }
    if (end == 0 && size == MAX_LINE_BYTES) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "line %d exceeds the limit of %d bytes".formatted(lineNumber.join(), MAX_LINE_BYTES));
    }
    partialLine = Arrays.copyOfRange(chunk, end, size);
    chunkBytes = partialLine.length < CHUNK_BYTES ? CHUNK_BYTES : MAX_LINE_BYTES;
    return end;
  }
}
