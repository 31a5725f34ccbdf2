/** The plan that tells sites what to count, and the vectors in which counts travel. */
package io.bordermine.core.plan;
