package io.bordermine.cli.backup;

import io.bordermine.client.BordermineClient;
import io.bordermine.site.log.LogBackup.Defect;
import io.bordermine.site.replication.SiteBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code backup}. */
@Command(
    name = "backup",
    description =
        "Copies and verifies a site's log, or the coordinators' catalog, site groups and saved results.")
public final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private NodeSelection selection;

  @Option(
      names = "--accept-unconfirmed",
      description = "For a site: back up a log that the running nodes cannot confirm as current.")
  private boolean acceptUnconfirmed;

  @Parameters(paramLabel = "DIR", description = "The backup directory, which must not exist.")
  private Path outputDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Set<Defect> accepted = selection.listAcceptedDefects(Defect.UNCONFIRMED_LOG, acceptUnconfirmed);
    if (selection.isCoordinator()) {
      try (BordermineClient client = selection.createClient()) {
        List<String> names = new DocumentBackup(client, outputDirectory).writeBackup();
        spec.commandLine()
            .getOut()
            .printf(
                "coordinators: %s, in %s%n",
                DocumentBackup.describeDocuments(names), outputDirectory);
      }
      return 0;
    }
    SiteBackup.Result result =
        selection
            .createBackup()
            .copyLog(selection.resolveLogDirectory(), outputDirectory, accepted);
    selection.printTail(result.tail(), outputDirectory);
    if (!result.confirmed()) {
      spec.commandLine()
          .getErr()
          .println(
              "warning: the running nodes of the site cannot confirm that this log is current; another node may hold later operations");
    }
    return 0;
  }
}
