package io.bordermine.runtime.transport;

/** The first byte of a frame. */
final class FrameType {
  /** Lane of {@code Connection.send}. */
  static final int MESSAGE = 0;

  /** Lane of revocation lists. */
  static final int REVOCATIONS = 2;

  static final int HELLO = 3;

  /** Holds the number of bulk frames received since the previous acknowledgement. */
  static final int ACKNOWLEDGEMENT = 4;

  static final int KEEPALIVE = 5;

  /** Holds the reason in UTF-8. */
  static final int CLOSE = 6;

  /** Holds the type of a bulk lane whose incomplete message has been cancelled. */
  static final int CANCELLATION = 7;

  /** The first of the lanes of {@code Connection.sendBulk}. */
  static final int BULK = 8;

  static final int BULK_LANE_COUNT = 8;

  /** Set on every frame of a lane's message except the last. */
  static final int CONTINUED_FLAG = 0x80;

  static final int HEADER_BYTES = 3;

  /** The JDK's TLS 1.3 takes 17 of a record's 16,384 bytes for its type and padding. */
  private static final int MAX_RECORD_BYTES = 16384 - 17;

  /** A longer frame would be complete only with the record of the next one. */
  static final int MAX_PAYLOAD_BYTES = MAX_RECORD_BYTES - HEADER_BYTES;

  private FrameType() {}
}
