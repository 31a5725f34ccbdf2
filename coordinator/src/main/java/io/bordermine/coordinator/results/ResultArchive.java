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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The durable form of a result, written and read block by block. See docs/storage-formats.md. */
public final class ResultArchive {
  /**
   * Version 1 has no {@code sections}, and ends each section with an empty frame. The filter of
   * version 2 has no {@code foldsCase}, and its header no {@code levelCategories}.
   */
  private static final int FORMAT_VERSION = 3;

  private static final int SUBSETS_INDEX = 1;
  private static final int VIEW_MATCHES_INDEX = 2;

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
      @Nullable List<String> levelCategories,
      int topK,
      List<String> itemNames,
      boolean hasSubsets,
      boolean hasBase,
      @Nullable List<List<ArchiveBlocks.Size>> sections) {}

  private ResultArchive() {}

  /**
   * Returns a stream that encodes {@code result} as it is read.
   *
   * @param subsets the counts that replace the result's subset source, if it has one
   * @param viewMatches the rows that the result's view selects, to store them too
   */
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes only an Enumeration.
  public static InputStream encodeResult(
      Result result, @Nullable ItemsetTable subsets, @Nullable ItemsetTable viewMatches) {
    Iterator<Supplier<byte[]>> frames = listFrames(result, subsets, viewMatches).iterator();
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

  /** Each block is encoded twice, so that the header has its size and no block stays in memory. */
  private static List<Supplier<byte[]>> listFrames(
      Result result, @Nullable ItemsetTable subsets, @Nullable ItemsetTable viewMatches) {
    ResultRows rows = result.rows();
    List<List<Supplier<byte[]>>> sections = new ArrayList<>();
    sections.add(
        rows.blocks().stream()
            .<Supplier<byte[]>>map(
                block -> () -> BlockCodec.encodeBlock(rows.withBlocks(List.of(block)).readTable()))
            .toList());
    sections.add(subsets == null ? List.of() : listBlocks(subsets));
    if (viewMatches != null) {
      sections.add(listBlocks(viewMatches));
    }
    List<List<ArchiveBlocks.Size>> sizes =
        sections.stream()
            .map(blocks -> blocks.stream().map(Supplier::get).map(ArchiveBlocks.Size::of).toList())
            .toList();
    List<Supplier<byte[]>> frames = new ArrayList<>();
    frames.add(
        () -> JsonMapper.shared().writeValueAsBytes(createHeader(result, subsets != null, sizes)));
    sections.forEach(frames::addAll);
    if (result.base() != null) {
      frames.addAll(listFrames(result.base(), null, null));
    }
    return frames;
  }

  private static List<Supplier<byte[]>> listBlocks(ItemsetTable table) {
    int rowCount = table.getRowCount();
    return IntStream.iterate(0, row -> row < rowCount, row -> row + RowBlock.MAX_ROW_COUNT)
        .<Supplier<byte[]>>mapToObj(row ->
            () ->
                BlockCodec.encodeBlock(
                    Tables.sliceRows(table, row, Math.min(rowCount, row + RowBlock.MAX_ROW_COUNT))))
        .toList();
  }

  private static Header createHeader(
      Result result, boolean hasSubsets, List<List<ArchiveBlocks.Size>> sections) {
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
        view.catalog().hasLevelValues() ? view.catalog().getCategories() : List.of(),
        view.topK(),
        List.of(result.rows().itemNames()),
        hasSubsets,
        result.base() != null,
        sections);
  }

  /**
   * Reads the headers of an archive. The result then reads only the blocks that a request needs.
   */
  public static Result openResult(Supplier<InputStream> openArchive) throws IOException {
    try (var input = new DataInputStream(openArchive.get())) {
      return scanResult(input, new ArchiveBlocks(openArchive));
    }
  }

  /** Without a level, only the filter uses the stored catalog, and its matches are far smaller. */
  private static ItemCatalog createCatalog(Header header, String[] itemNames) {
    if (header.mapped()) {
      return ItemCatalog.createLevelValues(header.catalog(), header.levelCategories());
    }
    var catalog = new ItemCatalog(header.catalog());
    return !header.filter().needsCatalog()
        ? catalog
        : ItemCatalog.EMPTY.withFixedMatches(header.filter().computeMatches(itemNames, catalog));
  }

  private static Result scanResult(DataInputStream input, ArchiveBlocks blocks) throws IOException {
    JsonNode json = JsonMapper.shared().readTree(blocks.scanFrame(input));
    int version = json.path("version").asInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IllegalStateException(
          "unsupported saved result format version " + json.path("version"));
    }
    Header header = JsonMapper.shared().treeToValue(json, Header.class);
    String[] itemNames = header.itemNames().toArray(String[]::new);
    List<List<ArchiveBlocks.Size>> sizes = header.sections();
    List<ResultRows> sections = new ArrayList<>();
    for (int index = 0; index < (sizes == null ? 2 : sizes.size()); index++) {
      sections.add(
          new ResultRows(
              itemNames,
              null,
              sizes == null ? blocks.scanBlocks(input) : blocks.skipBlocks(input, sizes.get(index)),
              header.exact() && index != SUBSETS_INDEX,
              Widening.NONE,
              Disclosure.UNRESTRICTED));
    }
    return new Result(
        sections.getFirst(),
        header.basketCount(),
        new CountInterval(header.minBasketCount(), header.maxBasketCount()),
        header.minCount(),
        header.unlistedUpperBound(),
        header.searchedLength(),
        header.hasSubsets() ? new Result.StoredSubsets(sections.get(SUBSETS_INDEX)) : null,
        new ResultView(header.filter(), createCatalog(header, itemNames), header.topK()),
        header.hasBase() ? scanResult(input, blocks) : null,
        sections.size() > VIEW_MATCHES_INDEX ? sections.get(VIEW_MATCHES_INDEX) : null);
  }
}
