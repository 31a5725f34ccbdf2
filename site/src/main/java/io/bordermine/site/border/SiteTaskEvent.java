package io.bordermine.site.border;

import jdk.jfr.Description;
import jdk.jfr.Enabled;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import jdk.jfr.Timespan;

@Name("bordermine.SiteTask")
@Description("A copy's work on a request, until its reply is queued for the uplink")
@Enabled(false)
@StackTrace(false)
final class SiteTaskEvent extends Event {
  long requestId;
  String site = "";
  String task = "";
  int byteCount;

  @Description("The part of the duration that the request's own tasks ran, without a plan's scan")
  @Timespan
  long runningNanos;
}
