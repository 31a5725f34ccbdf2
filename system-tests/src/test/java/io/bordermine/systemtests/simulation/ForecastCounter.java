package io.bordermine.systemtests.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.simulation.SimulatedNetwork;
import io.micrometer.core.instrument.Counter;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Counts the replies in which a site has used the forecast of an expiry. */
final class ForecastCounter implements Consumer<SimulatedNetwork.Message> {
  private final Counter counter;
  private final Set<Long> offeringRequestIds = new HashSet<>();

  ForecastCounter(Counter counter) {
    this.counter = counter;
  }

  @Override
  public void accept(SimulatedNetwork.Message message) {
    if (!message.service().equals(Uplink.SERVICE)) {
      return;
    }
    try {
      if (message.target().startsWith("site")) {
        Request request = DownstreamMessage.parseFrom(message.payload()).getRequest();
        if (namesForecast(request.getRangesList())) {
          offeringRequestIds.add(request.getId());
        }
      } else if (message.source().startsWith("site")) {
        Reply reply = UpstreamMessage.parseFrom(message.payload()).getReply();
        if (offeringRequestIds.contains(reply.getRequestId())
            && namesForecast(reply.getRangesList())) {
          counter.increment();
        }
      }
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean namesForecast(List<SiteRange> ranges) {
    return ranges.stream().anyMatch(range -> range.getForecastId() != 0);
  }
}
