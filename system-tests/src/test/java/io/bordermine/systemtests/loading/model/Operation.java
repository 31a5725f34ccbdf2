package io.bordermine.systemtests.loading.model;

/** The rows of the contract's table. */
public enum Operation {
  INSERT,
  UPSERT,
  CREATE,
  APPEND,
  OVERWRITE;

  public boolean replacesBaskets() {
    return this == UPSERT || this == OVERWRITE;
  }
}
