package io.bordermine.coordinator.engine.contributions;

/** How long a refresh takes a site and its uplink. */
enum RefreshSize {
  SHORT,
  /** It takes the slowest link over a second, or is a nightly expiry with its forecast. */
  LONG,
  /** The site has many baskets to count. */
  BULK
}
