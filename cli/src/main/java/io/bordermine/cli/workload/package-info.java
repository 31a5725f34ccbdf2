/** The commands {@code generate}, {@code replay} and {@code demo}. */
package io.bordermine.cli.workload;
