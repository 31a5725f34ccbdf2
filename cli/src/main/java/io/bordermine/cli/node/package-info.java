/**
 * The {@code node} command, which connects the components of one role to real threads, sockets and
 * files. Processes are crash-only: every exit leads to the same recovery as a kill.
 */
package io.bordermine.cli.node;
