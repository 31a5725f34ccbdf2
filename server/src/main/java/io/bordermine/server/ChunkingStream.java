package io.bordermine.server;

import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.server.HttpStream;

/**
 * Chunks every response of unknown length. After {@code Connection: close}, Jetty would mark its
 * end by closing the connection, and a truncated body would look complete.
 */
final class ChunkingStream extends HttpStream.Wrapper {
  ChunkingStream(HttpStream delegate) {
    super(delegate);
  }

  @Override
  public void prepareResponse(HttpFields.Mutable headers) {
    if (!headers.contains(HttpHeader.CONTENT_LENGTH)) {
      headers.put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED);
    }
    super.prepareResponse(headers);
  }
}
