package io.bordermine.cli;

import io.bordermine.cli.options.OptionNames;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine.ExitCode;

/** The entry point of {@code bin/bordermine}. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    int exitStatus = runCommand(arguments);
    // System.exit searches every jar for a logger, which takes 0.2 s. Mining leaves no thread.
    if (exitStatus != ExitCode.OK || arguments.length == 0 || !arguments[0].equals("mine")) {
      System.exit(exitStatus);
    }
  }

  /** Runs one command line and returns its exit status. */
  public static int runCommand(String... arguments) {
    for (String argument : arguments) {
      // The JVM has replaced the bytes that it could not decode, so the value would match no item.
      if (argument.contains("\uFFFD")) {
        return reportFailure(
            Validation.createError(
                "the argument '%s' is not valid in the locale's encoding %s; set LC_ALL to the locale in which it was typed"
                    .formatted(argument, System.getProperty("native.encoding"))));
      }
    }
    return RootCommand.runCommand(arguments);
  }

  /** Prints {@code failure} and returns the exit status. */
  static int reportFailure(Exception failure) {
    if (failure instanceof BordermineException error) {
      System.err.println(
          "error: "
              + error.getCode()
              + ": "
              + OptionNames.replaceFields(String.valueOf(error.getMessage())));
      return error.getCode().getExitStatus();
    }
    Exception cause =
        failure instanceof UncheckedIOException unchecked ? unchecked.getCause() : failure;
    if (cause instanceof NoSuchFileException missing) {
      System.err.println("error: no such file: " + missing.getFile());
      return ExitCode.USAGE;
    }
    if (cause instanceof IOException) {
      System.err.println("error: " + cause);
    } else {
      failure.printStackTrace();
    }
    return ExitCode.SOFTWARE;
  }
}
