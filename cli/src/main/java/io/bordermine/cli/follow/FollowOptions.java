package io.bordermine.cli.follow;

import io.bordermine.core.Validation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code ingest --follow}. */
public final class FollowOptions {
  private static final int DEFAULT_AGE_SECONDS = 30;
  private static final int MAX_AGE_SECONDS = 86_400;

  @Option(
      names = "--follow",
      description = "Keep running, and load each file that appears in the directory by itself.")
  public boolean enabled;

  @Option(
      names = "--done-directory",
      paramLabel = "DIR",
      description = "With --follow: receives the loaded files.")
  private @Nullable Path doneDirectory;

  @Option(
      names = "--rejected-directory",
      paramLabel = "DIR",
      description = "With --follow: receives the refused files, each with its message.")
  private @Nullable Path rejectedDirectory;

  @Option(
      names = "--min-file-age-seconds",
      paramLabel = "N",
      description =
          "With --follow: how long a file must stay unchanged. Default: "
              + DEFAULT_AGE_SECONDS
              + ".")
  private @Nullable Integer minAgeSeconds;

  public void validateOptions() {
    Validation.checkArgument(
        enabled || (doneDirectory == null && rejectedDirectory == null && minAgeSeconds == null),
        "--done-directory, --rejected-directory and --min-file-age-seconds need --follow");
  }

  public FollowedDirectory openDirectory(List<Path> paths) throws IOException {
    if (doneDirectory == null || rejectedDirectory == null) {
      throw Validation.createError("--follow needs --done-directory and --rejected-directory");
    }
    Validation.checkArgument(
        paths.size() == 1 && Files.isDirectory(paths.getFirst()),
        "--follow takes one existing directory, but got " + paths);
    int seconds = Objects.requireNonNullElse(minAgeSeconds, DEFAULT_AGE_SECONDS);
    Validation.checkRange("--min-file-age-seconds", seconds, 0, MAX_AGE_SECONDS);
    return new FollowedDirectory(
        paths.getFirst(), doneDirectory, rejectedDirectory, Duration.ofSeconds(seconds));
  }
}
