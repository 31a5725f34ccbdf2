package io.bordermine.site.border.counters;

/** Receives counts by ascending key. */
interface CountVisitor {
  void visitCount(long key, int count);
}
