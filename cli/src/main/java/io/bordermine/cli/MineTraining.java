package io.bordermine.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;

/**
 * Runs {@code mine} so that the JVM records its classes and method profiles. The launcher runs it
 * once after a build, to create the ahead-of-time cache; see journal/decisions/mine-command.md.
 */
final class MineTraining {
  private static final int BASKET_COUNT = 5_000;
  private static final int COPY_COUNT = 20;
  private static final int ITEM_COUNT = 50_000;

  private MineTraining() {}

  /** Takes a directory for temporary files. */
  static void main(String[] arguments) throws IOException {
    Path file = Path.of(arguments[0], "baskets");
    Files.writeString(file, generateBaskets().repeat(COPY_COUNT));
    mineFile(file, "--min-count=" + 3 * COPY_COUNT, "--format=ndjson", "--threads=1");

    // A class that the cache lacks makes the JVM open many jars.
    try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write("tea,jam\nrye\ntea,jam,\"rye\"\n".repeat(10).getBytes(UTF_8));
    }
    mineFile(file, "--min-support=1%", "--kind=closed", "--threads=2");
    Files.writeString(file, "date,receipt,item\n2024-01-31,1,tea\n2024-01-31,1,jam\n");
    mineFile(file, "--min-count=1", "--format=csv");
    Files.writeString(file, "[\"tea\",\"jam\"]\n");
    mineFile(file, "--top-k=3", "--rules");
  }

  /** Returns baskets with skewed popularity, in which consecutive numbers are correlated. */
  private static String generateBaskets() {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder();
    for (int basket = 0; basket < BASKET_COUNT; basket++) {
      int item = 1;
      do {
        item = random.nextInt(3) == 0 ? item + 1 : (int) Math.pow(ITEM_COUNT, random.nextDouble());
        text.append(item).append(' ');
      } while (random.nextInt(10) > 0);
      text.setCharAt(text.length() - 1, '\n');
    }
    return text.toString();
  }

  private static void mineFile(Path file, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("mine", file.toString(), "--output", file + ".out"));
    arguments.addAll(List.of(options));
    if (Main.runCommand(arguments.toArray(String[]::new)) != 0) {
      throw new IllegalStateException("the training command " + arguments + " failed");
    }
  }
}
