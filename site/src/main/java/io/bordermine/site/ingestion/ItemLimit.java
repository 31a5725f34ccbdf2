package io.bordermine.site.ingestion;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.site.log.format.EncodedBatch;

/**
 * Refuses new items once the names in a process's windows take {@code maxBytes} of heap. A stored
 * batch must be loaded, also after a restart, so only its insert can be refused.
 */
record ItemLimit(ItemDictionary dictionary, long maxBytes) {
  void checkBatch(EncodedBatch batch) {
    if (dictionary.estimateReusableBytes() > maxBytes
        && !dictionary.containsNames(batch.decodeItemNames())) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the batch has new items, and the distinct items of the site's process exceed their limit of %d bytes, a quarter of its heap; expire batches whose items are ids or other unique values, or enlarge the heap"
              .formatted(maxBytes));
    }
  }
}
