package io.bordermine.cli.backup;

import io.bordermine.client.BordermineClient;
import io.bordermine.core.Validation;
import io.bordermine.site.log.LogBackup;
import io.bordermine.site.log.LogBackup.Defect;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code restore}. */
@Command(
    name = "restore",
    description =
        "Verifies a backup and copies it to a stopped node that has no directory for the site, or to the running coordinators.")
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private NodeSelection selection;

  @Option(
      names = "--replace",
      description = "For a coordinator: also replace documents that differ from the backup's.")
  private boolean replace;

  @Option(
      names = "--accept-unverified-end",
      description =
          "For a site: restore a backup that does not record its end, and so may lack its last records.")
  private boolean acceptUnverifiedEnd;

  @Parameters(paramLabel = "DIR", description = "A directory that `backup` wrote.")
  private Path backupDirectory;

  @Override
  public Integer call() throws IOException {
    Set<Defect> accepted =
        selection.listAcceptedDefects(Defect.UNVERIFIED_END, acceptUnverifiedEnd);
    if (selection.isCoordinator()) {
      restoreDocuments();
      return 0;
    }
    Validation.checkArgument(
        !replace, "--replace needs a coordinator; a site's log is never replaced");
    Path target = selection.resolveLogDirectory();
    LogBackup.Restored restored =
        LogBackup.restoreLog(selection.resolveSite(), backupDirectory, target, accepted);
    selection.printTail(restored.tail(), target);
    if (!restored.endVerified()) {
      spec.commandLine()
          .getErr()
          .printf(
              "warning: the backup does not record its end; repeat every write after sequence %d%n",
              restored.tail().sequence());
    }
    return 0;
  }

  private void restoreDocuments() throws IOException {
    try (BordermineClient client = selection.createClient()) {
      List<String> restoredNames = new ArrayList<>();
      new DocumentBackup(client, backupDirectory)
          .restoreBackup(replace)
          .forEach((name, restored) -> {
            if (restored) {
              restoredNames.add(name);
            } else {
              spec.commandLine()
                  .getErr()
                  .printf(
                      "warning: kept the cluster's %s, which differs from the backup's; --replace overwrites it%n",
                      name);
            }
          });
      spec.commandLine()
          .getOut()
          .println("coordinators: restored " + DocumentBackup.describeDocuments(restoredNames));
    }
  }
}
