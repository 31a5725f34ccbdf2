package io.bordermine.coordinator.engine.contributions;

import jdk.jfr.Description;
import jdk.jfr.Enabled;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

@Name("bordermine.ReplyApplied")
@Description("A site's reply is in the sums of a tier")
@Enabled(false)
@StackTrace(false)
final class ReplyAppliedEvent extends Event {
  long requestId;
  String site = "";
  int planSize;
  boolean isStep;

  static void recordReply(long requestId, String site, int planSize, boolean isStep) {
    var event = new ReplyAppliedEvent();
    event.requestId = requestId;
    event.site = site;
    event.planSize = planSize;
    event.isStep = isStep;
    event.commit();
  }
}
