package io.bordermine.export;

import java.io.IOException;
import java.io.OutputStream;

/** A file format for results. */
public enum OutputFormat {
  TABLE("text/plain; charset=utf-8"),
  NDJSON("application/x-ndjson"),
  CSV("text/csv; charset=utf-8"),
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
    switch (this) {
      case TABLE -> TextTable.writeRows(columns, output);
      case NDJSON -> RowEncoder.forNdjson(columns).writeRows(output);
      case CSV -> RowEncoder.forCsv(columns).writeRows(output);
      case PARQUET -> ParquetRows.writeRows(columns, output);
    }
  }

  /** Returns whether {@link #appendRows} can continue the output. */
  public boolean isAppendable() {
    return this == NDJSON || this == CSV;
  }

  /** Writes further rows after {@link #write}. */
  public void appendRows(ResultColumns columns, OutputStream output) throws IOException {
    switch (this) {
      case NDJSON -> write(columns, output);
      case CSV -> RowEncoder.forCsv(columns).writeRows(false, output);
      case TABLE, PARQUET -> throw new IllegalStateException(this + " is not appendable");
    }
  }
}
