/**
 * The {@code cluster} commands: starting and stopping the processes of one machine, writing the
 * bundles of a deployment, and managing credentials.
 */
package io.bordermine.cli.cluster;
