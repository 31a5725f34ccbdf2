/**
 * Runs one command at many sites: a {@link io.bordermine.cli.sites.SiteTask} for each, whose checks
 * all precede the writes. A site that is down delays no other.
 */
package io.bordermine.cli.sites;
