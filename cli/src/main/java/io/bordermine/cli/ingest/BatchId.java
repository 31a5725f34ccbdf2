package io.bordermine.cli.ingest;

import io.bordermine.cli.ingest.Destination.Routing;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The id {@code v1.SOURCE.GENERATION.ROUTING.DATE.COLUMN_DATE.START.HASH.RUN.RUN.RUN}, with {@code
 * x} for an absent date.
 *
 * @param start the index of the batch's first basket within its {@link Partition}
 * @param hash see {@link BasketQueue#computeHash}
 * @param runHashes up to three samples of the batch's runs; see {@link RunHasher}
 */
record BatchId(
    Ingestion ingestion, Partition partition, long start, long hash, List<Long> runHashes) {
  private static final Pattern FORMAT =
      Pattern.compile(
          "v1\\.(.+)\\.(\\d{1,9})\\.(site|spread|column)\\.(x|[\\d-]{10})\\.(x|[\\d-]{10})\\.(\\d{1,18})\\.([0-9a-f]{16})((?:\\.[0-9a-f]{16}){0,3})");

  /** The baskets of an input that have the same values in its site and date columns. */
  record Partition(@Nullable String site, @Nullable LocalDate date) {}

  /** Parses an id from the log of {@code site}; returns null if another client chose it. */
  static @Nullable BatchId parse(String site, String text) {
    Matcher fields = FORMAT.matcher(text);
    if (!fields.matches()) {
      return null;
    }
    Routing routing = Routing.valueOf(fields.group(3).toUpperCase(Locale.ROOT));
    try {
      return new BatchId(
          new Ingestion(
              fields.group(1),
              Integer.parseInt(fields.group(2)),
              new Destination(
                  routing, routing == Routing.SITE ? site : null, parseDate(fields.group(4)))),
          new Partition(routing == Routing.COLUMN ? site : null, parseDate(fields.group(5))),
          Long.parseLong(fields.group(6)),
          HexFormat.fromHexDigitsToLong(fields.group(7)),
          Arrays.stream(fields.group(8).split("\\."))
              .skip(1)
              .map(HexFormat::fromHexDigitsToLong)
              .toList());
    } catch (DateTimeException e) {
      return null;
    }
  }

  @Override
  public String toString() {
    return String.join(
            ".",
            "v1",
            ingestion.source(),
            Integer.toString(ingestion.generation()),
            ingestion.destination().routing().name().toLowerCase(Locale.ROOT),
            Objects.toString(ingestion.destination().date(), "x"),
            Objects.toString(partition.date, "x"),
            Long.toString(start),
            HexFormat.of().toHexDigits(hash))
        + runHashes.stream()
            .map(run -> "." + HexFormat.of().toHexDigits(run))
            .collect(Collectors.joining());
  }

  private static @Nullable LocalDate parseDate(String text) {
    return text.equals("x") ? null : LocalDate.parse(text);
  }
}
