/**
 * The small checksummed files beside the segments, and the queue that orders the disk operations of
 * one copy.
 */
package io.bordermine.site.log.files;
