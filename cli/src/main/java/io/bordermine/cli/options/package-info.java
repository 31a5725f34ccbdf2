/** Option groups that several commands share. */
package io.bordermine.cli.options;
