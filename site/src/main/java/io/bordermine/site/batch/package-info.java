/**
 * The baskets and receipt ids of one batch: their payload encoding, their hashes, and the keys by
 * which ids are compared. Nothing here depends on a log, and all of it is thread-safe.
 */
package io.bordermine.site.batch;
