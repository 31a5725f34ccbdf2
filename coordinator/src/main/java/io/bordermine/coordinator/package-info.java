/** The contracts between the coordinator's HTTP API, its mining engine and its durable state. */
package io.bordermine.coordinator;
