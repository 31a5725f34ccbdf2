/**
 * What the copies of one process share: the scheduler of their scans, the limits of their memory,
 * and the decoded plans. {@link io.bordermine.site.border.resources.SharedResources} is the entry
 * point.
 */
package io.bordermine.site.border.resources;
