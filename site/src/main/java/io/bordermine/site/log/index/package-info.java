/**
 * What a copy knows about its log without reading the disk. {@link
 * io.bordermine.site.log.index.LogIndex} is the entry point. Recovery derives all of it from the
 * record headers, and most of it is outside the heap.
 */
package io.bordermine.site.log.index;
