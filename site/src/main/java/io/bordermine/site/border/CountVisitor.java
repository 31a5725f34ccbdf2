package io.bordermine.site.border;

/** Receives counts by ascending key. */
interface CountVisitor {
  void visitCount(long key, int count);
}
