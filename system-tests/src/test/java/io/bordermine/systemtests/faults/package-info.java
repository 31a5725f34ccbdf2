/**
 * Checks the promises of docs/guarantees.md on real processes. Requests use plain HTTP instead of
 * the product's client, whose retries would hide replies.
 */
package io.bordermine.systemtests.faults;
