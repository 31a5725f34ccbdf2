package io.bordermine.runtime;

/**
 * A duplex message connection. Sending never blocks and is thread-safe; the connection closes if
 * its send queue overflows or its peer stays silent. Protocols must stay safe when messages are
 * lost, repeated or reordered, and must recover by a timeout.
 */
public interface Connection {
  void send(byte[] message);

  /**
   * Sends a large message in flow-controlled chunks, which messages from {@link #send} overtake.
   */
  void sendBulk(byte[] message);

  /** Returns the authenticated peer. Valid from the first received message on. */
  Peer getPeer();

  /** Returns the bytes written so far, with framing. */
  long getSentBytes();

  /** Closes the connection. The handlers on both sides receive {@code onClose}. */
  void close();

  /** Receives the events of one connection. */
  interface Handler {
    void onMessage(byte[] message);

    /** Called once; no message follows. */
    void onClose(String reason);
  }

  /** What the peer's certificate permits. In a cluster without credentials, everything. */
  interface Peer {
    /** Returns whether the peer is a {@code site}, {@code aggregator} or {@code coordinator}. */
    boolean hasRole(String role);

    /** Returns whether the peer may hold a copy of {@code site}. */
    boolean hostsSite(String site);
  }
}
