package io.bordermine.site;

/**
 * The two nodes that hold a site's copies during one epoch. When a copy is replaced, the survivor
 * becomes the primary and the spare the replica.
 */
public record Assignment(long epoch, String primaryNode, String replicaNode) {}
