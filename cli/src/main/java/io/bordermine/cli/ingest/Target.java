package io.bordermine.cli.ingest;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** The site and date of a {@link Partition}. */
record Target(@Nullable String site, @Nullable LocalDate date) {}
