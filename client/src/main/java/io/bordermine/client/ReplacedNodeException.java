package io.bordermine.client;

import java.net.URI;
import java.net.http.HttpTimeoutException;

/** A coordinator is silent, and a peer has named {@code successor} as the leader. */
final class ReplacedNodeException extends HttpTimeoutException {
  private static final long serialVersionUID = 1;

  final URI successor;

  ReplacedNodeException(URI successor) {
    super("the node is silent, and another one leads");
    this.successor = successor;
  }
}
