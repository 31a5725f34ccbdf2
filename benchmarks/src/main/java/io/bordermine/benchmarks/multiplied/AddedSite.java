package io.bordermine.benchmarks.multiplied;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.node.configuration.SiteConfiguration;
import java.util.List;
import java.util.Map;

/** The real site that is a member only in the later part of the phase {@code day}. */
record AddedSite(Topology topology, BordermineClient client) {
  String getName() {
    return getConfiguration().id();
  }

  boolean isMember() {
    return client
        .callCoordinator(ApiRequest.createGet("/v1/membership"))
        .path("sites")
        .findValuesAsString("site")
        .contains(getName());
  }

  void addMember() {
    List<Map<String, Object>> nodes =
        getConfiguration().getProcessIds().stream()
            .map(topology.cluster()::getProcess)
            .map(node ->
                Map.<String, Object>of(
                    "id", node.id(), "url", node.url().toString(), "nodePort", node.nodePort()))
            .toList();
    client.callCoordinator(
        new ApiRequest("PUT", getPath(), RequestBody.ofJson(Map.of("nodes", nodes))));
  }

  void retireMember() {
    client.callCoordinator(new ApiRequest("DELETE", getPath(), null));
  }

  private String getPath() {
    return "/v1/membership/sites/" + getName();
  }

  private SiteConfiguration getConfiguration() {
    return topology.cluster().sites().get(topology.getAddedIndex());
  }
}
