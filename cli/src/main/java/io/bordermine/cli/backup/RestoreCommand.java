package io.bordermine.cli.backup;

import io.bordermine.site.log.LogBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The command {@code restore}. */
@Command(
    name = "restore",
    description =
        "Verifies a backup and copies it to a stopped node that has no directory for the site.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin private SiteSelection selection;

  @Parameters(paramLabel = "DIR", description = "A directory that `backup` wrote.")
  private Path backupDirectory;

  @Override
  public Integer call() throws IOException {
    Path target = selection.resolveLogDirectory();
    selection.printTail(
        LogBackup.copyLog(selection.resolveSite(), backupDirectory, target), target);
    return 0;
  }
}
