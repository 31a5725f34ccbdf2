package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

@Tag("slow")
final class GeneratedAnalysesTest {
  @TempDir Path directory;

  @Test
  void generatedFilesHaveDatesAmountsAndCategories() throws Exception {
    Path catalog =
        Files.writeString(
            directory.resolve("catalog.csv"),
            Commands.runBordermine("generate", "--catalog").assertSuccess());
    Path file =
        Files.writeString(
            directory.resolve("baskets.ndjson"),
            Commands.runBordermine(
                    "generate", "--tags", "--baskets=2000", "--first-date=2026-01-05")
                .assertSuccess());
    String trend =
        Commands.runBordermine(
                "mine",
                file,
                "--catalog",
                catalog,
                "--level=category",
                "--antecedent=category-1",
                "--consequent=category-2",
                "--by=day",
                "--format=ndjson")
            .assertSuccess();
    assertEquals(90, trend.lines().count(), trend);
    String top =
        Commands.runBordermine("mine", file, "--top-k=1", "--values", "--format=ndjson")
            .assertSuccess();
    assertTrue(JsonMapper.shared().readTree(top).path("value").asDouble() > 0, top);
  }
}
