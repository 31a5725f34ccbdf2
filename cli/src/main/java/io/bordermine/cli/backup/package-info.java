/** The {@code backup} and {@code restore} commands. */
package io.bordermine.cli.backup;
