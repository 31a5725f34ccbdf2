package io.bordermine.site;

import io.bordermine.site.log.LogSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one copy of one site.
 *
 * @param node the id of this process, which is one of {@code nodes}
 * @param nodes the primary of epoch 0, the replica of epoch 0, and then any spares
 * @param windowDays the length of the automatic window; 0 if only clients expire batches
 */
public record SiteSettings(
    String site, String node, List<Node> nodes, int windowDays, LogSettings log) {
  /** A process that may hold a copy: its id, its node port and the base URL of its HTTP API. */
  public record Node(String id, String host, int port, String url) {}

  public SiteSettings(String site, String node, List<Node> nodes, int windowDays) {
    this(site, node, nodes, windowDays, LogSettings.DEFAULT);
  }

  public Assignment getInitialAssignment() {
    return new Assignment(0, nodes.get(0).id, nodes.get(1).id);
  }

  public boolean hasSpare() {
    return nodes.size() > 2;
  }

  public @Nullable Node findNode(String id) {
    return nodes.stream().filter(candidate -> candidate.id.equals(id)).findFirst().orElse(null);
  }
}
