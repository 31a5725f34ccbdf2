package io.bordermine.coordinator;

/**
 * What a request waits for.
 *
 * @param completedSiteCount the sites that have done their part of {@code stage}, or of its current
 *     step
 */
public record Progress(Stage stage, int completedSiteCount, int siteCount) {
  /** The stages in their usual order. A request may skip or repeat any. */
  public enum Stage {
    /** The coordinator admits the request and checks its scope. */
    CHECKING("checking"),
    /** After the loss of a coordinator's disk, the sites confirm the published cut. */
    CONFIRMING("confirming"),
    /** The sites report their log positions. */
    PROBING("probing"),
    /** The sites count their new and expired baskets. */
    REFRESHING("refreshing"),
    /** The sites count itemsets that no tier has. */
    COUNTING("counting"),
    /** Nothing is missing but the unreachable sites. */
    WAITING_FOR_SITES("waitingForSites"),
    /** The coordinator reads the sums and makes the cut durable. */
    ANSWERING("answering"),
    /** The coordinator sorts, filters and stores the rows. */
    DELIVERING("delivering");

    private final String label;

    Stage(String label) {
      this.label = label;
    }

    /** Returns the name in replies and metrics. */
    public String getLabel() {
      return label;
    }
  }
}
