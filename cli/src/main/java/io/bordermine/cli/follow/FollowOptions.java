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

  @Option(
      names = "--synchronized-clocks",
      description = "With --follow: modification times order the files, however they arrive.")
  private boolean hasSynchronizedClocks;

  @Option(
      names = "--complete-last-line",
      description = "With --follow: a last line without a line break is complete.")
  private boolean hasCompleteLastLine;

  public void validateOptions() {
    Validation.checkArgument(
        enabled || (doneDirectory == null && rejectedDirectory == null && minAgeSeconds == null),
        "--done-directory, --rejected-directory and --min-file-age-seconds need --follow");
    Validation.checkArgument(
        enabled || !(hasSynchronizedClocks || hasCompleteLastLine),
        "--synchronized-clocks and --complete-last-line need --follow");
  }

  /** Returns whether a producer may have paused inside the last line of a file. */
  public boolean mayEndInsideLine() {
    // A minimum age of 0 states that files appear complete.
    return enabled && !hasCompleteLastLine && !Objects.equals(minAgeSeconds, 0);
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
        paths.getFirst(),
        doneDirectory,
        rejectedDirectory,
        Duration.ofSeconds(seconds),
        hasSynchronizedClocks);
  }
}
