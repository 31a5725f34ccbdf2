package io.bordermine.coordinator.routing;

import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request for many children. A large task is serialized once and shared by all of them. */
public final class OutgoingRequest {
  private final Request header;
  private final byte @Nullable [] sharedTaskMessage;

  /** Prepares {@code request}, whose ranges are ignored. */
  public OutgoingRequest(Request request) {
    Request.Builder builder = request.toBuilder().clearRanges();
    if (request.getSharedTaskId() == 0) {
      header = builder.build();
      sharedTaskMessage = null;
    } else {
      header = builder.clone().clearTask().build();
      sharedTaskMessage =
          DownstreamMessage.newBuilder()
              .setSharedTask(builder.clearId().clearBackground())
              .build()
              .toByteArray();
    }
  }

  public void sendTo(ChildLink link, List<SiteRange> ranges) {
    byte[] message =
        DownstreamMessage.newBuilder()
            .setRequest(header.toBuilder().addAllRanges(ranges))
            .build()
            .toByteArray();
    if (sharedTaskMessage == null) {
      link.send(message);
      return;
    }
    link.sendWithSharedTask(header.getSharedTaskId(), sharedTaskMessage, message);
  }
}
