package io.bordermine.site.border;

import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The refreshes that wait for a commit, at most one for each plan. Confined to the event loop. */
final class LongPolls {
  private final Map<Long, Poll> pollsByVersion = new LinkedHashMap<>();

  record Poll(Uplink.Link link, Request request) {}

  void addPoll(Uplink.Link link, Request request) {
    pollsByVersion.put(request.getAdvance().getPlanVersion(), new Poll(link, request));
  }

  void cancelRequest(long id) {
    pollsByVersion.values().removeIf(poll -> poll.request().getId() == id);
  }

  /** A former leader cancels nothing, and its polls would have dropped plans counted again. */
  void retainPlans(ActivePlans plans) {
    pollsByVersion
        .keySet()
        .removeIf(version ->
            !plans.getVersionsList().contains(version)
                && !plans.getPendingVersionsList().contains(version));
  }

  List<Poll> takePolls() {
    List<Poll> polls = List.copyOf(pollsByVersion.values());
    pollsByVersion.clear();
    return polls;
  }
}
