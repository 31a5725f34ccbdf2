package io.bordermine.systemtests.simulation;

import io.bordermine.simulation.Simulation;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;

/** A cluster of one site with two copies and a spare. */
abstract class SpareSiteTest {
  final SimulatedCluster cluster = new SimulatedCluster(1, Shape.createFlat(1), true);
  final Simulation simulation = cluster.simulation;
  final RecordingClient client = new RecordingClient(cluster);
  final Site site = cluster.sites.getFirst();
  final Copy first = site.nodes().get(0);
  final Copy second = site.nodes().get(1);
  final Copy spare = site.nodes().get(2);

  void runSeconds(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }
}
