package io.bordermine.cli.cluster;

import picocli.CommandLine.Command;

/** The parent of the {@code cluster} subcommands. */
@Command(
    name = "cluster",
    description = "Starts, stops and configures clusters.",
    subcommands = {
      StartCommand.class,
      StopCommand.class,
      InitCommand.class,
      SettingsCommand.class,
      FinalizeUpgradeCommand.class,
      MembershipCommands.Show.class,
      MembershipCommands.AddSite.class,
      MembershipCommands.RetireSite.class,
      MembershipCommands.ReplaceNode.class,
      MembershipCommands.RestoreSite.class,
      MembershipCommands.ConfirmCut.class,
      MembershipCommands.ConfirmState.class,
      CredentialCommands.IssueToken.class,
      CredentialCommands.RenewCertificate.class,
      CredentialCommands.Revoke.class,
    })
public final class ClusterCommand {}
