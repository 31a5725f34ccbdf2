/** The {@code backup} and {@code restore} commands, which run on a site's own machine. */
package io.bordermine.cli.backup;
