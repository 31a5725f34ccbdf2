package io.bordermine.client;

import java.util.List;

/** A basket that its site counts once for each date and {@code id}. */
public record Receipt(String id, List<String> items) {}
