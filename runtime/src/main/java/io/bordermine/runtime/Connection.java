package io.bordermine.runtime;

/**
 * A duplex message connection. Sending never blocks and is thread-safe; the connection closes if
 * its send queue overflows or its peer stays silent. Protocols must stay safe when messages are
 * lost, repeated or reordered, and must recover by a timeout.
 */
public interface Connection {
  int DEFAULT_PRIORITY = 4;

  void send(byte[] message);

  /**
   * Sends a large message in flow-controlled chunks, which messages from {@link #send} overtake.
   */
  void sendBulk(byte[] message);

  /**
   * Sends a bulk message that may overtake those with a higher {@code priority} number, also in
   * transit. An implementation may ignore it.
   */
  default void sendBulk(byte[] message, int priority) {
    sendBulk(message);
  }

  /** Sends a bulk message that {@link #cancelBulk} with the same {@code tag} can withdraw. */
  default void sendBulk(byte[] message, int priority, long tag) {
    sendBulk(message, priority);
  }

  /**
   * Gives the messages with {@code tag} at least {@code priority}. Returns whether any of them is
   * still being sent.
   */
  default boolean promoteBulk(long tag, int priority) {
    return false;
  }

  /** Stops sending the messages with {@code tag} soon. Each arrives whole or not at all. */
  default void cancelBulk(long tag) {}

  /** Returns the authenticated peer. Valid from the first received message on. */
  Peer getPeer();

  /** Returns whether bulk messages have recently been sent at less than 5 Mbit/s. */
  default boolean isSlow() {
    return false;
  }

  /** Returns false until enough bulk bytes have been sent to rule out a slow link. */
  default boolean hasRateEstimate() {
    return true;
  }

  /**
   * Returns the peers' highest common protocol version. Valid from the first received message on.
   */
  default int getVersion() {
    return Release.CURRENT.version();
  }

  /** Returns the bytes written so far, with framing. */
  long getSentBytes();

  /** Closes the connection. The handlers on both sides receive {@code onClose}. */
  void close();

  /** Receives the events of one connection. */
  interface Handler {
    void onMessage(byte[] message);

    /**
     * Called a few times a second while chunks of bulk messages arrive here or at the peer, so that
     * a timeout can distinguish a slow link from a stalled one.
     */
    default void onBulkProgress() {}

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
