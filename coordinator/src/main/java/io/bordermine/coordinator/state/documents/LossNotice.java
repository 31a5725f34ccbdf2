package io.bordermine.coordinator.state.documents;

import io.bordermine.coordinator.DocumentStore;
import java.util.Optional;

/**
 * Records that confirmed changes may have been lost with the coordinators' disks, until an operator
 * has seen that. It is an empty document, so it survives restarts and failovers.
 */
public final class LossNotice {
  public static final String DOCUMENT_NAME = "loss-notice";
  public static final String REFUSAL =
      "the coordinators have started from empty or old disks, which lack a confirmed change of the"
          + " membership, the settings, the catalog or a site group. Only `bordermine cluster"
          + " confirm-cut` ends this refusal: run it once you have restored or repeated what is"
          + " missing, and no site is uncertain";

  private LossNotice() {}

  /** Returns the warning for the cluster's status. */
  public static Optional<String> findWarning(DocumentStore store) {
    return store
        .findDocument(DOCUMENT_NAME)
        .map(_ ->
            "the coordinators have started from empty or old disks, so changes of the membership,"
                + " the catalog, site groups and saved results may be lost. Check and repeat them."
                + " Once no site is uncertain, `bordermine cluster confirm-cut` ends this warning");
  }
}
