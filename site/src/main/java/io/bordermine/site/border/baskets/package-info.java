/**
 * The baskets of one copy's log as off-heap segments. {@link
 * io.bordermine.site.border.baskets.Window} selects those of a scope at any recent sequence.
 */
package io.bordermine.site.border.baskets;
