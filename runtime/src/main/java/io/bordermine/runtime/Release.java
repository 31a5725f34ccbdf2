package io.bordermine.runtime;

/**
 * A release, and the highest version of the protocol and the stored formats that it implements.
 *
 * <p>Each release also implements the version of the one before it. An incompatible change raises
 * the version, and then depends on {@link Connection#getVersion} if it concerns a message between
 * two nodes, or on {@link Network#getClusterVersion} if it is stored or relayed. See
 * journal/decisions/rolling-upgrades.md.
 */
public record Release(String name, int version) {
  public static final Release CURRENT = new Release("0.6.0", 6);

  /** The version of the previous release, unless that is earlier than {@link #FIRST_VERSION}. */
  public static final int MIN_VERSION = 5;

  /** Each earlier version is that of release 0.VERSION.0, which works with no other. */
  public static final int FIRST_VERSION = 5;
}
