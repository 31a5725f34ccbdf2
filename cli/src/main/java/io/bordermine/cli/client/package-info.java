/** The commands that are clients of the HTTP API, and their shared options. */
package io.bordermine.cli.client;
