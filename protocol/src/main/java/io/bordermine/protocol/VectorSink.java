package io.bordermine.protocol;

import io.bordermine.core.plan.SparseVector;

/**
 * Receives a vector while it is decoded. An array of sums overrides the methods for the dense
 * forms, which otherwise arrive as parts too.
 */
public interface VectorSink {
  /** Receives some elements. The arrays of {@code part} are overwritten when this returns. */
  void addPart(SparseVector part);

  default void addIncrements(UnitIncrements increments) {
    increments.visitParts(this);
  }

  default void addBytes(DenseBytes bytes) {
    bytes.visitParts(this);
  }

  /** Receives {@code decrements} without their outliers. */
  default void addNibbles(DenseDecrements decrements) {
    decrements.visitNibbles(this::addPart);
  }
}
