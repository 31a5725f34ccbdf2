/**
 * The records of a log and their bytes, as in docs/storage-formats.md. A new field of a record
 * starts in {@link io.bordermine.site.log.format.RecordHeader} or {@code log.proto}.
 */
package io.bordermine.site.log.format;
