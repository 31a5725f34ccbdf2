package io.bordermine.client;

/** What a query waits for. docs/query-api.md lists the stages. */
public record QueryProgress(String stage, int completedSiteCount, int siteCount) {}
