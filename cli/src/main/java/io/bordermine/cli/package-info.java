/** The entry point of the command line, and the training runs that create its startup caches. */
package io.bordermine.cli;
