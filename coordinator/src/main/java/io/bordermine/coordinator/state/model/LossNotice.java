package io.bordermine.coordinator.state.model;

import io.bordermine.coordinator.DocumentStore;
import java.util.Optional;

/**
 * Records that confirmed changes may have been lost with the coordinators' disks, until an operator
 * has seen that. It is an empty document, so it survives restarts and failovers.
 */
public final class LossNotice {
  public static final String DOCUMENT_NAME = "loss-notice";
  private static final String REMEDY =
      "Restore or repeat what is missing, and run `bordermine cluster confirm-state`, which names"
          + " what still differs";
  public static final String REFUSAL =
      "the coordinators have started from empty or old disks, which lack a confirmed change of the"
          + " membership, the settings, the catalog or a site group. "
          + REMEDY;

  private LossNotice() {}

  public static boolean isStoredIn(ClusterState state) {
    return state.getDocuments().findDocument(DOCUMENT_NAME).isPresent();
  }

  /** Returns the warning for the cluster's status. */
  public static Optional<String> findWarning(DocumentStore store) {
    return store
        .findDocument(DOCUMENT_NAME)
        .map(_ ->
            "the coordinators have started from empty or old disks, so changes of the membership,"
                + " the catalog, site groups and saved results may be lost. "
                + REMEDY);
  }
}
