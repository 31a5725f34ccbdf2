/**
 * Assigns roles to the columns of a table. {@link io.bordermine.formats.schema.TableLayout} takes
 * them from the options and the header, and {@link io.bordermine.formats.schema.TableFiles} adds
 * those of partition directories. No class here reads a row.
 */
package io.bordermine.formats.schema;
