package io.bordermine.runtime.transport;

import io.bordermine.runtime.Connection;

/** A connection whose socket could not be opened. It discards messages, like any closed one. */
final class FailedConnection implements Connection {
  @Override
  public void send(byte[] message) {}

  @Override
  public void sendBulk(byte[] message) {}

  @Override
  public Peer getPeer() {
    throw new IllegalStateException("a connection without a socket has no peer");
  }

  @Override
  public long getSentBytes() {
    return 0;
  }

  @Override
  public void close() {}
}
