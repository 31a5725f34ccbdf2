/**
 * Rejects input that has two plausible readings, and names the option that decides. The checks of a
 * table depend on its header and on the cells that have a role. A file with one basket a line has
 * no schema, so {@link io.bordermine.formats.validation.HeaderLineCheck} and {@link
 * io.bordermine.formats.validation.TitleLineCheck} compare its lines.
 */
package io.bordermine.formats.validation;
