/**
 * The member sites: their copies, requests to them, their verified positions and the published cut.
 */
package io.bordermine.coordinator.engine.sites;
