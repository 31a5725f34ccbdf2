package io.bordermine.coordinator.state.membership;

import io.bordermine.coordinator.state.wire.SiteRecord;

/** A change of a site's record from {@code observed} to {@code next}, with its log line. */
public record SiteChange(SiteRecord observed, SiteRecord next, String summary) {}
