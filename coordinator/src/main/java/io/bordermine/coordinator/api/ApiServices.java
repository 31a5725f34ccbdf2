package io.bordermine.coordinator.api;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.analysis.ItemCatalog;
import java.util.function.Supplier;

/** What the endpoints of one coordinator share. */
record ApiServices(
    QueryEngine engine,
    ResultStore results,
    ResultWorkspace workspace,
    DisclosurePolicy disclosure,
    Supplier<ItemCatalog> catalog) {}
