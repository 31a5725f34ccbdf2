/**
 * The analysts' requests: queries, watches, counts, analyses, and retained and saved results.
 *
 * <p>A handler parses its body into a request record, resolves the scope, asks the disclosure
 * policy, and calls the engine. The engine's answers arrive through an {@link
 * io.bordermine.coordinator.api.endpoints.AnswerQueue}; the handler retains each as a result, and
 * writes a line that names it. {@link io.bordermine.coordinator.api.endpoints.ResultEndpoints}
 * serves the rows later.
 *
 * <p>An analysis extends {@link io.bordermine.coordinator.api.endpoints.AnalysisExecution}: it runs
 * a query, and then counts further itemsets at that answer's cut with a {@link
 * io.bordermine.coordinator.api.endpoints.CutCounter}. {@link
 * io.bordermine.coordinator.api.endpoints.ApiServices} holds what all handlers share.
 */
package io.bordermine.coordinator.api.endpoints;
