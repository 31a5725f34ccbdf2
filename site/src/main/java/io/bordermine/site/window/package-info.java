/**
 * The automatic window: dates new batches, and expires a batch only when the site's clock and the
 * coordinator's both put it outside the window and neither has jumped.
 */
package io.bordermine.site.window;
