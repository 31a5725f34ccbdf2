package io.bordermine.coordinator.results;

import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.result.Widening;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The durable form of a result, written and read block by block. See docs/storage-formats.md. */
public final class ResultArchive {
  private static final int FORMAT_VERSION = 1;

  private record Header(
      int version,
      long basketCount,
      long minBasketCount,
      long maxBasketCount,
      long minCount,
      long unlistedUpperBound,
      int searchedLength,
      boolean exact,
      ItemsetFilter filter,
      List<ItemCatalog.Item> catalog,
      boolean mapped,
      int topK,
      List<String> itemNames,
      boolean hasSubsets,
      boolean hasBase) {}

  private ResultArchive() {}

  /**
   * Returns a stream that encodes {@code result} as it is read.
   *
   * @param subsets the counts that replace the result's subset source, if it has one
   */
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes only an Enumeration.
  public static InputStream encodeResult(Result result, @Nullable ItemsetTable subsets) {
    Iterator<Supplier<byte[]>> frames = listFrames(result, subsets).iterator();
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          @Override
          public boolean hasMoreElements() {
            return frames.hasNext();
          }

          @Override
          public InputStream nextElement() {
            byte[] frame = frames.next().get();
            return new ByteArrayInputStream(
                ByteBuffer.allocate(Integer.BYTES + frame.length)
                    .putInt(frame.length)
                    .put(frame)
                    .array());
          }
        });
  }

  private static List<Supplier<byte[]>> listFrames(Result result, @Nullable ItemsetTable subsets) {
    ResultRows rows = result.rows();
    List<Supplier<byte[]>> frames = new ArrayList<>();
    frames.add(() -> JsonMapper.shared().writeValueAsBytes(createHeader(result, subsets != null)));
    for (RowBlock block : rows.blocks()) {
      frames.add(() -> BlockCodec.encodeBlock(rows.withBlocks(List.of(block)).readTable()));
    }
    frames.add(() -> new byte[0]);
    if (subsets != null && subsets.getRowCount() > 0) {
      frames.add(() -> BlockCodec.encodeBlock(subsets));
    }
    frames.add(() -> new byte[0]);
    if (result.base() != null) {
      frames.addAll(listFrames(result.base(), null));
    }
    return frames;
  }

  private static Header createHeader(Result result, boolean hasSubsets) {
    ResultView view = result.view();
    return new Header(
        FORMAT_VERSION,
        result.basketCount(),
        result.basketCountBounds().lowerBound(),
        result.basketCountBounds().upperBound(),
        result.minCount(),
        result.unlistedUpperBound(),
        result.searchedLength(),
        result.rows().exact(),
        view.filter(),
        view.catalog().hasLevelValues() || view.filter().needsCatalog()
            ? view.catalog().getItems()
            : List.of(),
        view.catalog().hasLevelValues(),
        view.topK(),
        List.of(result.rows().itemNames()),
        hasSubsets,
        result.base() != null);
  }

  /** Indexes an archive in one pass. The result then reads only the blocks that a request needs. */
  public static Result openResult(Supplier<InputStream> openArchive) throws IOException {
    try (var input = new DataInputStream(openArchive.get())) {
      return scanResult(input, new ArchiveBlocks(openArchive));
    }
  }

  private static Result scanResult(DataInputStream input, ArchiveBlocks blocks) throws IOException {
    JsonNode json = JsonMapper.shared().readTree(blocks.scanFrame(input));
    if (json.path("version").asInt() != FORMAT_VERSION) {
      throw new IllegalStateException(
          "unsupported saved result format version " + json.path("version"));
    }
    Header header = JsonMapper.shared().treeToValue(json, Header.class);
    String[] itemNames = header.itemNames().toArray(String[]::new);
    var rows =
        new ResultRows(
            itemNames,
            null,
            blocks.scanBlocks(input),
            header.exact(),
            Widening.NONE,
            Disclosure.UNRESTRICTED);
    var subsets =
        new ResultRows(
            itemNames,
            null,
            blocks.scanBlocks(input),
            false,
            Widening.NONE,
            Disclosure.UNRESTRICTED);
    return new Result(
        rows,
        header.basketCount(),
        new CountInterval(header.minBasketCount(), header.maxBasketCount()),
        header.minCount(),
        header.unlistedUpperBound(),
        header.searchedLength(),
        header.hasSubsets() ? new Result.StoredSubsets(subsets) : null,
        new ResultView(
            header.filter(), new ItemCatalog(header.catalog(), header.mapped()), header.topK()),
        header.hasBase() ? scanResult(input, blocks) : null);
  }
}
