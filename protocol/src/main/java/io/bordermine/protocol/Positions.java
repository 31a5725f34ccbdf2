package io.bordermine.protocol;

import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.Position;

/** Converts log positions to and from their wire form. */
public final class Positions {
  private Positions() {}

  public static Position encode(SitePosition position) {
    return Position.newBuilder()
        .setSequence(position.sequence())
        .setChainHash(position.chainHash())
        .setInsertedBaskets(position.insertedBaskets())
        .setExpiredBaskets(position.expiredBaskets())
        .build();
  }

  public static SitePosition decode(Position position) {
    return new SitePosition(
        position.getSequence(),
        position.getChainHash(),
        position.getInsertedBaskets(),
        position.getExpiredBaskets());
  }
}
