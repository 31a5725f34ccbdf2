package io.bordermine.formats.reader;

import org.jspecify.annotations.Nullable;

/**
 * A cell of a receipt's key with which a file ends, so that an incomplete file would name another
 * receipt.
 *
 * @param site the cell, if {@code columnName} is the site column
 */
public record TrailingKey(String columnName, @Nullable String site) {}
