/**
 * The state of {@code ingest --follow}: the files of the directory, how far each is loaded, and the
 * sites that take no writes.
 */
package io.bordermine.cli.follow;
