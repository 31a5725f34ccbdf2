/** The form in which the engine hands counts to the API: unsorted, and shared between answers. */
package io.bordermine.core.result;
