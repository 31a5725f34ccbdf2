package io.bordermine.workload.oracle;

/** Identifies a batch within a cluster. */
public record BatchReference(String site, String batchId) {}
