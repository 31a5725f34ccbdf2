/**
 * Connects the components of one role to real threads, sockets and files. Processes are crash-only:
 * every exit leads to the same recovery as a kill.
 */
package io.bordermine.node.process;
