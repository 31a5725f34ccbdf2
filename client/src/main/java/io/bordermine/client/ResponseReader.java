package io.bordermine.client;

import java.io.IOException;
import java.io.InputStream;

/**
 * Consumes the body of a successful response. If it throws {@link IOException}, the request is
 * repeated and the reader is called again with the new body.
 */
@FunctionalInterface
public interface ResponseReader<T> {
  T readBody(InputStream body) throws IOException;
}
