package io.bordermine.site.replication;

import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.log.LogIndex;
import io.bordermine.site.log.LogStore;

/** The parts of a site copy that outlive its role. */
record Copy(
    NodeRuntime runtime, SiteSettings settings, LogStore store, DiskQueue queue, CopyState state) {
  LogIndex getIndex() {
    return store.getIndex();
  }
}
