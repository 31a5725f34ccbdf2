/**
 * Message connections over TCP, with mutual TLS when the process has credentials.
 *
 * <p>A frame is a type byte, a 16-bit payload length and the payload. Each side first sends {@code
 * HELLO}. Messages are split into frames on independent lanes, so that a small message overtakes a
 * large one and a broadcast array is copied only one frame at a time. The state of a connection is
 * confined to its Netty thread.
 */
package io.bordermine.runtime.transport;
