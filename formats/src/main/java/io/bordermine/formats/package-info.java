/**
 * The settings, results and errors of the readers in {@code io.bordermine.formats.reader}, and the
 * opening of files. {@link io.bordermine.formats.FimiParser} and {@link io.bordermine.formats.Gzip}
 * also decode request bodies.
 *
 * <p>Each subpackage depends only on this package and the earlier ones: {@code schema}, {@code
 * parsing}, {@code validation}, {@code detection} and {@code reader}.
 */
package io.bordermine.formats;
