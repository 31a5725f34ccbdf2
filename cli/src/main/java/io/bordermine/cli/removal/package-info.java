/**
 * The commands {@code expire}, {@code erase} and {@code retained}, which take baskets out of a
 * window or return them to it.
 */
package io.bordermine.cli.removal;
