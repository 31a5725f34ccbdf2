package io.bordermine.runtime;

/** A named service behind a process's node port. All services of a process share that port. */
public record Address(String host, int port, String service) {}
