package io.bordermine.coordinator.state.model;

import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SiteRecord;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Releases 0.1.0 and 0.2.0 stored an accepted loss only as a line of the membership log. Without
 * its epoch in the assignment, the copies would fetch the discarded records from a spare.
 */
final class AcceptedLosses {
  private static final Pattern LOG_LINE =
      Pattern.compile("[^ ]+: (?:restored as|replaced lost) .*\\(epoch (\\d+),.*");

  private AcceptedLosses() {}

  /** Raises the {@code accepted_loss_epoch} of {@code sites} to that in {@code events}. */
  static void applyLoggedLosses(Map<String, SiteRecord> sites, List<MembershipEvent> events) {
    for (MembershipEvent event : events) {
      SiteRecord site = sites.get(event.getSite());
      Matcher line = LOG_LINE.matcher(event.getDescription());
      if (site != null && line.matches()) {
        long epoch = Long.parseLong(line.group(1));
        if (epoch > site.getAssignment().getAcceptedLossEpoch()) {
          SiteRecord.Builder raised = site.toBuilder();
          raised.getAssignmentBuilder().setAcceptedLossEpoch(epoch);
          sites.put(event.getSite(), raised.build());
        }
      }
    }
  }
}
