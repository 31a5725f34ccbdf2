package io.bordermine.protocol;

import io.bordermine.protocol.wire.SharedSettings;

/**
 * The first stored settings come from the hosts' configurations. Up to release 0.4.0 those were the
 * only source, and any of them may be outdated.
 */
public final class FirstSettings {
  /** The version until an administrator changes a value. */
  public static final long VERSION = 1;

  private FirstSettings() {}

  /**
   * Returns {@code settings}, changed so that they expire and disclose no more than {@code
   * configured}. An administrator's values are returned unchanged.
   */
  public static SharedSettings includeConfiguration(
      SharedSettings settings, SharedSettings configured) {
    if (settings.getVersion() != VERSION) {
      return settings;
    }
    boolean bothExpire = settings.getWindowDays() > 0 && configured.getWindowDays() > 0;
    return settings.toBuilder()
        .setWindowDays(
            bothExpire ? Math.max(settings.getWindowDays(), configured.getWindowDays()) : 0)
        .setMinDisclosedCount(
            Math.max(settings.getMinDisclosedCount(), configured.getMinDisclosedCount()))
        .build();
  }
}
