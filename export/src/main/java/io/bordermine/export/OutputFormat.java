package io.bordermine.export;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.export.arrow.ArrowMessages;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A file format for results. */
public enum OutputFormat {
  TABLE("text/plain; charset=utf-8"),
  NDJSON("application/x-ndjson"),
  CSV("text/csv; charset=utf-8"),
  /**
   * CSV with plain names, and a byte order mark, without which Excel assumes a legacy code page.
   */
  EXCEL("text/csv; charset=utf-8"),
  PARQUET("application/vnd.apache.parquet"),
  ARROW("application/vnd.apache.arrow.stream"),
  /** Only {@link TreeEncoder} writes it, because it needs a whole result and not its columns. */
  TREE("application/vnd.apache.arrow.stream");

  private final String contentType;

  OutputFormat(String contentType) {
    this.contentType = contentType;
  }

  public String getContentType() {
    return contentType;
  }

  /** Writes all rows in large blocks, and does not close {@code output}. */
  public void write(ResultColumns columns, OutputStream output) throws IOException {
    write(columns, null, output);
  }

  /** Also writes {@code metadata}, a JSON object on one line, unless it is null. */
  public void write(ResultColumns columns, @Nullable String metadata, OutputStream output)
      throws IOException {
    writeBlocks(List.of(columns).iterator(), metadata, output);
  }

  /** Takes one block of rows, or several if the format {@link #isAppendable is appendable}. */
  public void writeBlocks(
      Iterator<ResultColumns> blocks, @Nullable String metadata, OutputStream output)
      throws IOException {
    ResultColumns first = blocks.next();
    if (this == EXCEL) {
      output.write("\ufeff".getBytes(StandardCharsets.UTF_8));
    }
    if (metadata != null) {
      output.write(formatMetadataLine(metadata).getBytes(StandardCharsets.UTF_8));
    }
    switch (this) {
      case TABLE -> TextTable.writeRows(first, output);
      case NDJSON -> appendRows(first, output);
      case CSV, EXCEL -> RowEncoder.forCsv(first, this).writeRows(output);
      case PARQUET -> ParquetRows.writeRows(first, toKeyValues(metadata), output);
      case TREE -> throw createTreeError();
      case ARROW -> {
        ArrowRows.writeSchema(first, toKeyValues(metadata), output);
        appendRows(first, output);
      }
    }
    while (blocks.hasNext()) {
      appendRows(blocks.next(), output);
    }
    if (this == ARROW) {
      ArrowMessages.writeEndOfStream(output);
    }
  }

  public static BordermineException createTreeError() {
    return Validation.createError(
        "format tree has only all itemsets of a cluster's query without filters or topK, and takes no filter, page, order or names; use format arrow");
  }

  static Map<String, String> toKeyValues(@Nullable String metadata) {
    return metadata == null ? Map.of() : Map.of("bordermine", metadata);
  }

  private String formatMetadataLine(String metadata) {
    return switch (this) {
      case TABLE -> "# " + TextTable.escapeUnprintable(metadata) + "\n";
      case NDJSON -> "{\"metadata\":" + metadata + "}\n";
      case CSV, EXCEL -> "\"# " + RowEncoder.escapeForCsv(metadata) + "\"\n";
      case PARQUET, ARROW, TREE -> "";
    };
  }

  /** Returns whether the output can start before all rows are known. */
  public boolean isAppendable() {
    return this != TABLE && this != PARQUET && this != TREE;
  }

  private void appendRows(ResultColumns columns, OutputStream output) throws IOException {
    switch (this) {
      case NDJSON -> RowEncoder.forNdjson(columns).writeRows(output);
      case ARROW -> ArrowRows.writeRows(columns, output);
      case CSV, EXCEL -> RowEncoder.forCsv(columns, this).writeRows(false, output);
      case TABLE, PARQUET, TREE -> throw new IllegalStateException(this + " is not appendable");
    }
  }
}
