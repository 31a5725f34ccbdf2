package io.bordermine.coordinator.engine.sites;

import jdk.jfr.Description;
import jdk.jfr.Enabled;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import jdk.jfr.Timespan;

@Name("bordermine.SiteReply")
@Description("The leader has received a site's reply to any request but a probe")
@Enabled(false)
@StackTrace(false)
final class SiteReplyEvent extends Event {
  long requestId;
  String site = "";
  int attemptCount;

  @Description("Since the request was sent or, for a long poll, since its commit was known")
  @Timespan
  long elapsedNanos;
}
