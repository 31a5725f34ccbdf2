/** Assembles the components of each role, in the same way for a real and a simulated process. */
package io.bordermine.node;
