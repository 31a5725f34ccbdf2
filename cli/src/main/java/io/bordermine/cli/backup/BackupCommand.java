package io.bordermine.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The command {@code backup}. */
@Command(
    name = "backup",
    description = "Copies and verifies a site's log. The node may be running.")
public final class BackupCommand implements Callable<Integer> {
  @Mixin private SiteSelection selection;

  @Parameters(paramLabel = "DIR", description = "The backup directory, which must not exist.")
  private Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    selection.copyLog(selection.resolveLogDirectory(), outputDirectory);
    return 0;
  }
}
