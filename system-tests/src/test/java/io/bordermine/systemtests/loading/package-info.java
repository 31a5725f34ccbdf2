/**
 * The model test of loading: generated commands run on a real cluster and on the model, which must
 * agree on every refusal and count. See journal/decisions/loading-model-test.md.
 */
package io.bordermine.systemtests.loading;
