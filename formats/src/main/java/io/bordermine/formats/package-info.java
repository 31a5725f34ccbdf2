/**
 * Basket readers. {@link io.bordermine.formats.BasketReader} detects the format of a file and
 * streams its baskets; where two readings are plausible it fails and names the option that decides.
 * {@link io.bordermine.formats.FimiParser} and {@link io.bordermine.formats.JsonLinesParser} also
 * parse request bodies.
 */
package io.bordermine.formats;
