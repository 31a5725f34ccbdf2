package io.bordermine.formats;

import java.util.Locale;

/** A file format for baskets. */
public enum InputFormat {
  FIMI,
  BASKET_CSV,
  RECEIPT_CSV,
  JSONL,
  PARQUET;

  /** Returns the value of {@code --input-format}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
