package io.bordermine.cli.client;

import io.bordermine.client.BordermineClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The command {@code site-group}. */
@Command(
    name = "site-group",
    sortOptions = false,
    description = "Lists, sets or deletes named groups of sites.")
public final class SiteGroupCommand implements Runnable {
  @Mixin private EntryOptions entry;

  @Parameters(
      index = "1..*",
      split = "\\s*,\\s*",
      hideParamSyntax = true,
      paramLabel = "[SITE...]",
      description = "The group's new sites.")
  private List<String> sites = new ArrayList<>();

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (BordermineClient client = connection.createClient()) {
      if (!sites.isEmpty()) {
        client.getSiteGroups().putEntry(entry.getNameForPut(), Map.of("sites", sites));
      }
      entry.printOrDelete(
          client.getSiteGroups(),
          group ->
              group
                  .path("sites")
                  .valueStream()
                  .map(JsonNode::asString)
                  .collect(Collectors.joining(" ")));
    }
  }
}
