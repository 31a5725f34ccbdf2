package io.bordermine.formats.reader;

import io.bordermine.formats.ColumnRole;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * The last row of a CSV table that ends inside a cell, which a further write would extend.
 *
 * @param site the cell of the site column, if there is one
 * @param basketId null if the table has no ids
 * @param keyRole the role of that cell, if a longer one could put the row in another basket or make
 *     it a return, and the row above has another key; otherwise null
 */
public record UnterminatedRow(
    @Nullable String site,
    @Nullable LocalDate date,
    @Nullable String basketId,
    @Nullable ColumnRole keyRole) {}
