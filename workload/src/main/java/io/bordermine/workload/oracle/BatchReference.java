package io.bordermine.workload.oracle;

/** Identifies a batch within a cluster. */
record BatchReference(String site, String batchId) {}
