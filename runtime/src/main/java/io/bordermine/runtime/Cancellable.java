package io.bordermine.runtime;

/** A timer, listener or request that can be cancelled. Cancelling twice has no effect. */
public interface Cancellable {
  void cancel();
}
