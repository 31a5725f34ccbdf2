/**
 * Writers of itemsets and rules. {@link io.bordermine.export.ResultColumns} describes the columns
 * once, and {@link io.bordermine.export.OutputFormat} writes them in any format.
 */
package io.bordermine.export;
