package io.bordermine.cli.client;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The command {@code recommend}. */
@Command(
    name = "recommend",
    sortOptions = false,
    description = "Prints the best rule for each item that could join a basket.")
public final class RecommendCommand extends RulesCommand {
  @Parameters(paramLabel = "ITEM", arity = "1..*", description = "The items of the basket.")
  private List<String> items;

  @Override
  public void run() {
    rules.addToBasket(items);
    super.run();
  }
}
