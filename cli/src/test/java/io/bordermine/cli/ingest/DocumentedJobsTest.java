package io.bordermine.cli.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Runs the commands in the table of docs/loading.md, each twice. */
final class DocumentedJobsTest extends CommandFixture {
  @Test
  void trialTakesASecondFile() throws IOException {
    writeFile("baskets.dat", "1 2\n2 3\n".repeat(10));
    writeFile("more.dat", "1 2\n3 4\n");
    runJob("A trial");
    runJob("A second file");
    assertBaskets("1 2\n2 3\n".repeat(10) + "1 2\n3 4\n");
  }

  @Test
  void nightlyJobsNeedOneCommandEach() throws IOException {
    writeFile(
        "export.csv", HEADER + "a,2026-03-01,1,tea\na,2026-03-01,1,jam\nb,2026-03-01,1,rye\n");
    runJob("A nightly export");
    writeFile(
        "export.csv", HEADER + "a,2026-03-02,1,egg\na,2026-03-01,2,late\nb,2026-03-01,1,rye\n");
    runJob("A nightly export");
    assertBaskets("jam tea\nrye\negg\nlate");

    writeFile("corrected.csv", HEADER + "a,2026-03-01,1,tea\n");
    runJob("A correction");
    writeFile("voids.csv", QUANTITY_HEADER + "b,2026-03-01,1,rye,1\nb,2026-03-01,1,rye,-1\n");
    runJob("A void");
    writeFile("february.csv", HEADER + "a,2026-02-01,1,fig\nb,2026-02-28,1,nut\n");
    runJob("A backfill");
    writeFile("monday.dat", "1 2\n2 3\n");
    runJob("A day's file");
    runJob("A nightly export");
    assertBaskets("tea\negg\nlate\nfig\nnut\n1 2\n2 3");

    runJob("Removing a date");
    assertBaskets("tea\nlate\nfig\nnut");
  }

  private void runJob(String name) throws IOException {
    String command =
        Pattern.compile("\\| " + name + "[^|]*\\| `bordermine (.*)`")
            .matcher(Files.readString(Path.of("../docs/loading.md")))
            .results()
            .findFirst()
            .orElseThrow()
            .group(1)
            .replace("site-007", "c");
    runCommand(command);
    assertUnchanged(": 0 baskets", command);
  }
}
