/**
 * The cross-site protocol: codecs for count vectors and plans, and the upward connection of sites
 * and aggregators. The messages are defined in {@code mining.proto}.
 */
package io.bordermine.protocol;
