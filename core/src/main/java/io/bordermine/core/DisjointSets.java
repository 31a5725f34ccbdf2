package io.bordermine.core;

/** Union-find on an array of parent indexes, in which a root is its own parent. */
public final class DisjointSets {
  private DisjointSets() {}

  /** Returns the root of {@code element}, and halves the path to it. */
  public static int findRoot(int[] parents, int element) {
    int root = element;
    while (parents[root] != root) {
      parents[root] = parents[parents[root]];
      root = parents[root];
    }
    return root;
  }
}
