/** The records of {@code cluster.json}. Their constructors reject invalid settings by name. */
package io.bordermine.node.configuration;
