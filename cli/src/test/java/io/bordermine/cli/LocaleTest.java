package io.bordermine.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shell writes the bytes of each argument, so the locale of this JVM does not matter. */
final class LocaleTest {
  @TempDir private Path directory;

  /** Installs the launcher with a jar that refers to this JVM's class path, and without caches. */
  @BeforeEach
  void installLauncher() throws IOException {
    for (String name : List.of("bin", "classes.jsa.tmp", "mine.aot.tmp")) {
      Files.createDirectory(directory.resolve(name));
    }
    for (String script : List.of("bin/bordermine", "bin/common.sh")) {
      Files.copy(Path.of(System.getProperty("bordermine.root"), script), directory.resolve(script));
    }
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    new JarOutputStream(Files.newOutputStream(directory.resolve("bordermine.jar")), manifest)
        .close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"LC_ALL=C", "LC_ALL=POSIX", "", "LANG=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX"})
  void decodesArgumentsAsUtf8WithoutALocale(String variables) throws Exception {
    assertEquals(
        "{\"items\":[\"Milch\"],\"count\":1}\n", mineWithout("M\\303\\274sli", variables, 0));
  }

  @Test
  void rejectsAnArgumentInAnotherEncoding() throws Exception {
    assertEquals("", mineWithout("M\\374sli", "LC_ALL=C", 2));
  }

  private String mineWithout(String escapedItem, String variables, int expectedStatus)
      throws Exception {
    Files.writeString(directory.resolve("baskets.jsonl"), "[\"Müsli\", \"Milch\"]\n");
    String command =
        "%s bash \"$0\" mine baskets.jsonl --min-count 1 --format ndjson --exclude $'%s'"
            .formatted(variables, escapedItem);
    var builder = new ProcessBuilder("bash", "-c", command, "bin/bordermine");
    builder.environment().keySet().removeIf(name -> name.matches("LANG|LC_.*"));
    Process process =
        builder
            .directory(directory.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(expectedStatus, process.waitFor());
    return output;
  }
}
