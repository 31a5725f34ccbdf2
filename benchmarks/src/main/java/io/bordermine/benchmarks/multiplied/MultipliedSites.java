package io.bordermine.benchmarks.multiplied;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of the benchmark's two processes. */
@Command(
    name = "multiplied-sites",
    subcommands = {Multiplier.class, PhaseDriver.class})
public final class MultipliedSites {
  @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT)
  boolean help;

  private MultipliedSites() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new MultipliedSites()).execute(arguments));
  }
}
