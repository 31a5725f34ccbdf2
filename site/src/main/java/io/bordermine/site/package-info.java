/** The settings and the view of the log that the components of one copy of a site share. */
package io.bordermine.site;
