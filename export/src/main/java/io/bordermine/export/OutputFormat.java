package io.bordermine.export;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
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
  PARQUET("application/vnd.apache.parquet");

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
    if (this == EXCEL) {
      output.write("\ufeff".getBytes(StandardCharsets.UTF_8));
    }
    if (metadata != null) {
      output.write(formatMetadataLine(metadata).getBytes(StandardCharsets.UTF_8));
    }
    switch (this) {
      case TABLE -> TextTable.writeRows(columns, output);
      case NDJSON -> RowEncoder.forNdjson(columns).writeRows(output);
      case CSV, EXCEL -> RowEncoder.forCsv(columns, this).writeRows(output);
      case PARQUET ->
          ParquetRows.writeRows(
              columns, metadata == null ? Map.of() : Map.of("bordermine", metadata), output);
    }
  }

  private String formatMetadataLine(String metadata) {
    return switch (this) {
      case TABLE -> "# " + TextTable.escapeUnprintable(metadata) + "\n";
      case NDJSON -> "{\"metadata\":" + metadata + "}\n";
      case CSV, EXCEL -> "\"# " + RowEncoder.escapeForCsv(metadata) + "\"\n";
      case PARQUET -> "";
    };
  }

  /** Returns whether {@link #appendRows} can continue the output. */
  public boolean isAppendable() {
    return this == NDJSON || this == CSV || this == EXCEL;
  }

  /** Writes further rows after {@link #write}. */
  public void appendRows(ResultColumns columns, OutputStream output) throws IOException {
    switch (this) {
      case NDJSON -> write(columns, output);
      case CSV, EXCEL -> RowEncoder.forCsv(columns, this).writeRows(false, output);
      case TABLE, PARQUET -> throw new IllegalStateException(this + " is not appendable");
    }
  }
}
