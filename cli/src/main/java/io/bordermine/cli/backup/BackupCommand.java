package io.bordermine.cli.backup;

import io.bordermine.site.replication.SiteBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code backup}. */
@Command(
    name = "backup",
    description = "Copies and verifies a site's log. The node may be running.")
public final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SiteSelection selection;

  @Parameters(paramLabel = "DIR", description = "The backup directory, which must not exist.")
  private Path outputDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    SiteBackup.Result result =
        selection.createBackup().copyLog(selection.resolveLogDirectory(), outputDirectory);
    selection.printTail(result.tail(), outputDirectory);
    if (!result.confirmed()) {
      spec.commandLine()
          .getErr()
          .println(
              "warning: some nodes of the site do not answer; if one has replaced this node, it holds later operations");
    }
    return 0;
  }
}
