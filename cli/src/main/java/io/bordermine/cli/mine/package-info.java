/** The {@code mine} command, which mines files in one process. */
package io.bordermine.cli.mine;
