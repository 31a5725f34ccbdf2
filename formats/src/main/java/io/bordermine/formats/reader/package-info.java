/**
 * The entry points: {@link io.bordermine.formats.reader.BasketReader} streams the baskets of a
 * table, and {@link io.bordermine.formats.reader.CatalogReader} reads an item catalog. A file is
 * detected, parsed and validated; the rows of a table are then grouped into baskets by an external
 * merge sort. A reader is for one thread, except its progress.
 */
package io.bordermine.formats.reader;
