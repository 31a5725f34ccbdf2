/**
 * One copy of one site. {@link io.bordermine.site.SiteNode} assembles the replicated log, the
 * automatic window and the border service on one event loop.
 */
package io.bordermine.site;
