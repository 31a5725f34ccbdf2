package io.bordermine.benchmarks.counting;

import java.nio.file.Path;
import java.util.List;

/** A program that finds all frequent itemsets of a file of integer baskets. */
enum Miner {
  BORDERMINE,
  APRIORI,
  ECLAT,
  FPGROWTH,
  LCM,
  SPMF,
  SPARK;

  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  /**
   * Returns a command that writes one itemset a line, with the count as the line's last number.
   *
   * @param path the executable, the class path of SPMF, or the directory of Spark's jars
   */
  List<String> createCommand(
      String path, String input, long minCount, long basketCount, String output) {
    String count = Long.toString(minCount);
    // SPMF and Spark take a fraction and round the product up.
    String support = Double.toString((minCount - 0.5) / basketCount);
    return switch (this) {
      case BORDERMINE ->
          List.of(path, "mine", input, "--min-count", count, "--format=ndjson", "--output", output);
      case APRIORI, ECLAT, FPGROWTH -> List.of(path, "-s-" + count, "-v %a", input, output);
      case LCM -> List.of(path, "Ff", input, count, output);
      case SPMF ->
          List.of(
              JAVA,
              "-Xmx12g",
              "-cp",
              path,
              "ca.pfv.spmf.gui.Main",
              "run",
              "FPGrowth_itemsets",
              input,
              output,
              support);
      case SPARK ->
          List.of(
              JAVA,
              "-Xmx12g",
              "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
              "-cp",
              path + "/*",
              "benchmarks/spark/SparkFpGrowth.java",
              input,
              support,
              output);
    };
  }
}
