import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.mllib.fpm.FPGrowth;

/**
 * Runs Spark MLlib for PeerBenchmark, which launches this source file so that the build does not
 * depend on Spark. Arguments: input file, minimum support, output file.
 */
public final class SparkFpGrowth {
  public static void main(String[] arguments) throws Exception {
    SparkConf configuration =
        new SparkConf()
            .setMaster("local[1]")
            .setAppName("fpgrowth")
            .set("spark.ui.enabled", "false")
            .set("spark.driver.host", "127.0.0.1")
            .set("spark.driver.bindAddress", "127.0.0.1");
    try (JavaSparkContext spark = new JavaSparkContext(configuration)) {
      var baskets =
          spark
              .textFile(arguments[0])
              .map(line -> Arrays.stream(line.split(" ")).map(Integer::valueOf).toList())
              .cache();
      var lines =
          new FPGrowth()
              .setMinSupport(Double.parseDouble(arguments[1]))
              .setNumPartitions(8)
              .run(baskets)
              .freqItemsets()
              .toJavaRDD()
              .map(itemset -> itemset.javaItems() + " " + itemset.freq());
      Files.write(Path.of(arguments[2]), lines.collect());
    }
  }
}
