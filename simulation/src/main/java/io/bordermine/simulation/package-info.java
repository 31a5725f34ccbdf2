/**
 * A seeded, single-threaded implementation of {@code NodeRuntime} for many nodes, with fault
 * injection. One seed always gives one execution.
 *
 * {@snippet :
 * Simulation simulation = new Simulation(seed);
 * SimulatedNode node = simulation.addNode("coordinator-0");
 * Component component = new Component(node.start());
 * simulation.waitFor(component.write(value), Duration.ofSeconds(10));
 * node.losePower();
 * component = new Component(node.start());
 * }
 */
package io.bordermine.simulation;
