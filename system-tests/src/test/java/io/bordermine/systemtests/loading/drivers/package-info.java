/** Runs a command of the model through HTTP, the Java client, the command line or Python. */
package io.bordermine.systemtests.loading.drivers;
