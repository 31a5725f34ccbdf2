/** Immutable values that all modules share: thresholds, cuts, membership, results and errors. */
package io.bordermine.core;
