/** Simple mining and counting that share no code with the engine, to check its answers. */
package io.bordermine.workload.oracle;
