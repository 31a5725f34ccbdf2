package io.bordermine.client;

import java.time.LocalDate;
import java.util.function.Supplier;

/** Baskets of one date, whose {@code body} is requested only when it is sent. */
public record DatedBody(LocalDate date, Supplier<RequestBody> body) {}
