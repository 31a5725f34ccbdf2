package io.bordermine.workload.replay;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.bordermine.client.ResultParser;
import io.bordermine.client.ResultTree;
import io.bordermine.client.TreeParser;
import io.bordermine.core.ItemsetTable;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * Keeps downloaded results in temporary files until the check. A timed download only copies bytes
 * into recycled buffers; nothing is parsed while the replay runs.
 */
final class ResultSpool {
  private static final int CHUNK_BYTES = 1 << 18;
  private static final int COMPRESSION_LEVEL = -1;

  /** The start of an Arrow stream, which no UTF-8 text has. */
  private static final int FIRST_TREE_BYTE = 0xff;

  private final Deque<byte[]> freeChunks = new ConcurrentLinkedDeque<>();
  private final Map<String, CompletableFuture<Path>> files = new ConcurrentHashMap<>();

  record Chunk(byte[] bytes, int length) {}

  List<Chunk> readBody(InputStream body) throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    do {
      byte[] chunk = allocateChunk();
      chunks.add(new Chunk(chunk, body.readNBytes(chunk, 0, CHUNK_BYTES)));
    } while (chunks.getLast().length() == CHUNK_BYTES);
    return chunks;
  }

  /** Reads a body through one buffer, and returns no chunks. */
  List<Chunk> discardBody(InputStream body) throws IOException {
    byte[] chunk = allocateChunk();
    int length;
    do {
      length = body.readNBytes(chunk, 0, CHUNK_BYTES);
    } while (length == CHUNK_BYTES);
    freeChunks.push(chunk);
    return List.of();
  }

  private byte[] allocateChunk() {
    return Objects.requireNonNullElseGet(freeChunks.poll(), () -> new byte[CHUNK_BYTES]);
  }

  /** Stores the body of a result, which may follow those of its bases. */
  Supplier<ItemsetTable> storeResult(String resultId, List<List<Chunk>> bodies) {
    List<CompletableFuture<Path>> stored =
        bodies.stream().map(chunks -> storeBody(resultId, chunks)).toList();
    return () -> readFiles(stored.stream().map(CompletableFuture::join).toList());
  }

  /** Stores a body unless an equal download for the same result is stored, and recycles it. */
  private CompletableFuture<Path> storeBody(String resultId, List<Chunk> chunks) {
    CRC32C checksum = new CRC32C();
    chunks.forEach(chunk -> checksum.update(chunk.bytes(), 0, chunk.length()));
    CompletableFuture<Path> created = new CompletableFuture<>();
    CompletableFuture<Path> existing =
        files.putIfAbsent(resultId + "/" + checksum.getValue(), created);
    if (existing == null) {
      created.completeAsync(() -> writeFile(chunks), Runnable::run).join();
    }
    recycleBody(chunks);
    return Objects.requireNonNullElse(existing, created);
  }

  private void recycleBody(List<Chunk> chunks) {
    chunks.forEach(chunk -> freeChunks.push(chunk.bytes()));
  }

  private static Path writeFile(List<Chunk> chunks) {
    try {
      Path file = Files.createTempFile("bordermine-result-", ".zst");
      file.toFile().deleteOnExit();
      try (OutputStream output =
          new ZstdOutputStream(Files.newOutputStream(file), COMPRESSION_LEVEL)) {
        for (Chunk chunk : chunks) {
          output.write(chunk.bytes(), 0, chunk.length());
        }
      }
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ItemsetTable readFiles(List<Path> files) {
    ResultTree tree = null;
    for (Path file : files) {
      try (var input = new BufferedInputStream(new ZstdInputStream(Files.newInputStream(file)))) {
        input.mark(1);
        boolean isTree = input.read() == FIRST_TREE_BYTE;
        input.reset();
        if (!isTree) {
          return ResultParser.parseResult(input);
        }
        tree = TreeParser.readTree(input, tree);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return Objects.requireNonNull(tree).toTable();
  }
}
