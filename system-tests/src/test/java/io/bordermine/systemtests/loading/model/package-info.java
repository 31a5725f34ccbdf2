/** The contract of loading as an executable model. It shares no code with the product. */
package io.bordermine.systemtests.loading.model;
