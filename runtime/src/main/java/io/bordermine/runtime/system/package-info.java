/** Event loops, thread pools and disks backed by the operating system. */
package io.bordermine.runtime.system;
